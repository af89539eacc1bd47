//go:build faults

package strain

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestABurstOfLargePutsStaysWithinMemory(t *testing.T) {
	options := devcluster.Options{Nodes: 4, Shards: 4, Memory: slowMemory}
	t.Run("plain", func(t *testing.T) { start(t, options).burstOfLargePuts() })

	// Under TLS a forwarder's frames are not counted, and large values alone would leave the row cache untouched.
	t.Run("with TLS and a full row cache", func(t *testing.T) {
		options.Secure = true
		r, cached := start(t, options), rows{prefix: "cached", count: 25_000, bytes: 4000}
		r.store(cached)
		r.awaitFresh(r.Nodes...)
		for _, n := range r.Nodes {
			r.check(cached, n)
		}
		bug := knownbug.Sometimes(t, "budgets-add-up-past-memory", "past its setting")
		if most := r.burstOfLargePuts(); most > slowMemory {
			bug.Errorf("a node had %d MiB, which is past its setting", most>>20)
		}
	})
}

// burstOfLargePuts has a crowd put the largest value through one follower, all at once. It returns the most memory that any node had.
func (r *rig) burstOfLargePuts() (most uint64) {
	value, n := noise(shard.MaxValueBytes), r.Nodes[shard.FullSet]
	var clients []*cascade.Client
	for range burstClients {
		c, err := cascade.Dial(r.t.Context(), n.Addr, cascade.Options{Prefer: n.ID, Credentials: r.ClientCredentials()})
		r.must(err)
		defer c.Close()
		clients = append(clients, c)
	}
	var puts sync.WaitGroup
	var confirmed, shed atomic.Int32
	for i, c := range clients {
		puts.Go(func() {
			switch _, err := c.Put(r.t.Context(), fmt.Sprint("k", i%50), value); {
			case err == nil:
				confirmed.Add(1)
			case isOverloaded(err):
				shed.Add(1)
			case !errors.Is(err, cascade.ErrUnknown) && !errors.Is(err, cascade.ErrUnavailable):
				r.t.Errorf("a put failed with %v", err)
			}
		})
	}
	puts.Wait()
	r.t.Logf("%d puts were confirmed, and %d shed", confirmed.Load(), shed.Load())
	if confirmed.Load() == 0 {
		r.t.Error("no put was confirmed")
	}
	r.await("a put after the burst", func() bool {
		_, err := clients[0].Put(r.t.Context(), "after", value)
		return err == nil
	})
	for _, n := range r.Nodes {
		most = max(most, r.wantWithinMemory(n))
	}
	return most
}
