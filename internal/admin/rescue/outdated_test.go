package rescue

import (
	"errors"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// b is silent, and a has restarted, perhaps from a snapshot. c has run on, and takes itself for a member.
func TestAMemberThatMayHaveBeenEvictedExcusesNobody(t *testing.T) {
	evicting := shard.Config{Epoch: 6, Members: running("a", "b")}
	for name, c := range map[string]struct {
		change        func(scene)
		want          error
		knownOutdated bool
	}{
		"a seat shows its eviction":     {func(s scene) { s.past("a").Seats = s.past("a").Seats.With(evicting) }, errMayLose, true},
		"a log shows it":                {func(s scene) { s["a"].Copies[0].Last = at(12, 6) }, errMayLose, true},
		"an intent shows it":            {func(s scene) { s.past("d").Intent.Epoch = 6 }, errMayLose, true},
		"a follower's config shows it":  {func(s scene) { s["d"].Copies[0].Config = evicting }, errMayLose, true},
		"a has gone back to before it":  {func(scene) {}, errMayLose, false},
		"a proves that it has not":      {func(s scene) { s.past("a").Unbroken = 7 }, nil, false},
		"a proves that for another run": {func(s scene) { s.past("a").Unbroken = 8 }, errMayLose, false},
	} {
		s := afterRestart("a")
		c.change(s)
		s.silence("b")
		if _, err := s.evidence().derive(true); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if asks := s.evidence().unlisted() != nil; asks != c.knownOutdated {
			t.Errorf("%s: it asks for other nodes: %v", name, asks)
		}
	}
}

func TestAFollowerThatCannotSaveTheFloorBlocksOnlyIfItMatters(t *testing.T) {
	propose := func(s scene) { s.past("b").Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"b", "e"}} }
	for name, c := range map[string]struct {
		change func(scene)
		want   error
	}{
		"nobody proposed it":                     {func(scene) {}, nil},
		"it was proposed":                        {propose, nil},
		"every member has stopped":               {func(s scene) { s["b"].Boot, s["c"].Boot = 8, 8 }, nil},
		"it was proposed, and another is silent": {func(s scene) { propose(s); s.silence("d") }, errUnsealed},
		"a member has adopted that":              {func(s scene) { s["b"].Copies[0].Config = shard.Config{Epoch: 6, Members: running("e", "b")} }, errUnsealed},
		"it knows a later config":                {func(s scene) { s["e"].Copies[0].Config.Epoch = 6 }, errUnsealed},
		"it knows a later commit":                {func(s scene) { s["e"].Copies[0].Committed = at(12, 5) }, errMayLose},
		"a member cannot either":                 {func(s scene) { s["b"].Store.Floor = 0 }, errUnsealed},
	} {
		s := afterRestart("a")
		s["e"].Store.Floor, s["e"].Copies[0].Past, s["e"].Disk.Space = 0, nil, wire.Full
		c.change(s)
		config, err := s.evidence().derive(true)
		if _, listed := config.Listed("e"); listed || !errors.Is(err, c.want) || errors.Is(err, errUnsealed) && !strings.Contains(err.Error(), "disk is full") {
			t.Errorf("%s: got %+v, %v; want %v", name, config, err, c.want)
		}
	}
}
