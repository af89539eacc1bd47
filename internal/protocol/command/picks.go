package command

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// picks is a list of members. It has copies of them, because a slice of a Source's bytes keeps
// all those around it alive. So it takes about the memory that hold has charged.
type picks struct {
	items  []byte   // As in a small collection.
	starts []uint32 // Of each among the items, in the list's order.
}

func (p *picks) len() int { return len(p.starts) }

// at returns a member, which lasts until the command ends.
func (p *picks) at(i int) item { return p.from(p.starts[i]) }

func (p *picks) from(start uint32) item {
	it, _ := cutItem(p.items[start:])
	return it
}

func (p *picks) all(yield func(item) bool) {
	for _, start := range p.starts {
		if !yield(p.from(start)) {
			return
		}
	}
}

func (p *picks) reverse() { slices.Reverse(p.starts) }

// sort puts them in the order of a sorted set.
func (p *picks) sort() {
	slices.SortFunc(p.starts, func(a, b uint32) int { return compareItems(p.from(a), p.from(b)) })
}

func (p *picks) reset() {
	if p.items, p.starts = p.items[:0], p.starts[:0]; cap(p.items) > keptBytes {
		*p = picks{}
	}
}

// pick adds a member to those picked, and reports whether the command may go on.
func (r *Runner) pick(it item) bool {
	if !r.hold(it) {
		return false
	}
	p := &r.picked
	p.starts = append(doubled(p.starts, 1), uint32(len(p.items)))
	p.items = appendBytes(appendBytes(doubled(p.items, len(it.name)+len(it.value)+itemOverhead), it.name), it.value)
	return true
}

// doubled makes room for more. A long slice that append has grown leaves four times its size in garbage.
func doubled[E any](list []E, more int) []E {
	if more <= cap(list)-len(list) {
		return list
	}
	return append(make([]E, 0, max(2*cap(list), len(list)+more)), list...)
}

// pickIndex finds picks by name. It has each one's number under the hash of its name, or else under the next free one.
type pickIndex map[uint32]uint32

var indexSeed = maphash.MakeSeed()

// pickOnce picks a member unless the index has its name, and returns the earlier pick if it has.
func (r *Runner) pickOnce(index pickIndex, it item) (earlier item, found bool) {
	for slot := uint32(maphash.Bytes(indexSeed, it.name)); ; slot++ {
		i, taken := index[slot]
		if !taken {
			if r.pick(it) {
				index[slot] = uint32(r.picked.len() - 1)
			}
			return item{}, false
		}
		if earlier = r.picked.at(int(i)); bytes.Equal(earlier.name, it.name) {
			return earlier, true
		}
	}
}
