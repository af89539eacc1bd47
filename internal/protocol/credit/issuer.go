package credit

import (
	"math/bits"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A primary shares these among its links. See wire.Credits.
	allSpare = 512
	allBurst = 2048
	// leastBurst spares a client in a large crowd the round trips in which it would earn its credits.
	leastBurst = 32
)

// Issuer is a primary's side of the credits. It is not safe for concurrent use.
type Issuer struct {
	periodEndsAt   shard.Instant
	links, earlier int // Those that have written in this period, and in the one before.
}

// Account is what an Issuer knows of one link.
type Account struct {
	countedUntil shard.Instant
	told         wire.Credits
}

// Grant comes before the confirmation of a link's write, which has taken so long from its step until its commit.
// It returns the link's credits, and whether those have changed.
func (i *Issuer) Grant(to *Account, commit time.Duration, now shard.Instant) (_ wire.Credits, changed bool) {
	if now >= i.periodEndsAt {
		i.earlier = i.links
		if now.Sub(i.periodEndsAt) > censusPeriod {
			i.earlier = 0
		}
		i.links, i.periodEndsAt = 0, now.Add(censusPeriod)
	}
	if to.countedUntil != i.periodEndsAt {
		to.countedUntil = i.periodEndsAt
		i.links++
	}
	// The figures are rounded, so that a steady load needs no messages.
	links := 1 << bits.Len(uint(max(i.links, i.earlier)-1))
	credits := wire.Credits{Spare: max(allSpare/links, 1), Burst: max(allBurst/links, leastBurst), Commit: min(commit, mostCommit)}
	if (credits.Commit - to.told.Commit).Abs() < commitStep {
		credits.Commit = to.told.Commit
	}
	changed = credits != to.told
	to.told = credits
	return credits, changed
}
