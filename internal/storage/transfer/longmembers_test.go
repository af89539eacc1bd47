package transfer

import (
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAFetchResumesAfterALongMember(t *testing.T) {
	const members = 20
	from, to, random := storeWith(t, 0), storeWith(t, 5), rand.NewChaCha8([32]byte{})
	effects := []shard.Effect{{Kind: shard.Put, Key: key(0), Type: shard.TypeSet | shard.Large}}
	for range members {
		name := make([]byte, shard.MaxMemberBytes)
		_, _ = random.Read(name)
		effects = append(effects, shard.Effect{Kind: shard.PutElement, Key: shard.AppendElementKey(nil, key(0), name)})
	}
	point, now := from.Applied(testShard)
	check(t, from.Apply(testShard, []shard.Entry{shard.Draft{Epoch: 2, Time: now + 1, Effects: effects}.After(point)}))

	dial := faulty(serve(t, NewDonor(Options{Store: from})), chunkBytes*3/2, cut)
	_, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, nil, nil)
	check(t, err)
	for _, effect := range effects[1:] {
		if _, found, err := to.Element(testShard, key(0), shard.ElementKey(effect.Key).Name()); !found {
			t.Fatalf("the copy lacks a member: %v", err)
		}
	}
}
