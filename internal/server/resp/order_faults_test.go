//go:build faults

package resp

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const relayDepth = 200 // Writes in each pipeline.

// relay is one connection's writes: the nth sets the key of shard n mod testShards to n.
// Whoever has seen n must then find every earlier write, unless that one was refused.
type relay struct {
	keys     [testShards]string
	refused  map[int]bool
	answered atomic.Int64
}

func newRelay(name string) *relay {
	r := &relay{refused: map[int]bool{}}
	for id := range r.keys {
		for n := 0; r.keys[id] == "" || int(shard.Of([]byte(r.keys[id]), testShards)) != id; n++ {
			r.keys[id] = fmt.Sprint(name, n)
		}
	}
	return r
}

func connect(addr string) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, PoolSize: 1, ReadTimeout: time.Minute})
}

// write goes on until ctx or the connection ends. A write without a reply is not excused.
func (r *relay) write(ctx context.Context, addr string) {
	c := connect(addr)
	defer c.Close()
	for first := 1; ctx.Err() == nil; first += relayDepth {
		pipe := c.Pipeline()
		for n := first; n < first+relayDepth; n++ {
			pipe.Do(ctx, []string{"SET", "SET", "CS.SET"}[n%3], r.keys[n%testShards], n)
		}
		replies, _ := pipe.Exec(context.WithoutCancel(ctx))
		for i, reply := range replies {
			switch err := reply.Err(); {
			case err == nil:
				r.answered.Store(int64(first + i))
			case redis.HasErrorPrefix(err, "UNAVAILABLE") || redis.HasErrorPrefix(err, "UNKNOWN"):
				r.refused[first+i] = true
			default:
				return
			}
		}
	}
}

// sighting is one linearizable read.
type sighting struct{ shard, value int }

// look reads every key in one pipeline, against the direction of the writes.
func (r *relay) look(c *redis.Client) (seen []sighting) {
	ctx, pipe := context.Background(), c.Pipeline()
	for id := testShards - 1; id >= 0; id-- {
		pipe.Do(ctx, "CS.GET", r.keys[id], "MAXAGE", 0)
	}
	replies, _ := pipe.Exec(ctx)
	for i, reply := range replies {
		if fields, err := reply.(*redis.Cmd).Slice(); err == nil {
			text, _ := fields[0].(string)
			value, _ := strconv.Atoi(text)
			seen = append(seen, sighting{testShards - 1 - i, value})
		}
	}
	return seen
}

// check judges one observer's reads, which follow its having seen the write numbered newest.
func (r *relay) check(newest int, seen []sighting, landed map[int]bool) error {
	for _, s := range seen {
		for n := newest; n > s.value; n-- {
			if n%testShards == s.shard && (!r.refused[n] || landed[n]) {
				return fmt.Errorf("an observer saw write %d, and then missed write %d: shard %d held %d", newest, n, s.shard, s.value)
			}
		}
		newest = max(newest, s.value)
	}
	return nil
}

// run makes the writes through one node, watches them through the others, and lets a fault happen in the middle.
func (r *relay) run(t *testing.T, through *devcluster.Node, observers []*devcluster.Node, fault func()) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var all errgroup.Group
	all.Go(func() error { r.write(ctx, through.RESP); return nil })
	seen := make([][]sighting, len(observers))
	for i, n := range observers {
		all.Go(func() error {
			c := connect(n.RESP)
			for ctx.Err() == nil {
				seen[i] = append(seen[i], r.look(c)...)
			}
			return c.Close()
		})
	}
	eventually(t, "writes were answered", func() bool { return r.answered.Load() > 0 })
	time.Sleep(30 * time.Millisecond) // Into the next pipeline.
	fault()
	goal := r.answered.Load() + 2*relayDepth
	eventually(t, "writes went on", func() bool { return r.answered.Load() >= goal || !through.Alive() })
	stop()
	_ = all.Wait()

	c := connect(observers[0].RESP)
	defer c.Close()
	var last []sighting
	eventually(t, "every shard answered", func() bool {
		last = append(r.look(c), r.look(c)...)
		return len(last) == 2*testShards
	})
	landed, reads := map[int]bool{}, 0
	for _, one := range append(seen, last) {
		for _, s := range one {
			landed[s.value], reads = true, reads+1
		}
	}
	for _, one := range seen {
		all.Go(func() error { return r.check(0, one, landed) })
	}
	all.Go(func() error { return r.check(int(r.answered.Load()), last, landed) })
	if err := all.Wait(); err != nil {
		t.Error(err)
	}
	t.Logf("%d writes, %d refused; %d reads saw %d of them", r.answered.Load(), len(r.refused), reads, len(landed))
}

func primaryOf(t *testing.T, cluster *devcluster.Cluster, id shard.ID) *devcluster.Node {
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	r := router.Do(t.Context(), &wire.Request{Verb: wire.Locate, Shard: id}, route.Plan{})
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	return cluster.Node(r.Response.Config.Primary().Node)
}

// The shards have two sync sets, so a fault stops some of them while the others could go on.
func TestPipelinesKeepTheirOrderUnderFaults(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 7, Shards: testShards, SyncSets: 2})
	for _, scenario := range []string{"nothing", "kill", "pause", "stop", "kill the writer's node", "stop the writer's node"} {
		t.Run(scenario, func(t *testing.T) {
			victim := primaryOf(t, cluster, 0)
			var others []*devcluster.Node
			for _, n := range cluster.Nodes {
				if n != victim {
					others = append(others, n)
				}
			}
			through := others[len(others)-1]
			if strings.HasSuffix(scenario, "node") {
				through = victim
			}
			newRelay(scenario).run(t, through, others[2:5], map[string]func(){
				"nothing": func() {},
				"kill":    victim.Kill,
				"stop":    victim.Terminate,
				"pause": func() {
					victim.Pause()
					time.Sleep(1500 * time.Millisecond)
					victim.Resume()
				},
			}[strings.Fields(scenario)[0]])
			if !victim.Alive() {
				if err := victim.Restart(); err != nil {
					t.Fatal(err)
				}
			}
			devclustertest.WaitReady(t, cluster)
		})
	}
}
