package resp

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fate is what becomes of a write whose client hangs up while it is under way.
type fate uint8

const (
	answeredLate fate = iota
	neverSent
	loggedUnheard
	lostUnheard
	cutOffForGood
)

// leftMeanwhile gives the writes of a's shard one fate, and answers the others.
type leftMeanwhile struct {
	*fakeCluster
	hangUp func()
	fate   fate
}

func (l leftMeanwhile) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	failure := func(code wire.Code) route.Result {
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(code, "no answer")}}
	}
	if l.fate == cutOffForGood && plan.Wanted == nil {
		return failure(wire.Unavailable)
	}
	if req.Shard != shardOfA || plan.Wanted == nil {
		return l.fakeCluster.Do(ctx, req, plan)
	}
	l.hangUp()
	plan.Wanted()
	switch l.fate {
	case answeredLate:
		time.Sleep(slowPipeline * 5 / 4)
		return l.fakeCluster.Do(ctx, req, plan)
	case neverSent:
		return failure(wire.Unavailable)
	case loggedUnheard:
		l.fakeCluster.Do(ctx, req, plan)
	}
	return failure(wire.Unknown)
}

// ioredis closes its sending half, and sends every command that gets no reply to another node.
func TestAClusterClientThatLeavesHearsOfEveryWriteThatMayHaveRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fate          fate
		pooled        bool
		sent, replies string
	}{
		"logged":                 {fate: loggedUnheard, sent: "INCR a", replies: ":1"},
		"logged with others":     {fate: loggedUnheard, pooled: true, sent: "INCR a", replies: ":1"},
		"not logged":             {fate: lostUnheard, sent: "INCR a"},
		"not logged with others": {fate: lostUnheard, pooled: true, sent: "INCR a"},
		"not to be settled":      {fate: cutOffForGood, sent: "INCR a\nCS.INCRBY a 1", replies: "-UNKNOWN -UNAVAILABLE"},
		"named by its caller":    {fate: loggedUnheard, sent: "CS.INCRBY a 1 ID once"},
		"behind a refused one":   {fate: neverSent, sent: "INCR b\nINCR a\nINCR b\nINCR a", replies: ":1 -MOVED :2 -MOVED"},
		"behind a postponed one": {fate: answeredLate, sent: "INCR b\nINCR a\nCS.INCRBY a 1\nINCR b", replies: ":1 :1 -MOVED :2"},
		"a read behind that one": {fate: neverSent, sent: "INCR b\nINCR a\nCS.GET a\nINCR b\nGET a\nMGET a b", replies: ":1 -MOVED -MOVED :2 -MOVED"},
		"a watch behind it":      {fate: cutOffForGood, sent: "INCR b\nCS.INCRBY a 1 ID once\nWATCH b\nPING", replies: ":1"},
		"a ping behind it":       {fate: neverSent, sent: "INCR a\nPING"},
		"watched":                {fate: neverSent, sent: "WATCH a\nMULTI\nINCR a\nEXEC", replies: "+OK +OK +QUEUED -UNAVAILABLE"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnserved(t, Options{})
			u.server.backend.router = leftMeanwhile{u.fake, func() {
				if strings.Contains(test.sent, "INCR b") {
					eventually(t, "b is written", func() bool { return u.fake.Applied(shard.Of([]byte("b"), testShards)) > 0 })
				}
				u.hangUp(t)
			}, test.fate}
			if test.pooled {
				u.server.backend.writers.Store(poolAbove)
			}
			node := u.accept()
			node.view.owners, node.order = ownersAmong(t, "n0", "n1"), withinShards
			u.send(test.sent + "\n")
			go node.serve()
			all, _ := io.ReadAll(u)
			var words []string
			for line := range strings.Lines(string(all)) {
				words = append(words, strings.Fields(line)[0])
			}
			if strings.Join(words, " ") != test.replies {
				t.Errorf("got %q", all)
			}
		})
	}
}
