package credit

import (
	"math/bits"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A primary shares these among the links of servers, and as many among those of clients. See wire.Credits.
	allSpare = 512
	allBurst = 2048
	// leastBurst spares a client in a large crowd the round trips in which it would earn its credits.
	leastBurst = 32
)

// Issuer is a primary's side of the credits. It is not safe for concurrent use.
//
// Busy links end up with rates in proportion to their spare credits. So servers and clients each share a full set, or
// a forwarder would get no more through than one client of a crowd that writes directly.
type Issuer struct{ servers, clients census }

// census counts the links that write.
type census struct {
	periodEndsAt   shard.Instant
	links, earlier int // Those that have written in this period, and in the one before.
}

// Account is what an Issuer knows of one link.
type Account struct {
	OfServer     bool
	countedUntil shard.Instant
	told         wire.Credits
}

// count notes a link's write, and returns the number of links.
func (c *census) count(link *Account, now shard.Instant) int {
	if now >= c.periodEndsAt {
		c.earlier = c.links
		if now.Sub(c.periodEndsAt) > censusPeriod {
			c.earlier = 0
		}
		c.links, c.periodEndsAt = 0, now.Add(censusPeriod)
	}
	if link.countedUntil != c.periodEndsAt {
		link.countedUntil = c.periodEndsAt
		c.links++
	}
	return max(c.links, c.earlier)
}

// Grant comes before the confirmation of a link's write, which has taken so long from its step until its commit.
// It returns the link's credits, and whether those have changed.
func (i *Issuer) Grant(to *Account, commit time.Duration, now shard.Instant) (_ wire.Credits, changed bool) {
	peers := &i.clients
	if to.OfServer {
		peers = &i.servers
	}
	// The figures are rounded, so that a steady load needs no messages.
	links := 1 << bits.Len(uint(peers.count(to, now)-1))
	credits := wire.Credits{Spare: max(allSpare/links, 1), Burst: max(allBurst/links, leastBurst), Commit: min(commit, mostCommit)}
	if (credits.Commit - to.told.Commit).Abs() < commitStep {
		credits.Commit = to.told.Commit
	}
	changed = credits != to.told
	to.told = credits
	return credits, changed
}
