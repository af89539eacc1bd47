package bench

import (
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/shard"
)

const readSkew = 0.99

// plain gets and puts values of one size.
type plain struct {
	checker    *checker
	prefix     string
	residents  []resident // By slot.
	valueBytes int
	ranks      zipf
	hottest    int // The slot of rank zero.
}

func newPlain(o Options, own scope) *plain {
	return &plain{
		checker: newChecker(own.layout.Shards(), o.Keys), prefix: o.prefix, residents: own.populate(o),
		valueBytes: o.ValueBytes, ranks: newZipf(o.Keys, readSkew), hottest: int(o.Seed % uint64(o.Keys)),
	}
}

func (p *plain) slots() int            { return len(p.ranks) }
func (p *plain) readsPerDraw() float64 { return 1 }

func (p *plain) name(it *item) {
	r := &p.residents[it.slot]
	it.key, it.shard = r.appendTag(it.key[:0], p.prefix), r.shard
}

func (p *plain) seed(_ *rand.Rand, yield func(seedRow) bool) {
	for key := range slot(p.slots()) {
		if !yield(seedValue(p, key, p.valueBytes)) {
			return
		}
	}
}

func (p *plain) draw(s *source) int {
	if s.only != nil {
		return int(pick(s.rng, s.only))
	}
	return (p.ranks.draw(s.rng) + p.hottest) % len(p.ranks)
}

func (p *plain) read(s *source) {
	c := s.newCall(slot(p.draw(s)))
	s.anyReader(c)
	s.get(c)
}

func (p *plain) write(s *source) {
	c := s.newCall(slot(s.written(p.residents, func() int { return p.draw(s) })))
	s.anyWriter(c)
	s.put(c, p.valueBytes, shard.Op{})
}

func (p *plain) checkRow(it item, row shard.Row, at shard.Position) { p.checker.sawValue(it, row, at) }
