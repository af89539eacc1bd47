package script

import "sync"

// cache keeps the values that were used last, up to some number of bytes. It is safe for concurrent use.
type cache[V any] struct {
	mu                     sync.Mutex
	newer, older           map[string]cached[V] // The older are dropped together.
	newerBytes, olderBytes int
	mostBytes              int
}

type cached[V any] struct {
	value V
	bytes int
}

func newCache[V any](bytes int) *cache[V] { return &cache[V]{mostBytes: bytes} }

// get returns the value of a key.
func (c *cache[V]) get(key []byte) (_ V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, found := c.newer[string(key)]
	if found {
		return entry.value, true
	}
	if entry, found = c.older[string(key)]; found {
		delete(c.older, string(key))
		c.olderBytes -= entry.bytes
		c.add(key, entry)
	}
	return entry.value, found
}

// put adds a value that takes some bytes.
func (c *cache[V]) put(key []byte, value V, bytes int) {
	const entryBytes = 128
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, cached[V]{value, bytes + len(key) + entryBytes})
}

func (c *cache[V]) add(key []byte, entry cached[V]) {
	if c.newerBytes+entry.bytes > c.mostBytes/2 {
		c.dropOlder()
	}
	if c.newer == nil {
		c.newer = map[string]cached[V]{}
	}
	c.newer[string(key)] = entry
	c.newerBytes += entry.bytes
}

func (c *cache[V]) dropOlder() {
	c.older, c.olderBytes, c.newer, c.newerBytes = c.newer, c.newerBytes, nil, 0
}

// age drops the values that have not been used since the last such drop.
func (c *cache[V]) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropOlder()
}

func (c *cache[V]) bytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newerBytes + c.olderBytes
}
