package resp

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

// cursorID is what a client has of a cursor, since a key does not fit in a number. It is
// drawn at random, so that another server takes it for none of its own. Zero starts and ends a scan.
type cursorID uint64

const (
	// maxCursorID is the last integer that JavaScript holds exactly.
	maxCursorID = 1<<53 - 1
	// keptCursors is how many scans may be under way before the one that has rested longest can be forgotten.
	keptCursors = 4096
)

// cursor is how far a scan has come.
type cursor struct {
	began  route.Birth
	shards []shard.ID // Those that are left.
	place  []byte     // In the first of them.
}

// narrowTo leaves out every shard but one.
func (c *cursor) narrowTo(id shard.ID) {
	i := slices.Index(c.shards, id)
	if i != 0 {
		c.place = nil
	}
	c.shards = c.shards[max(i, 0) : i+1]
}

// cursors are those of all of a server's connections. One that has been used is only kept for a repeat
// of its call. It lies apart, so that a quick scan does not push out the cursor of a slow one.
type cursors struct {
	mu           sync.Mutex
	unused, used recentCursors
}

// recentCursors keeps at least the last keptCursors, and at most twice as many.
type recentCursors struct{ newer, older map[cursorID]cursor }

func (r *recentCursors) add(id cursorID, c cursor) {
	if r.newer == nil || len(r.newer) == keptCursors {
		r.newer, r.older = map[cursorID]cursor{}, r.newer
	}
	r.newer[id] = c
}

func (r *recentCursors) find(id cursorID) (c cursor, known bool) {
	if c, known = r.newer[id]; !known {
		c, known = r.older[id]
	}
	return c, known
}

func (all *cursors) find(id cursorID) (c cursor, known bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c, known = all.unused.find(id); !known {
		c, known = all.used.find(id)
	}
	return c, known
}

// follow notes that a scan has gone on from one cursor to the next, and names that.
func (all *cursors) follow(from cursorID, next cursor) (id cursorID) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c, known := all.unused.find(from); known {
		delete(all.unused.newer, from)
		delete(all.unused.older, from)
		all.used.add(from, c)
	}
	if len(next.shards) > 0 {
		id = 1 + rand.N[cursorID](maxCursorID)
		all.unused.add(id, next)
	}
	return id
}
