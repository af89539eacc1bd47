package resp

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestNoDeletionIsMissed(t *testing.T) {
	f, random := newFake(), rand.New(rand.NewPCG(1, 2))
	b, id := newBackend(Options{Shards: testShards, Local: f, Router: f}), shard.Of([]byte("{t}"), testShards)
	anyKey := func() []byte { return fmt.Appendf(nil, "{t}%d", random.IntN(300)) }
	deletedAt, cleared := map[string]shard.Position{}, 0
	for range 3000 {
		key := anyKey()
		f.apply(put(key, nil)[0])
		f.apply(shard.Op{Kind: shard.OpDelete, Key: key})
		read := result{shard: id, position: f.Applied(id)}
		if deletedAt[string(key)] = read.position; random.IntN(400) < int(read.position)%800-400 {
			continue // The log gets ahead of the questions.
		}
		key, since := anyKey(), read.position-min(read.position, shard.Position(random.IntN(3*maxSearchedEntries)))
		if !b.mayHaveDeleted(t.Context(), new(view), key, since, &read) {
			if cleared++; deletedAt[string(key)] > since {
				t.Fatalf("%s was deleted at %d, which is after %d", key, deletedAt[string(key)], since)
			}
		}
	}
	if cleared < 500 {
		t.Errorf("only %d reads were spared another round", cleared)
	}
}
