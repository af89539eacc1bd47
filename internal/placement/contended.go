package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Roles follow load in two steps. A Gauge marks the hosts on which others take far more of the processors than elsewhere, in
// Orders.ContendedHosts. Seats, first ranks, forwarders, recruits and reads then all avoid those. The numbers behind
// the marks change all the time, so they only choose among the hosts to which a role may go. See journal/roles-by-load.md.

// Contended reports that other programs or a hypervisor have lately kept a node's host from its processors.
func (l *Layout) Contended(id shard.NodeID) bool {
	return len(l.ContendedHosts) > 0 && l.ContendedHosts[l.HostOf(id)]
}

// Contention is how many times as long a host's nodes wait for a processor as they run, with charges for other programs and stolen time.
type Contention float64

const (
	// leastUsual is about what a node has that fills a machine by itself.
	leastUsual Contention = 1
	// starvedFrom is where a host holds writes up for longer than a trip to another region does.
	starvedFrom Contention = 20
	// stolenCharge makes the loss of a third of a host's time count as 2. Theft stops a thread that holds a lock too.
	stolenCharge = 6
	// ownFactor allows for the work that nodes cause outside their processes, as in interrupts and tunnels.
	ownFactor = 1.5
	// mostOthers bounds what other programs add, since a job of the lowest priority takes all that is idle.
	mostOthers = 0.75
	// leastRan is the share of one processor that a host's nodes count as using. A few waits of idle nodes show nothing.
	leastRan = 0.2
)

// ProcessorUse is how a node has lately fared on its processors.
type ProcessorUse struct {
	Processors string // Nodes that give the same name share them all.
	// Ran and Queued are the mean numbers of the node's threads that ran, and that waited to.
	Ran, Queued float64
	// Count is the number of processors. Taken is the share of their time that was not idle, and Stolen the hypervisor's part of that.
	Count         int
	Taken, Stolen float64
	// Recovering says that the node has just restarted, so that its load will pass.
	Recovering bool
}

func (u ProcessorUse) own() float64 { return u.Ran / float64(max(u.Count, 1)) }

// others returns the share of the processors that is taken, and not by the nodes' processes.
func (u ProcessorUse) others() float64 { return max(u.Stolen, u.Taken-u.own()) }

// surelyOthers returns the part of that which the nodes cannot have caused. What is not stolen counts half,
// since a flood's packets can cost the kernel more than ownFactor allows.
func (u ProcessorUse) surelyOthers() float64 {
	return u.Stolen + max(0, u.Taken-u.Stolen-ownFactor*u.own())/2
}

func (u ProcessorUse) waits() float64 { return u.Queued / max(u.Ran, leastRan) }

// contention counts waits for more where others cause them. Nodes that wait for each other gather larger
// batches meanwhile, and so get through, but other programs give nothing back.
func (u ProcessorUse) contention() Contention {
	return Contention(u.waits()/(1-min(u.others(), mostOthers)) + stolenCharge*u.Stolen)
}

// pooled returns one use for each set of processors. A node's own waits depend on its role, so nodes that
// share their processors are judged together, even if each claims to be a host.
func pooled(uses map[shard.NodeID]ProcessorUse, nodes []Node) map[string]ProcessorUse {
	pools, sharers := map[string]ProcessorUse{}, map[string]float64{}
	for _, n := range nodes {
		use, known := uses[n.ID]
		if !known {
			continue
		}
		sharers[use.Processors]++
		pool, weight := pools[use.Processors], 1/sharers[use.Processors]
		pool.Processors, pool.Count = use.Processors, use.Count
		pool.Recovering = pool.Recovering || use.Recovering
		pool.Ran += use.Ran
		pool.Queued += use.Queued
		pool.Taken += weight * (use.Taken - pool.Taken)
		pool.Stolen += weight * (use.Stolen - pool.Stolen)
		pools[use.Processors] = pool
	}
	return pools
}

// awayFromStarved returns the region for a primary that belongs in one, and is now in another or the same.
// It leaves if all of these nodes there are starved, and stays away for as long as they are contended.
func (c *chooser) awayFromStarved(group []Node, region, present shard.Region) shard.Region {
	roomy := slices.DeleteFunc(slices.Clone(group), func(n Node) bool {
		return c.contended[n.Host] && (n.Region != present || c.contention(n.Host) >= starvedFrom)
	})
	if len(roomy) == 0 || c.hostsIn(roomy, region) > 0 {
		return region
	}
	return c.refuge(roomy, region, present)
}
