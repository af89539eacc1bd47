package credit

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A primary shares these among the links of servers, and as many among those of clients. See wire.Credits.
const (
	allSpare = 512
	allBurst = 2048
	// leastBurst spares a client in a large crowd the round trips in which it would earn its credits.
	leastBurst = 32
	// No link gets more than mostShare of the spare credits, since the first to be answered after a rest seems to be alone.
	mostShare = 0.25
	// A link that brings only late writes weighs as if it brought leastWrites prompt ones.
	leastWrites = 0.25
	// A link is told its credits again once they have changed by one in spareStep.
	spareStep = 4
	// And its rate once that has changed by one in rateStep.
	rateStep = 8
)

// Issuer is a primary's side of the credits. It is not safe for concurrent use.
//
// Busy links end up with rates in proportion to their spare credits. So servers and clients each have their own, or
// a forwarder would get no more through than one client of a crowd that writes directly.
type Issuer struct {
	// Limit is that of the primary's Intake.
	Limit Rate

	servers, clients census
}

// census weighs the links that write. A link's weight is the square root of its prompt writes in a period.
// So after an outage the few links that bring new writes go before the many that bring a backlog, and yet the
// links that would take any rate draw together.
type census struct {
	period          int
	periodEndsAt    shard.Instant
	weight, earlier float64 // Of all links, in this period and in the one before.
	writes          counts
}

// Account is what an Issuer knows of one link.
type Account struct {
	OfServer bool

	period          int
	prompt          int     // Its writes in that period.
	weight, earlier float64 // Likewise, and in the one before.
	writes          counts
	told            wire.Credits
}

// counts are of this period, and of the one before.
type counts struct{ present, earlier int }

func (c counts) sum() float64 { return float64(c.present + c.earlier) }

// share notes a link's write, and returns the link's share of the credits.
func (c *census) share(link *Account, late bool, now shard.Instant) float64 {
	if now >= c.periodEndsAt {
		c.period++
		c.earlier, c.weight = c.weight, 0
		c.writes = counts{earlier: c.writes.present}
		if now.Sub(c.periodEndsAt) > censusPeriod {
			c.period++
			c.earlier, c.writes = 0, counts{}
		}
		c.periodEndsAt = now.Add(censusPeriod)
	}
	if link.period != c.period {
		link.earlier, link.writes.earlier = 0, 0
		if link.period == c.period-1 {
			link.earlier, link.writes.earlier = link.weight, link.writes.present
		}
		link.period, link.prompt, link.weight, link.writes.present = c.period, 0, 0, 0
	}
	c.writes.present++
	link.writes.present++
	if !late {
		link.prompt++
	}
	weight := math.Sqrt(leastWrites + float64(link.prompt))
	c.weight += weight - link.weight
	link.weight = weight
	return (link.weight + link.earlier) / (c.weight + c.earlier)
}

// Grant comes before the confirmation of a link's write, which has taken so long from its step until its commit.
// It returns the link's credits, and whether those have changed. Small changes are left out, so a steady load needs no messages.
func (i *Issuer) Grant(to *Account, late bool, commit time.Duration, now shard.Instant) (_ wire.Credits, changed bool) {
	pool := &i.clients
	if to.OfServer {
		pool = &i.servers
	}
	share, credits := pool.share(to, late, now), to.told
	spare := max(int(min(share, mostShare)*allSpare), 1)
	credits.Spare, credits.Burst = rounded(spare, credits.Spare, spareStep), rounded(max(int(share*allBurst), leastBurst), credits.Burst, spareStep)
	ofLimit := max(to.writes.sum()/pool.writes.sum(), share) // By its writes alone, a link that has fallen behind would stay there.
	credits.Rate = rounded(int(math.Ceil(float64(i.Limit)*ofLimit)), credits.Rate, rateStep)
	if commit = min(commit, mostCommit); (commit - credits.Commit).Abs() >= commitStep {
		credits.Commit = commit
	}
	changed = credits != to.told
	to.told = credits
	return credits, changed
}

// rounded returns the figure that was told before, if that is near enough to the present one.
func rounded(present, told, step int) int {
	if max(present-told, told-present)*step > told {
		return present
	}
	return told
}
