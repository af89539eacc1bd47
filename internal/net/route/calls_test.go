package route

import (
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestCallsAgreeWithAMap(t *testing.T) {
	table, model, random := newCalls(), map[wire.CallID]*call{}, rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		id := wire.CallID(random.IntN(300) * 8) // So that chains grow long.
		c := model[id]
		if got := table.get(id); got != c {
			t.Fatalf("call %d is %p, want %p", id, got, c)
		}
		if c == nil {
			model[id] = &call{packed: packed{id: id}}
			table.add(model[id])
		} else if delete(model, id); !table.remove(c) || table.remove(c) {
			t.Fatalf("call %d was not removed exactly once", id)
		}
		if len(table.all()) != len(model) || table.count != len(model) {
			t.Fatalf("%d calls are listed and %d counted, want %d", len(table.all()), table.count, len(model))
		}
	}
}
