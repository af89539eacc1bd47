package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Roles follow load in two steps. A Gauge marks the hosts that are far more contended than the rest, in
// Orders.ContendedHosts. Seats, first ranks, forwarders, recruits and reads then all avoid those. The numbers behind
// the marks change all the time, so they only choose among the hosts to which a role may go. See journal/roles-by-load.md.

// Contended reports that a node's host has lately waited far longer for its processors than most of its region.
func (l *Layout) Contended(id shard.NodeID) bool {
	return len(l.ContendedHosts) > 0 && l.ContendedHosts[l.HostOf(id)]
}

// Contention is how many times as long a host's nodes wait for a processor as they run, with charges for other programs and stolen time.
type Contention float64

const (
	// A host is suspect from suspectFactor times the usual contention of its region, which counts as leastUsual at least.
	// A node that fills a machine by itself has about that much.
	suspectFactor            = 2
	leastUsual    Contention = 1
	// stolenCharge makes the loss of a third of a host's time as bad as that. Theft stops a thread that holds a lock too.
	stolenCharge = 6
	// mostOthers bounds what other programs add, since a job of the lowest priority takes all that is idle.
	mostOthers = 0.75
	// leastRan is the share of one processor that a host's nodes count as using. A few waits of idle nodes show nothing.
	leastRan = 0.05

	// A suspect host is marked after markAfter if it has surelyFactor times the usual contention, and later if it has less.
	surelyFactor = 3
	markAfter    = 2 * time.Second
	// markOwnAfter takes the place of markAfter unless other programs take othersShare of the host.
	// The nodes' own work may be a flood or a recovery, which would follow their roles.
	markOwnAfter = time.Minute
	othersShare  = 0.25
	// Such work also moves a group's seats only once in ownMoveEvery.
	ownMoveEvery = 10 * time.Minute
	// A mark ends once the host has been below clearFactor times the usual contention for clearAfter.
	clearFactor = 1.5
	clearAfter  = 5 * time.Minute
	// clearSoonAfter takes its place while more than one in fewMarked of a region's hosts are marked. Brief spells
	// on many hosts would otherwise add up, and leave the reads to too few.
	clearSoonAfter = 30 * time.Second
	fewMarked      = 4
	// Every node and client takes each new layout, so changes that move no seat are gathered for changeEvery.
	changeEvery = 10 * time.Second
)

// ProcessorUse is how a node has lately fared on its processors.
type ProcessorUse struct {
	Processors string // Nodes that give the same name share them all.
	// Ran and Queued are the mean numbers of the node's threads that ran, and that waited to.
	Ran, Queued float64
	// Count is the number of processors. Taken is the share of their time that was not idle, and Stolen the hypervisor's part of that.
	Count         int
	Taken, Stolen float64
}

// others returns the share of the processors that other programs and the hypervisor take.
func (u ProcessorUse) others() float64 { return max(0, u.Taken-u.Ran/float64(max(u.Count, 1))) }

func (u ProcessorUse) waits() float64 { return u.Queued / max(u.Ran, leastRan) }

// contention counts waits for more where others cause them. Nodes that wait for each other gather larger
// batches meanwhile, and so get through, but other programs give nothing back.
func (u ProcessorUse) contention() Contention {
	return Contention(u.waits()/(1-min(u.others(), mostOthers)) + stolenCharge*u.Stolen)
}

func (u ProcessorUse) mostlyOwn() bool { return u.others() < othersShare }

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
		pool.Count = use.Count
		pool.Ran += use.Ran
		pool.Queued += use.Queued
		pool.Taken += weight * (use.Taken - pool.Taken)
		pool.Stolen += weight * (use.Stolen - pool.Stolen)
		pools[use.Processors] = pool
	}
	return pools
}

// spread is the contention of each set of processors in a region, in order. A region with one or two takes the whole cluster's.
type spread []Contention

// usualBeside returns what to compare a host with. That is just below the middle, so that two starved hosts of three stand out.
// Against a host's own work it is just above, since the hosts with the roles are always somewhat busier.
func (s spread) usualBeside(host ProcessorUse) Contention {
	if host.mostlyOwn() {
		return max(leastUsual, s[len(s)/2])
	}
	return max(leastUsual, s[max(0, len(s)-2)/2])
}

func spreadsOf(uses map[shard.NodeID]ProcessorUse, nodes []Node, pools map[string]ProcessorUse) map[shard.Region]spread {
	regions := map[shard.Region]map[string]Contention{}
	for _, n := range nodes {
		if use, known := uses[n.ID]; known {
			if regions[n.Region] == nil {
				regions[n.Region] = map[string]Contention{}
			}
			regions[n.Region][use.Processors] = pools[use.Processors].contention()
		}
	}
	var all spread
	for _, pool := range pools {
		all = append(all, pool.contention())
	}
	slices.Sort(all)
	spreads := map[shard.Region]spread{}
	for region, figures := range regions {
		spreads[region] = slices.Sorted(maps.Values(figures))
		if len(figures) < shard.FullSet {
			spreads[region] = all
		}
	}
	return spreads
}

// starvedFrom is the contention at which a host holds writes up for longer than a trip to another region does.
const starvedFrom Contention = 10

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

// Gauge decides which hosts are contended. The zero value is ready for use. A new one keeps the layout's marks,
// so the loss of a planner only delays the next change.
type Gauge struct {
	now        time.Duration // Since the first review.
	nextChange time.Duration
	hosts      map[string]*hostRecord
	movedAt    map[GroupID]time.Duration // When a host with one of the group's seats was last marked.
	doubtful   map[shard.NodeID]bool
}

// hostRecord is what a Gauge knows of one host.
type hostRecord struct {
	region   shard.Region
	use      ProcessorUse // Of its most contended processors.
	usual    Contention   // In its region.
	own      bool         // The nodes' own work may be the cause.
	evidence float64      // It is marked at 1.
	calmFrom time.Duration
}

// Contention returns a host's newest figure, or zero.
func (g *Gauge) Contention(host string) Contention {
	if h := g.hosts[host]; h != nil {
		return h.use.contention()
	}
	return 0
}

// Doubts reports that a node's host may soon be marked, so that fresh readings of the node matter.
func (g *Gauge) Doubts(node shard.NodeID) bool { return g.doubtful[node] }

// Review takes the newest use of each node that answers, and the time since the last review. It returns the hosts to mark.
func (g *Gauge) Review(l *Layout, uses map[shard.NodeID]ProcessorUse, elapsed time.Duration) map[string]bool {
	g.now += elapsed
	g.measure(l, uses)
	// Nodes that are starting or overwhelmed give no readings, so their work would pass for other programs'.
	troubled := l.troubled(func(n shard.NodeID) bool { _, known := uses[n]; return !known })
	marks, holds := map[string]bool{}, g.holdTimes(l)
	for host, h := range g.hosts {
		if h.use.contention() >= clearFactor*h.usual || !l.ContendedHosts[host] {
			h.calmFrom = g.now
		}
		h.own = troubled || h.use.mostlyOwn()
		h.weighEvidence(elapsed)
		stays := l.ContendedHosts[host] && g.now-h.calmFrom < holds[h.region]
		if stays || h.evidence >= 1 && !l.Policy.Paused && g.mayMark(l, host) {
			marks[host] = true
		}
	}
	if l.Level < shard.Level5 {
		return nil
	}
	g.noteDoubts(l, uses, marks)
	if maps.Equal(marks, l.ContendedHosts) || !g.noteMoves(l, marks) && g.now < g.nextChange {
		return l.ContendedHosts
	}
	g.nextChange = g.now + changeEvery
	return marks
}

// holdTimes returns how long a mark outlasts its cause in each region.
func (g *Gauge) holdTimes(l *Layout) map[shard.Region]time.Duration {
	hosts, marked := map[shard.Region]int{}, map[shard.Region]int{}
	for host, h := range g.hosts {
		hosts[h.region]++
		if l.ContendedHosts[host] {
			marked[h.region]++
		}
	}
	holds := map[shard.Region]time.Duration{}
	for region, count := range hosts {
		holds[region] = clearAfter
		if fewMarked*marked[region] > count {
			holds[region] = clearSoonAfter
		}
	}
	return holds
}

// measure gives each of the layout's hosts a record with its newest figures. Those of a silent host are zero.
func (g *Gauge) measure(l *Layout, uses map[shard.NodeID]ProcessorUse) {
	pools := pooled(uses, l.Nodes)
	spreads := spreadsOf(uses, l.Nodes, pools)
	hosts := make(map[string]*hostRecord, len(g.hosts))
	for _, n := range l.Nodes {
		h := hosts[n.Host]
		if h == nil {
			h = &hostRecord{region: n.Region, usual: leastUsual, calmFrom: g.now}
			if old := g.hosts[n.Host]; old != nil {
				h.evidence, h.calmFrom = old.evidence, old.calmFrom
			}
			hosts[n.Host] = h
		}
		use, known := uses[n.ID]
		if pool := pools[use.Processors]; known && pool.contention() >= h.use.contention() {
			h.use, h.usual = pool, spreads[n.Region].usualBeside(pool)
		}
	}
	g.hosts = hosts
}

// weighEvidence raises the evidence against a suspect host, and lowers that against any other at the same pace.
func (h *hostRecord) weighEvidence(elapsed time.Duration) {
	times := min(h.use.contention()/h.usual, surelyFactor)
	excess := float64(times-suspectFactor) / (surelyFactor - suspectFactor)
	needed := markAfter
	if h.own {
		needed = markOwnAfter
	}
	h.evidence = min(max(h.evidence+excess*elapsed.Seconds()/needed.Seconds(), 0), 1)
}

// mayMark is false if a host's own work would move seats that have lately moved.
func (g *Gauge) mayMark(l *Layout, host string) bool {
	return !g.hosts[host].own || !slices.ContainsFunc(l.Homes, func(h Home) bool {
		at, moved := g.movedAt[h.Group]
		return moved && g.now-at < ownMoveEvery && slices.ContainsFunc(h.Members, func(n shard.NodeID) bool { return l.HostOf(n) == host })
	})
}

// noteMoves finds the groups whose seats some new marks will move, and reports whether there are any.
func (g *Gauge) noteMoves(l *Layout, marks map[string]bool) (found bool) {
	if g.movedAt == nil {
		g.movedAt = map[GroupID]time.Duration{}
	}
	for _, home := range l.Homes {
		if slices.ContainsFunc(home.Members, func(n shard.NodeID) bool { return marks[l.HostOf(n)] && !l.Contended(n) }) {
			g.movedAt[home.Group], found = g.now, true
		}
	}
	return found
}

// noteDoubts finds the nodes of unmarked hosts against which there is evidence, and those beside a node whose own
// waits have outgrown its host's figure, which may rest on older readings.
func (g *Gauge) noteDoubts(l *Layout, uses map[shard.NodeID]ProcessorUse, marks map[string]bool) {
	suspect := map[string]bool{} // By the name of the processors.
	for _, n := range l.Nodes {
		use, h := uses[n.ID], g.hosts[n.Host]
		accused := h.evidence > 0 && !h.own
		worse := Contention(use.waits()) > max(h.use.contention(), clearFactor*h.usual)
		if !marks[n.Host] && (accused || worse) {
			suspect[use.Processors] = true
		}
	}
	g.doubtful = map[shard.NodeID]bool{}
	for node, use := range uses {
		if suspect[use.Processors] {
			g.doubtful[node] = true
		}
	}
}
