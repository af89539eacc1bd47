package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A host stands out if others take more of it than of the usual host, and its nodes suffer more. The nodes' own work never
// makes it so, since that would follow their roles. It is marked if it stands out on average, or if it starves for a moment.
const (
	moreOthers     = 0.15 // A share of its processors.
	moreContention = 1.5  // A factor, on leastUsual at least.
	averageOver    = time.Minute
	starvedAfter   = 2 * time.Second
	// A mark ends once the host has not stood out by even half as much for clearAfter.
	clearAfter = time.Minute
	// Once one in fewMarked of a region's hosts is marked, only a seat or starvation adds another. The rest must serve the reads.
	fewMarked = 4
	// Every node and client takes each new layout, so changes that move no seat are gathered for changeEvery.
	changeEvery = 10 * time.Second
)

// strain is how much of a host others take, and how much its nodes suffer.
type strain struct {
	others     float64
	contention Contention
}

// exceeds reports that a strain stands out from the usual one by some part of the full margins.
func (s strain) exceeds(usual strain, part float64) bool {
	factor := Contention(1 + part*(moreContention-1))
	return s.others >= usual.others+part*moreOthers && s.contention >= factor*max(usual.contention, leastUsual)
}

// approach moves an average toward the newest strain.
func (s *strain) approach(newest strain, elapsed time.Duration) {
	weight := min(1, elapsed.Seconds()/averageOver.Seconds())
	s.others += weight * (newest.others - s.others)
	s.contention += Contention(weight) * (min(newest.contention, starvedFrom) - s.contention)
}

// usualStrain has the figures just below the middle, so that two starved hosts of three stand out.
func usualStrain(all []strain) (usual strain) {
	if len(all) == 0 {
		return usual
	}
	middle := max(0, len(all)-2) / 2
	slices.SortFunc(all, func(a, b strain) int { return cmp.Compare(a.others, b.others) })
	usual.others = all[middle].others
	slices.SortFunc(all, func(a, b strain) int { return cmp.Compare(a.contention, b.contention) })
	usual.contention = all[middle].contention
	return usual
}

// Gauge decides which hosts are contended. The zero value is ready for use. A new one keeps the layout's marks,
// so the loss of a planner only delays the next change.
type Gauge struct {
	now        time.Duration // Since the first review.
	nextChange time.Duration
	hosts      map[string]*hostRecord
	doubtful   map[shard.NodeID]bool
}

// hostRecord is what a Gauge knows of one host.
type hostRecord struct {
	region          shard.Region
	use             ProcessorUse // Of its most contended processors. It is zero while the host is silent.
	newest, average strain
	starvedFor      time.Duration
	calmFrom        time.Duration
}

func (h *hostRecord) measured() bool { return h.use.Count > 0 && !h.use.Recovering }

// Contention returns a host's figure: its average, or its newest if that is higher.
func (g *Gauge) Contention(host string) Contention {
	if h := g.hosts[host]; h != nil {
		return max(h.newest.contention, h.average.contention)
	}
	return 0
}

// Doubts reports that a node's host may be starving, so that fresh readings of the node matter.
func (g *Gauge) Doubts(node shard.NodeID) bool { return g.doubtful[node] }

// Review takes the newest use of each node that answers, and the time since the last review. It returns the hosts to mark.
func (g *Gauge) Review(l *Layout, uses map[shard.NodeID]ProcessorUse, elapsed time.Duration) map[string]bool {
	g.now += elapsed
	g.measure(l, uses)
	usual := g.follow(l, uses, elapsed)
	marks, seats := g.choose(l, usual)
	g.noteDoubts(l, uses, marks)
	if maps.Equal(marks, l.ContendedHosts) || !seats && g.now < g.nextChange {
		return l.ContendedHosts
	}
	g.nextChange = g.now + changeEvery
	return marks
}

// measure gives each of the layout's hosts a record with its newest use.
func (g *Gauge) measure(l *Layout, uses map[shard.NodeID]ProcessorUse) {
	pools := pooled(uses, l.Nodes)
	hosts := make(map[string]*hostRecord, len(g.hosts))
	for _, n := range l.Nodes {
		h := hosts[n.Host]
		if h == nil {
			h = cmp.Or(g.hosts[n.Host], &hostRecord{calmFrom: g.now})
			h.region, h.use, h.newest = n.Region, ProcessorUse{}, strain{}
			hosts[n.Host] = h
		}
		use, known := uses[n.ID]
		if pool := pools[use.Processors]; known && pool.contention() >= h.newest.contention {
			h.use, h.newest = pool, strain{pool.others(), pool.contention()}
		}
	}
	g.hosts = hosts
}

// follow brings each host's average and starvation up to date, and returns the usual average.
func (g *Gauge) follow(l *Layout, uses map[shard.NodeID]ProcessorUse, elapsed time.Duration) strain {
	newest, averages := map[string]strain{}, map[string]strain{} // By the name of the processors, so that each set counts once.
	for host, h := range g.hosts {
		if h.measured() {
			h.average.approach(strain{h.use.surelyOthers(), h.newest.contention}, elapsed)
			newest[h.use.Processors] = h.newest
		}
		averages[cmp.Or(h.use.Processors, host)] = h.average
	}
	usual := usualStrain(slices.Collect(maps.Values(newest)))
	// Nodes that are starting give no readings, so their work would pass for other programs'.
	troubled := l.troubled(func(n shard.NodeID) bool { _, known := uses[n]; return !known })
	for _, h := range g.hosts {
		if h.newest.contention >= starvedFrom && h.newest.exceeds(usual, 1) && h.measured() && !troubled {
			h.starvedFor = min(h.starvedFor+elapsed, starvedAfter)
		} else {
			h.starvedFor = max(h.starvedFor-elapsed, 0)
		}
	}
	return usualStrain(slices.Collect(maps.Values(averages)))
}

// choose returns the hosts to mark, and whether a new mark moves a seat.
func (g *Gauge) choose(l *Layout, usual strain) (marks map[string]bool, seats bool) {
	marks = map[string]bool{}
	room := map[shard.Region]int{} // In parts of a host.
	var accused []string
	for host, h := range g.hosts {
		if !l.ContendedHosts[host] || h.starvedFor > 0 || h.average.exceeds(usual, 0.5) {
			h.calmFrom = g.now
		}
		room[h.region]++
		if l.ContendedHosts[host] && g.now-h.calmFrom < clearAfter {
			marks[host] = true
			room[h.region] -= fewMarked
		} else if !l.Policy.Paused && h.measured() && (h.starvedFor >= starvedAfter || h.average.exceeds(usual, 1)) {
			accused = append(accused, host)
		}
	}
	slices.SortFunc(accused, func(a, b string) int { return cmp.Or(cmp.Compare(g.Contention(b), g.Contention(a)), cmp.Compare(a, b)) })
	seated := l.seatedHosts()
	for _, host := range accused {
		if h := g.hosts[host]; room[h.region] > 0 || seated[host] || h.starvedFor >= starvedAfter {
			marks[host], seats = true, seats || seated[host]
			room[h.region] -= fewMarked
		}
	}
	return marks, seats
}

// seatedHosts returns those of the planned members.
func (l *Layout) seatedHosts() map[string]bool {
	hosts := map[string]bool{}
	for _, set := range slices.Concat(l.plannedSets()...) {
		for _, member := range set.Members {
			hosts[l.HostOf(member)] = true
		}
	}
	return hosts
}

// noteDoubts finds the nodes of unmarked hosts that have begun to starve, and those beside a node whose own
// waits have outgrown its host's figure, which may rest on older readings.
func (g *Gauge) noteDoubts(l *Layout, uses map[shard.NodeID]ProcessorUse, marks map[string]bool) {
	suspect := map[string]bool{} // By the name of the processors.
	for _, n := range l.Nodes {
		use, h := uses[n.ID], g.hosts[n.Host]
		worse := Contention(use.waits()) > max(h.newest.contention, starvedFrom/2)
		if !marks[n.Host] && (h.starvedFor > 0 || worse) {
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
