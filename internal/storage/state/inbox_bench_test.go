package state

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lonePrimary evaluates commands against a store and its unapplied entries, as a busy primary does.
type lonePrimary struct {
	command.Log
	applied appliedElements
	scratch command.Scratch
	overlay command.Overlay
	last    shard.Point
	pending []shard.Entry
}

func (p *lonePrimary) patch() *command.Patch {
	return p.overlay.Elements(p.applied.store.Position(0), p.pending)
}

func (p *lonePrimary) Row(key []byte) shard.Row {
	if row, ok := p.overlay.Lookup(key, p.applied.store.Position(0), p.pending); ok {
		return row.Row
	}
	row, err := p.applied.store.Lookup(0, key)
	p.applied.must(err)
	return row
}

func (p *lonePrimary) Element(key, name []byte) ([]byte, bool) {
	return p.patch().Element(&p.applied, key, name)
}

func (p *lonePrimary) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	p.patch().Walk(&p.applied, key, w, visit)
}

type appliedElements struct {
	b     *testing.B
	store *Store
}

func (p *appliedElements) Element(key, name []byte) ([]byte, bool) {
	value, found, err := p.store.Element(0, key, name)
	p.must(err)
	return value, found
}

func (p *appliedElements) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	p.must(p.store.WalkElements(0, key, w, visit))
}

func (p *appliedElements) must(err error) {
	if err != nil {
		p.b.Fatal(err)
	}
}

func (p *lonePrimary) write(format string, values ...any) {
	var ops []shard.Op
	for line := range bytes.SplitSeq(fmt.Appendf(nil, format, values...), []byte(";")) {
		call, _ := command.Parse(bytes.Fields(line))
		ops = append(ops, call.Op(shard.RESP2))
	}
	effects, _ := p.scratch.Evaluate(ops, p, 1, walltime.Span{})
	entry := shard.Draft{Epoch: 1, Effects: effects}.After(p.last)
	const inFlight = 256
	if p.last, p.pending = entry.Point, append(p.pending, entry); len(p.pending) == inFlight {
		p.applied.must(p.applied.store.Apply(0, p.pending[:inFlight/2]))
		p.pending = slices.Delete(p.pending, 0, inFlight/2)
	}
}

// BenchmarkCappedInbox adds to sorted sets and trims them, with the flushes that this causes. Give it -benchtime 200000x.
func BenchmarkCappedInbox(b *testing.B) {
	const writesPerFlush = 50_000
	for _, shape := range []struct{ inboxes, size int }{{1, 100}, {2000, 100}, {1, 300_000}} {
		b.Run(fmt.Sprint(shape.inboxes, " of ", shape.size), func(b *testing.B) {
			s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir})
			check(b, err)
			defer s.Close()
			p := &lonePrimary{applied: appliedElements{b, s}}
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
