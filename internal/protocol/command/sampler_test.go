package command

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A shape gives the share of the members that is left at each place among the hashes, from 0 to 1.
type shape func(place float64) float64

func step(at, below, above float64) shape {
	return func(place float64) float64 {
		if place < at {
			return below
		}
		return above
	}
}

// pagesLeft is a scan that has removed all but some of its pages, which are such a share of the hashes.
func pagesLeft(pages, share float64) shape {
	return func(place float64) float64 { return step(share, 1, 0)(math.Mod(place*pages, 1)) }
}

var shapes = map[string]shape{
	"untouched":                     step(0, 1, 1),
	"half scanned away":             step(0.5, 0, 1),
	"nearly all scanned away":       step(0.99, 0, 1),
	"scanned away and added to":     step(0.9, 0.02, 1),
	"nearly all gone, and added to": step(0.99, 0.005, 1),
	"thinned by half a scan":        step(0.5, 0.4, 1),
	"scanned while it grows":        func(place float64) float64 { return 1 - math.Mod(place+0.7, 1) },
	"without its middle":            func(place float64) float64 { return step(0.48, 0, 1)(math.Abs(place - 0.5)) },
	"with one page in ten left":     pagesLeft(5, 0.1),
	"with one page in 100 left":     pagesLeft(10, 0.01),
	"with many short pages left":    pagesLeft(25, 0.1),
	"with little but its middle":    func(place float64) float64 { return step(0.05, 1, 0.02)(math.Abs(place - 0.4)) },
}

func setOfShape(size int, left shape) *memory {
	var members []Member
	for n := 0; len(members) < size; n++ {
		name := []byte(strconv.Itoa(1_000_000 + n))
		if chance := math.Mod(float64(n)*math.Phi, 1); chance < left(float64(hashOf(name))/(1<<32)) {
			members = append(members, Member{Name: name})
		}
	}
	m := newMemory()
	for part := range slices.Chunk(members, 1000) {
		op := AddOp([]byte("s"), shard.TypeSet, part)
		_, _ = runnerWith(WriteBudget()).Change(m, op.Key, op.Value)
	}
	return m
}

// countDraws returns how many members of the set s were drawn, and how often the rarest and the commonest were.
func countDraws(m *memory, draws int) (drawn, least, most int) {
	r, counts := new(Runner), map[string]int{}
	for range draws / 10 {
		r.Begin(ReadBudget())
		for _, member := range strings.Split(r.do(m, "srandmember s -10"), "$")[1:] {
			counts[member]++
		}
	}
	sorted := slices.Sorted(maps.Values(counts))
	return len(sorted), sorted[0], sorted[len(sorted)-1]
}

func TestDrawsAreEvenHoweverTheHashesLie(t *testing.T) {
	const size, each = 500, 200 // A fair count has a standard deviation of 14.
	for name, left := range shapes {
		drawn, least, most := countDraws(setOfShape(size, left), size*each)
		if drawn != size || least < each*6/10 || most > each*14/10 {
			t.Errorf("%s: %d members were drawn, from %d to %d times", name, drawn, least, most)
		}
	}
}

func TestDrawsAreEvenAmongManyPagesOfAboutTen(t *testing.T) {
	const size, each = 500, 200
	bug := knownbug.Always(t, "draws-are-uneven-among-short-pages", "the rarest")
	if drawn, least, _ := countDraws(setOfShape(size, pagesLeft(50, 0.1)), size*each); drawn != size || least < each*6/10 {
		bug.Errorf("%d members were drawn, the rarest %d times", drawn, least)
	}
}

func TestAWriteCanPopThousandsHoweverTheHashesLie(t *testing.T) {
	for _, name := range []string{"untouched", "thinned by half a scan", "scanned away and added to"} {
		r := runnerWith(WriteBudget())
		reply := r.do(setOfShape(shard.MaxWriteVisits+1, shapes[name]), "spop s 5000")
		if r.Stopped() || !strings.HasPrefix(reply, "*5000\r\n") {
			t.Errorf("%s: it passed its budget, or gave %.10q", name, reply)
		}
	}
}

// failing is a memory whose walks give nothing after a number of them.
type failing struct {
	*memory
	walksLeft int
}

func (f *failing) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	if f.walksLeft--; f.walksLeft >= 0 {
		f.memory.Walk(key, w, visit)
	}
}

func TestADrawEndsWhenItsSourceFails(t *testing.T) {
	m := setOfShape(500, shapes["scanned away and added to"])
	for walks := range 3 {
		if reply := runnerWith(WriteBudget()).do(&failing{m, walks}, "srandmember s"); reply != "$-1\r\n" {
			t.Errorf("after %d walks it drew %q", walks, reply)
		}
	}
}
