package link

import "sync"

// scrapBytes holds most frames of a thin client.
const scrapBytes = 2 << 10

type scrap = [scrapBytes]byte

var scraps = sync.Pool{New: func() any { return new(scrap) }}

// spareChunk moves a little input out of its chunk. Every client of a node may be in the middle of a
// frame, or wait with one for a step, and no budget counts their buffers.
func (c *Conn) spareChunk() {
	if c.serve != nil && cap(c.in) == chunkBytes && len(c.in) >= lengthBytes && c.nextSize() < scrapBytes && len(c.in) < scrapBytes {
		old, small := c.in, scraps.Get().(*scrap)
		c.in = small[:copy(small[:], old)]
		release(old)
	}
}
