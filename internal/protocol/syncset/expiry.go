package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// awaitsClocks reports that the time of day is in doubt, and that a member has yet
// to give its own (W3). Nothing could commit without that member anyway.
func (p *primary) awaitsClocks() bool {
	host := p.host
	return !host.SureOfTime() && slices.ContainsFunc(p.others, func(o *other) bool {
		node, _ := host.Layout.Node(o.Node)
		return p.tellsTime(o) && !host.Clocks.Hears(node.Host, host.Now)
	})
}

// tellsTime reports that a node is a member whose clock has a vote here.
func (p *primary) tellsTime(o *other) bool {
	return o.stage == listed && !p.host.Layout.SameHost(o.Node, p.host.Self.Node)
}

// expireKeys logs a delete for the keys whose time has come, and the entry that ends old receipts.
func (p *primary) expireKeys() {
	if !p.started() || p.renewing() || p.blocked() || p.awaitsClocks() || p.inDoubt() {
		return
	}
	p.lapseReceipts()
	now := p.host.TimeOfDay().Earliest
	keys, err := p.host.State.Expired(p.copy.ID, now, maxExpiredKeys+p.node.spareExpiries)
	p.host.Fail(err)
	p.node.spareExpiries -= max(0, len(keys)-maxExpiredKeys)
	applied := p.copy.Applied()
	p.expire(slices.DeleteFunc(keys, func(due shard.Row) bool {
		row, written := p.overlay.Lookup(due.Key, applied, p.copy.After(applied))
		return written && !row.Due(now)
	}))
}

// expire logs the deletion of keys that are due, in entries of their own.
func (p *primary) expire(due []shard.Row) {
	if p.host.Err != nil {
		return
	}
	for some := range slices.Chunk(due, shard.MaxBatchKeys) {
		deletes := make([]shard.Effect, 0, len(some))
		for _, row := range some {
			command.Delete(row.Key, row.Type.IsLarge(), func(e shard.Effect) { deletes = append(deletes, e) })
		}
		p.append(shard.Draft{Effects: deletes})
	}
}
