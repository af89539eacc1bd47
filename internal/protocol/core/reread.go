package core

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// rereadRate is about how many configs that it has already a node reads in a second, at most.
const rereadRate = 2048

// reread paces a node's reads of configs. All shards go together, in one request.
type reread struct {
	at      shard.Instant
	firstAt shard.Instant
	backoff time.Duration
}

func (c *Core) rereadConfigs() {
	host, r := c.host, &c.reread
	due, firstDue := host.Now >= r.at, host.Now >= r.firstAt
	if !due && !firstDue {
		return
	}
	unproven, known := false, 0
	for _, u := range c.awake {
		id := u.copy.ID
		stale := due && host.Now.Sub(max(u.copy.Proven(), host.AwokeAt)) > unprovenAfter
		stale = stale || due && u.copy.Config().Epoch < c.host.Floor
		first := firstDue && u.copy.Config().Epoch == 0 && slices.Contains(host.Layout.Homes[id].Members, host.Self.Node)
		if stale || first {
			host.Control.Read(id)
		}
		if unproven = unproven || stale; stale && u.copy.Config().Epoch >= max(1, host.Floor) {
			known++
		}
	}
	if firstDue {
		r.firstAt = host.Now.Add(firstConfigEvery)
	}
	if !due {
		return
	}
	if r.backoff = min(max(2*r.backoff, minReread), maxReread); !unproven {
		r.backoff = minReread / 2
	}
	// The boot is random, so it spreads the nodes' reads.
	r.at = host.Now.Add(r.backoff/2 + time.Duration(host.Self.Boot%shard.BootID(r.backoff/2)))
	r.at = r.at.Add(time.Duration(known/rereadRate) * time.Second)
}
