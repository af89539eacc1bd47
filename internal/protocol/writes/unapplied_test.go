package writes

import (
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestUnappliedIDsAgreeWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	idOf := func(position shard.Position) shard.RequestID {
		return shard.CountedID(shard.RequestID{}.Sender(), shard.Serial(position))
	}
	var ids unappliedIDs
	var applied, last shard.Position
	added := map[shard.Position]bool{}
	for range 200 {
		for range 1 << random.IntN(14) {
			last++
			if added[last] = random.IntN(10) > 0; added[last] { // Some entries have no request.
				ids.add(idOf(last), last, applied)
			}
		}
		applied = min(last, applied+shard.Position(random.IntN(2*int(last-applied))))
		for position := applied - min(applied, 50); position <= last+1; position++ {
			want := shard.Position(0)
			if added[position] && position > applied {
				want = position
			}
			if got := ids.find(idOf(position), applied); got != want {
				t.Fatalf("between %d and %d, the request of %d was found at %d", applied, last, position, got)
			}
		}
	}
}
