package link

import "sync"

// scrapBytes holds most frames of a thin client.
const scrapBytes = 2 << 10

type scrap = [scrapBytes]byte

var scraps = sync.Pool{New: func() any { return new(scrap) }}

func borrowScrap() []byte { return scraps.Get().(*scrap)[:0] }

// spareChunk moves a little input out of its chunk, if that is of a small frame or the chunk has no place.
func (c *Conn) spareChunk() {
	if cap(c.in) != chunkBytes || len(c.in) >= scrapBytes {
		return
	}
	if c.serve != nil && len(c.in) >= lengthBytes && c.nextSize() < scrapBytes || !c.heldIn.takePlace() {
		old, small := c.in, scraps.Get().(*scrap)
		c.in = small[:copy(small[:], old)]
		release(old)
	}
}
