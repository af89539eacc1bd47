package state

import "unsafe"

const (
	hugePageBytes = 2 << 20
	// smallRingBytes of each ring keep small pages, so that a small store stays small.
	smallRingBytes = 1 << 20
	// populateAheadBytes is how near a ring's head comes to a new huge page before that is fetched.
	populateAheadBytes = 256 << 10
	// Each byte of records touches about this many of the index's pages, so huge ones then take no more memory.
	smallPerRingByte = 8
)

func pastBoundary(b []byte, boundary int) int {
	return int(uintptr(unsafe.Pointer(&b[0])) % uintptr(boundary))
}

// populateAhead fetches a stripe's next huge page in the background, if its head is near.
// A virtual machine can take 5 ms to find one, which a read or a step would otherwise wait.
func (c *cache) populateAhead(s *stripe) {
	written, touched := s.head.Load()-uint64(len(s.ring)), uint64(len(s.ring)-len(s.untouched))
	if len(s.untouched) == 0 || written+populateAheadBytes < touched {
		return
	}
	page := s.untouched[:min(len(s.untouched), hugePageBytes-pastBoundary(s.untouched, hugePageBytes))]
	s.untouched = s.untouched[len(page):]
	var small []byte
	if touched >= uint64(len(s.small))/smallPerRingByte {
		small, s.small = s.small, nil
	}
	go func() {
		c.waiting(true)
		populate(page)
		collapse(small)
		c.waiting(false) // This also keeps the cache, and so its mapping, until here.
	}()
}
