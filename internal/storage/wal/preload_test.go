package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAPreloadedLogReplaysWithFewReads(t *testing.T) {
	const rounds = 200
	var reads atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	o, m := newOwner(t).open(fs, 0), model{}
	for range rounds {
		for id := range shard.ID(testShards) {
			m.extend(o.Log, id, maxSkip)
		}
	}
	must(t, o.Close())
	readsOfAReplay := func(backlog int64) int64 {
		options := o.options(fs, 0)
		options.Backlog = backlog
		var err error
		o.Log, err = Open(options)
		must(t, err)
		defer o.Close()
		before := reads.Load()
		defer o.Preload()()
		o.expect(m)
		return reads.Load() - before
	}
	if got := readsOfAReplay(0); got > rounds/2 {
		t.Errorf("%d entries took %d reads", testShards*rounds, got)
	}
	if got := readsOfAReplay(rounds * maxSkip); got < rounds {
		t.Errorf("with memory for a third of the entries, they took only %d reads", got)
	}
}
