package resp

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// onePrimary is a cluster whose shards all have the same primary. Writes come just before and after its cuts.
type onePrimary struct {
	*fakeCluster
	before, after func()
}

func (p onePrimary) Do(ctx context.Context, req *wire.Request, plan route.Plan) (r route.Result) {
	switch req.Verb {
	case wire.Locate:
		r.Response.Config = shard.Config{Epoch: 1, Members: []shard.Member{{Node: "n1"}}}
	case wire.Cut:
		p.before()
		for _, key := range req.Keys {
			r.Response.Parts = append(r.Response.Parts, wire.Answer{Position: p.Applied(shard.Of(key, testShards))})
		}
		p.after()
	default:
		return p.fakeCluster.Do(ctx, req, plan)
	}
	return r
}

// busyRounds is how long the keys of readBusy keep changing. A read that waits them out shows that number.
const busyRounds = 8

// readBusy writes two keys in every round, as happens when a round takes longer than a commit.
func readBusy(t *testing.T, beforeCut func(*fakeCluster)) string {
	f := newFake()
	router := onePrimary{f, func() { beforeCut(f) }, func() { f.run("{a}k=later b=later {a}new=later -{a}new") }}
	c, _ := interleave(t, f, Options{Router: router}, func(round int) {
		if round <= busyRounds {
			f.run(fmt.Sprintf("{a}k=%d b=%[1]d", round))
		}
	})
	return c.do("MGET {a}k b {a}new")
}

func TestBusyKeysOfOnePrimaryAreReadAtItsCut(t *testing.T) {
	for changes, want := range map[string]string{
		"":                                  "['2' '2' $-1]",
		"{a}k=x b=x {a}k=y {a}new=z {a}o=1": "['y' 'x' 'z']",
		"-b {a}new=z -{a}new":               "['2' $-1 $-1]",
		"-{a} {a}new=z":                     "[$-1 '2' 'z']",
	} {
		if got := readBusy(t, func(f *fakeCluster) { f.run(changes) }); got != want {
			t.Errorf("after %q, MGET gave %s, want %s", changes, got, want)
		}
	}
}

func TestACutShowsNoDeadlineOrSizeThatNoReadHasChecked(t *testing.T) {
	for name, op := range map[string]shard.Op{
		"deadline": {Kind: shard.OpPut, Key: []byte("b"), Value: []byte("unchecked"), Expiry: shard.ExpiryAt, Number: 1 << 50},
		"size":     {Kind: shard.OpPut, Key: []byte("b"), Value: []byte(strings.Repeat("unchecked", maxCutGrowth/8))},
	} {
		cuts := 0
		got := readBusy(t, func(f *fakeCluster) {
			if cuts++; cuts == 1 {
				f.apply(op)
			}
		})
		if got != "['3' '3' $-1]" {
			t.Errorf("with a new %s, MGET gave %.40s", name, got)
		}
	}
}

// From the far region a round takes longer than both commits, so neither key ever rests.
func TestAFarReaderOfBusyKeysIsAnswered(t *testing.T) {
	nodes := devclustertest.Start(t, devcluster.Options{Nodes: 6, Regions: 3, Shards: testShards, WAN: "../../../deploy/regions.json"}).Nodes
	writer := redis.NewClient(&redis.Options{Addr: nodes[0].RESP, MaxRetries: -1, ReadTimeout: -1})
	defer writer.Close()
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for n := 0; ctx.Err() == nil; { // A named write applies once, however often it is tried.
			if writer.Do(ctx, "CS.INCRBY", "ab"[n%2:][:1], 1, "ID", n).Err() == nil {
				n++
			}
		}
	})
	reader := dial(t, nodes[5].RESP)
	for answered, refused := 0, 0; answered < 3 && !t.Failed(); {
		if got := reader.do("MGET a b"); got[0] != '-' {
			answered += min(1, checkRaised(t, got))
		} else if refused++; refused == 10 {
			t.Errorf("%d reads were refused, the last with %s", refused, got)
		}
	}
}

func TestANewLifetimeBeforeACutKeepsTheValueThatWasRead(t *testing.T) {
	keys, rows := [][]byte{[]byte("a"), []byte("b")}, []shard.Row{{Value: []byte("x"), Version: 1, ExpiresAt: 5}, {Version: 2}}
	applyToRows(shard.Effect{Kind: shard.SetExpiry, Key: keys[0], ExpiresAt: 9}, 3, keys, rows)
	if got := rows[0]; string(got.Value) != "x" || got.Version != 3 || got.ExpiresAt != 9 || rows[1].Version != 2 {
		t.Errorf("the rows are %+v", rows)
	}
}
