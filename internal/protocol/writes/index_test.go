package writes

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// The state has one shard's part of three minutes of writes from 2,000 thin clients.
func BenchmarkIndexOfAShard(b *testing.B) {
	const writes, clients = 9000, 2000
	store, err := state.Open(state.Options{Dir: b.TempDir()})
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	rng := rand.New(rand.NewPCG(1, 1))
	var last shard.Point
	var entries []shard.Entry
	for i := range shard.LogTime(writes) {
		d := shard.Draft{Epoch: 1, Time: i * shard.RequestMemory / writes, Request: idOf(1+rng.Uint64N(clients), uint64(3*i)), Outcome: []byte{0, 2}}
		entries = append(entries, d.After(last))
		last = entries[i].Point
	}
	if err := errors.Join(store.Apply(0, entries), store.Flush()); err != nil {
		b.Fatal(err)
	}
	for name, sieveBefore := range map[string]shard.LogTime{"whole": 0, "first": shard.RequestMemory - exactSpan, "sieve": shard.RequestMemory} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				l := loading{sieving: sieveBefore != 0, sieveBefore: sieveBefore}
				for more := true; more; {
					if more, err = l.readPage(store, 0); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writes), "ns/id")
		})
	}
}
