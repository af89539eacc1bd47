package state

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/protocol/mutate"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lonePrimary evaluates commands against a store, and applies each entry at once.
type lonePrimary struct {
	mutate.Lookup
	b       *testing.B
	store   *Store
	scratch mutate.Scratch
}

func (p *lonePrimary) Element(key, name []byte) ([]byte, bool) {
	value, found, err := p.store.Element(0, key, name)
	p.must(err)
	return value, found
}

func (p *lonePrimary) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	p.must(p.store.WalkElements(0, key, w, visit))
}

func (p *lonePrimary) must(err error) {
	if err != nil {
		p.b.Fatal(err)
	}
}

func (p *lonePrimary) write(format string, values ...any) {
	var ops []shard.Op
	for command := range bytes.SplitSeq(fmt.Appendf(nil, format, values...), []byte(";")) {
		call, _ := collection.Parse(bytes.Fields(command))
		ops = append(ops, call.Op(shard.RESP2))
	}
	effects, _ := p.scratch.Evaluate(ops, p, 1, walltime.Span{})
	p.must(tryWrite(p.store, 0, effects...))
}

// BenchmarkCappedInbox adds to sorted sets and trims them, with the flushes that this causes. Give it -benchtime 200000x.
func BenchmarkCappedInbox(b *testing.B) {
	const writesPerFlush = 50_000
	for _, shape := range []struct{ inboxes, size int }{{1, 100}, {2000, 100}, {1, 300_000}} {
		b.Run(fmt.Sprint(shape.inboxes, " of ", shape.size), func(b *testing.B) {
			s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir})
			check(b, err)
			defer s.Close()
			p := &lonePrimary{b: b, store: s}
			p.Lookup = func(key []byte) shard.Row {
				row, err := s.Lookup(0, key)
				p.must(err)
				return row
			}
			n := 0
			for ; n < shape.inboxes*shape.size; n++ {
				p.write("zadd {u%d}:inbox %d message:%012[2]d", n%shape.inboxes, n)
			}
			check(b, s.Flush())
			for users := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, uint64(shape.inboxes-1)); b.Loop(); n++ {
				p.write("zadd {u%d}:inbox %d message:%012[2]d;zremrangebyrank {u%[1]d}:inbox 0 %[3]d", users.Uint64(), n, -shape.size-1)
				if n%writesPerFlush == 0 {
					check(b, s.Flush())
				}
			}
		})
	}
}

// BenchmarkClear deletes a collection whose elements are all in memory. Give it -benchtime 3x.
func BenchmarkClear(b *testing.B) {
	effects := newCollection("key", 300_000)[1:]
	for b.Loop() {
		b.StopTimer()
		t := newTable(maphash.MakeSeed(), rowSection)
		for _, e := range effects {
			t.applyToElements(e, 1)
		}
		b.StartTimer()
		t.applyToElements(effects[0], 2)
	}
}
