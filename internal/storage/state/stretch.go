package state

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A primary that trims a sorted set reads a row or two, each time just beyond the last. Each would
// decompress the same block again. So the cache keeps a stretch of the disk's rows from where such a scan
// began, as a page whose prefix is that place. No flush refreshes it, so it holds for one diskView.

const (
	stretchRows = 48
	// maxTrimRows is the most that a scan may need, and still use a stretch.
	maxTrimRows = stretchRows / 4
)

// scanStretch is the rest of scan, for a trim. The caller holds sh.mu, which it releases.
func (s *Store) scanStretch(sh *shardState, r shard.Range, needed int, sc *scanner) error {
	key := s.cacheKey(sh.pages.elements, r.Prefix).at(pagesPerTag)
	key.key = append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+len(r.Prefix)), uint64(sh.view)), r.Prefix...)
	sc.arena.scratch = s.cache.appendValue(sc.arena.scratch[:0], key, math.MaxInt)
	if p := parsePage(sc.arena.scratch); len(sc.arena.scratch) > 0 && sc.enter(&p) && (p.whole || p.rows >= needed) {
		sh.mu.RUnlock()
		return sc.offerCopies(&p)
	}
	it, err := s.openRange(sh, sc)
	if sh.mu.RUnlock(); err != nil {
		return err
	}
	p, fits := sc.readPage(it, stretchRows)
	if !fits || it.err != nil {
		return it.finish(sc.offerAll(it))
	}
	p.prefix = sc.start()
	s.cachePage(key, &p)
	return it.finish(sc.offerPage(&p))
}

// offerCopies is offerPage for a page of which only the rows that are taken should stay in the arena.
func (sc *scanner) offerCopies(p *page) (err error) {
	for r := (reader{rest: p.pairs}); len(r.rest) > 0 && !sc.full && err == nil; {
		err = sc.offerCopy(r.bytes(), r.bytes())
	}
	return err
}

func (w *scanRange) start() []byte {
	if w.reverse {
		return w.high
	}
	return w.low
}

// enter drops the rows of a stretch that come before the range. It reports false if the stretch starts too late.
func (w *scanRange) enter(p *page) bool {
	if p.reverse != w.reverse || w.compare(w.start(), p.prefix) < 0 {
		return false
	}
	for r := (reader{rest: p.pairs}); p.rows > 0 && (bytes.Compare(r.bytes(), w.start()) < 0) != w.reverse; p.pairs, p.rows = r.rest, p.rows-1 {
		r.bytes()
	}
	return true
}
