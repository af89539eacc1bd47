package check

import (
	"slices"
	"testing"

	h "github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOnlyAnAcceptedLossMayChangeAWritesVersion(t *testing.T) {
	origin, renewed := h.Position(shard.Generation(1).Origin()), h.Position(shard.Generation(0).AfterRenewal().Origin())
	conflict := func(s *story) { s.swap(1, 1, 2, 0).Result = h.Conflict }
	for name, c := range map[string]struct {
		tell func(*story)
		want Rule
	}{
		"the origin":                        {tell: func(s *story) { conflict(s); s.get(1, origin, origin+1) }},
		"another position":                  {func(s *story) { s.get(1, origin+1, origin+1) }, ExactReads},
		"a renewal's origin":                {func(s *story) { s.get(1, renewed, renewed+1) }, ExactReads},
		"the origin, before it":             {func(s *story) { s.get(1, origin, 2) }, ExactReads},
		"the origin, for a later write":     {func(s *story) { s.put(2, origin+1); s.get(2, origin, origin+1) }, ExactReads},
		"the origin, and then the old one":  {func(s *story) { s.get(1, origin, origin+1); s.get(1, 1, origin+2) }, ExactReads},
		"the old one, and then the origin":  {func(s *story) { s.get(1, 1, origin+1); s.get(1, origin, origin+2) }, ExactReads},
		"the old one before the loss":       {tell: func(s *story) { s.get(1, 1, 2); s.get(1, origin, origin+1) }},
		"a conflict on a kept version":      {func(s *story) { conflict(s); s.get(1, 1, origin+1) }, Linearizable},
		"a conflict from before the origin": {func(s *story) { conflict(s); s.get(1, 1, 2); s.get(1, origin, origin+1) }, Linearizable},
	} {
		s := newStory("a")
		s.put(1, 1)
		c.tell(s)
		failed := broken(judge(t, DefaultLimits(), s))
		var none Rule
		if c.want == none && len(failed) > 0 || c.want != none && !slices.Contains(failed, c.want) {
			t.Errorf("%s: %v failed, want %v", name, failed, c.want)
		}
	}
}
