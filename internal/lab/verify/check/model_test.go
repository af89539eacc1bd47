package check

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	h "github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	modelTags  = 32
	modelSlots = 8
	modelTick  = 100 * time.Microsecond
)

// lawful returns a history of a correct store. One operation takes effect each
// tick, and its call reaches up to spread to either side of that.
func lawful(seed uint64, ops int, spread time.Duration) *h.History {
	random := rand.New(rand.NewPCG(seed, 0))
	zipf := rand.NewZipf(random, 1.2, 2, modelTags-1)
	out := &h.History{Header: h.Header{Shards: 1, ShardOf: make([]int, modelTags)}, Ops: make([]h.Op, 0, ops+modelTags)}
	var state [modelTags][modelSlots]h.Item
	for tag := range state {
		for slot := range state[tag] {
			state[tag][slot].Slot = h.Slot(slot)
		}
	}
	var position h.Position
	now := spread
	for i := range ops {
		now += modelTick
		op := h.Op{Tag: h.Tag(zipf.Uint64()), Start: now - h.Time(random.Int64N(int64(spread))), End: now + h.Time(random.Int64N(int64(spread)))}
		key := &state[op.Tag][random.IntN(modelSlots)]
		switch draw := random.IntN(100); {
		case draw < 60:
			op.Kind, op.Items, op.MaxAge = h.Get, []h.Item{*key}, time.Duration(draw%2)*h.DefaultAge
		case key.Slot == h.CounterSlot:
			op.Kind, op.Items = h.Increment, []h.Item{{Action: h.Added, Value: key.Value + 1}}
		case draw < 65:
			op.Kind, op.Items = h.Delete, []h.Item{{Slot: key.Slot, Action: h.Deleted}}
		default:
			op.Kind, op.Items = h.Put, []h.Item{stored(key.Slot, h.Value(i+1))}
		}
		lost := op.Kind == h.Put && random.IntN(200) == 0
		if op.Kind.Writes() && (!lost || random.IntN(2) == 0) {
			position++
			if key.Value, key.Version = op.Items[0].Value, position; op.Kind == h.Delete {
				key.Version = 0
			}
		}
		if op.Position = position; lost {
			op.Result, op.Position, op.End = h.Unknown, 0, op.Start
		}
		out.Ops = append(out.Ops, op)
	}
	for tag := range state {
		out.Ops = append(out.Ops, h.Op{
			Kind: h.Scan, Tag: h.Tag(tag), Flags: h.Final, Items: state[tag][:], Position: position,
			Start: now + spread, End: now + spread,
		})
	}
	out.Events = []h.Event{{Kind: h.Load, End: now}, {Kind: h.Sweep}}
	return out
}

func requireHeld(t testing.TB, history *h.History) {
	t.Helper()
	c := New(DefaultLimits())
	if err := c.Add(history); err != nil {
		t.Fatal(err)
	}
	for _, f := range c.Verdict().Findings {
		if !f.Held() {
			t.Errorf("%v: %+v", f.Rule, f)
		}
	}
}

// With the long spread, dozens of writes to a hot key overlap, which a search
// that ignores positions cannot finish.
func TestLawfulHistoriesPass(t *testing.T) {
	for seed, spread := range []time.Duration{modelTick, 10 * time.Millisecond, 500 * time.Millisecond} {
		requireHeld(t, lawful(uint64(seed), 10_000, spread))
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, spread := range []time.Duration{2 * time.Millisecond, 150 * time.Millisecond} {
		for _, ops := range []int{1_000_000, 20_000_000} {
			b.Run(fmt.Sprintf("spread=%v/ops=%d", spread, ops), func(b *testing.B) {
				history := lawful(1, ops, spread)
				for b.Loop() {
					requireHeld(b, history)
				}
			})
		}
	}
}
