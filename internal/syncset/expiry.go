package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// expireKeys logs a delete for the keys whose time has come.
func (p *primary) expireKeys() {
	if !p.started() || p.blocked() || p.node.lookedUp >= maxExpiryLookupBytes {
		return
	}
	now := p.host.Wall
	keys, err := p.host.State.Expired(p.copy.ID, now, maxExpiredKeys+p.node.spareExpiries)
	p.host.Fail(err)
	p.node.spareExpiries -= max(0, len(keys)-maxExpiredKeys)
	var due [][]byte
	for _, key := range keys {
		if p.node.lookedUp >= maxExpiryLookupBytes {
			break // The rest are still due in the next tick.
		}
		if p.Row(key).Due(now) {
			due = append(due, key)
		}
	}
	p.expire(due)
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
