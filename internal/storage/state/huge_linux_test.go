package state

import (
	"fmt"
	"sync"
	"testing"
)

func TestHugePagesAreFetchedJustAhead(t *testing.T) {
	var fetches sync.WaitGroup
	fetches.Add(1)
	c, err := newCache(cacheStripes*8*hugePageBytes, func(begun bool) {
		if !begun {
			fetches.Done()
		}
	})
	check(t, err)
	s, value := &c.stripes[0], make([]byte, 1000)
	all, rows := len(s.untouched), 0
	for ; len(s.untouched) == all; rows++ {
		c.put(cacheKey{space: 1, key: fmt.Append(nil, rows), hash: uint64(rows) << slotOffsetBits}, nil, value, 0)
	}
	fetches.Wait()
	if written := rows * len(value); written < smallRingBytes/2 || written > smallRingBytes || all-len(s.untouched) > hugePageBytes {
		t.Errorf("%d bytes were fetched after %d were written", all-len(s.untouched), written)
	}
	check(t, c.close())
}
