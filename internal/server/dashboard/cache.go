package dashboard

import (
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"time"
)

var errBusy = errors.New("too many different shards are being viewed on this node; try another node")

// cache holds up to limit JSON documents. Callers that want the same one share
// a single gathering, and its result until that expires.
type cache[Key comparable] struct {
	limit int

	mu        sync.Mutex
	documents map[Key]*document
}

type document struct {
	body    func() ([]byte, error)
	expires time.Time // Zero while it is being gathered. Guarded by the cache.
}

func (c *cache[Key]) get(key Key, gather func() (value any, life time.Duration)) ([]byte, error) {
	c.mu.Lock()
	if c.documents == nil {
		c.documents = map[Key]*document{}
	}
	now := time.Now()
	maps.DeleteFunc(c.documents, func(_ Key, d *document) bool { return !d.expires.IsZero() && !now.Before(d.expires) })
	d := c.documents[key]
	if d == nil && len(c.documents) < c.limit {
		d = new(document)
		d.body = sync.OnceValues(func() ([]byte, error) {
			value, life := gather()
			c.mu.Lock()
			d.expires = time.Now().Add(life)
			c.mu.Unlock()
			return json.Marshal(value)
		})
		c.documents[key] = d
	}
	c.mu.Unlock()
	if d == nil {
		return nil, errBusy
	}
	return d.body()
}
