package syncset

import (
	"slices"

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

// expireKeys logs a delete for the keys whose time has come.
func (p *primary) expireKeys() {
	if !p.started() || p.renewing() || p.blocked() || p.awaitsClocks() {
		return
	}
	now := p.host.TimeOfDay().Earliest
	keys, err := p.host.State.Expired(p.copy.ID, now, maxExpiredKeys+p.node.spareExpiries)
	p.host.Fail(err)
	p.node.spareExpiries -= max(0, len(keys)-maxExpiredKeys)
	applied := p.copy.Applied()
	p.expire(slices.DeleteFunc(keys, func(key []byte) bool {
		row, written := p.overlay.Lookup(key, applied, p.copy.After(applied))
		return written && !row.Due(now)
	}))
}

// expire logs the deletion of keys that are due, in entries of their own.
func (p *primary) expire(keys [][]byte) {
	if p.host.Err != nil {
		return
	}
	for some := range slices.Chunk(keys, shard.MaxBatchKeys) {
		deletes := make([]shard.Effect, len(some))
		for i, key := range some {
			deletes[i] = shard.Effect{Kind: shard.Delete, Key: key}
		}
		p.append(shard.Draft{Effects: deletes})
	}
}
