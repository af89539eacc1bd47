package script

import "sync"

// Cache keeps the values that were used last, up to some number of bytes. It is safe for concurrent use.
type Cache[V any] struct {
	mu           sync.Mutex
	newer, older map[string]cached[V] // The older are dropped together.
	newerBytes   int
	mostBytes    int
}

type cached[V any] struct {
	value V
	bytes int
}

// NewCache returns an empty one.
func NewCache[V any](bytes int) *Cache[V] { return &Cache[V]{mostBytes: bytes} }

// Get returns the value of a key.
func (c *Cache[V]) Get(key []byte) (_ V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, found := c.newer[string(key)]
	if found {
		return entry.value, true
	}
	if entry, found = c.older[string(key)]; found {
		c.add(key, entry)
	}
	return entry.value, found
}

// Put adds a value that takes some bytes.
func (c *Cache[V]) Put(key []byte, value V, bytes int) {
	const entryBytes = 128
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, cached[V]{value, bytes + len(key) + entryBytes})
}

func (c *Cache[V]) add(key []byte, entry cached[V]) {
	if c.newer == nil || c.newerBytes+entry.bytes > c.mostBytes/2 {
		c.older, c.newer, c.newerBytes = c.newer, map[string]cached[V]{}, 0
	}
	c.newer[string(key)] = entry
	c.newerBytes += entry.bytes
}

// Clear drops everything.
func (c *Cache[V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newer, c.older = nil, nil
}
