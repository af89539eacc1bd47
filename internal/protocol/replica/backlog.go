package replica

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A busy shard writes up to recentGap entries in the recentFor milliseconds of a repair.
const (
	recentGap = 16384
	recentFor = 1500
)

// IsBacklog reports that the entries after a position are too many for the live lane, which has
// no budget. So many as few never are. Nor is what one repair missed: a slow start would double the lag.
func (c *Copy) IsBacklog(after, few shard.Position) bool {
	if committed := c.Committed().Position; after+few >= committed || after+recentGap < committed {
		return after+few < committed
	}
	first, _ := c.Read(after+1, after+1, 1)
	_, newest := c.host.State.Applied(c.ID)
	return len(first) == 0 || first[0].Receipt().Time+recentFor < newest
}

// backlogPause is how long a primary may send none of a backlog before the tree takes that over.
const backlogPause = 2500 * time.Millisecond

// NoteBacklog follows an append that has fitted the log, and is told whether the primary has committed more.
func (c *Copy) NoteBacklog(more bool) {
	switch h := c.host; {
	case !more:
		delete(h.backlogs, c.ID)
	case h.backlogs == nil:
		h.backlogs = map[shard.ID]shard.Instant{c.ID: h.Now}
	default:
		h.backlogs[c.ID] = h.Now
	}
}

// TakesBacklog reports that a primary is bringing this copy up to date. The tree would only send the same again.
func (c *Copy) TakesBacklog() bool {
	at, takes := c.host.backlogs[c.ID]
	return takes && c.host.Now.Sub(at) < backlogPause
}
