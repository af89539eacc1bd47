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
	began    route.Birth
	shards   []shard.ID // Those that are left.
	place    []byte     // In the first of them.
	previous cursorID   // The one whose call gave it out.
}

// narrowTo leaves out every shard but one.
func (c *cursor) narrowTo(id shard.ID) {
	i := slices.Index(c.shards, id)
	if i != 0 {
		c.place = nil
	}
	c.shards = c.shards[max(i, 0) : i+1]
}

// cursorStage is how far a cursor has been used. Each has room of its own, so that
// a quick scan, or a crowd of short ones, does not push out the cursors of a slow one.
type cursorStage uint8

const (
	unusedCursor   cursorStage = iota
	answeredCursor             // Its reply may have been lost, so its call may be repeated.
	finalCursor                // Likewise, and that call has ended the scan.
	passedCursor               // The scan has gone on from its reply.
	cursorStages
)

// cursors are those of all of a server's connections.
type cursors struct {
	mu sync.Mutex
	at [cursorStages]recentCursors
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
	for stage := unusedCursor; stage < cursorStages && !known; stage++ {
		c, known = all.at[stage].find(id)
	}
	return c, known
}

// follow notes that a scan has gone on from one cursor to the next, and names that.
func (all *cursors) follow(from cursorID, next cursor) (id cursorID) {
	all.mu.Lock()
	defer all.mu.Unlock()
	stage := answeredCursor
	if len(next.shards) == 0 {
		stage = finalCursor
	}
	all.move(all.move(from, unusedCursor, stage).previous, answeredCursor, passedCursor)
	if stage != finalCursor {
		id, next.previous = 1+rand.N[cursorID](maxCursorID), from
		all.at[unusedCursor].add(id, next)
	}
	return id
}

// move takes a cursor from one stage to another, if it is at the first, and returns it.
func (all *cursors) move(id cursorID, from, to cursorStage) cursor {
	c, known := all.at[from].find(id)
	if known {
		delete(all.at[from].newer, id)
		delete(all.at[from].older, id)
		all.at[to].add(id, c)
	}
	return c
}
