package replica

import "github.com/cascade-kv/cascade/internal/shard"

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
