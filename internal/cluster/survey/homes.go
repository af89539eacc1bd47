package survey

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A home's load is uneven if each of its shards has unevenFactor times that of the other homes' shards, and leastUneven requests a second.
const (
	unevenFactor = 2
	leastUneven  = 10
)

// HomeSummary is how one home fares.
type HomeSummary struct {
	shard.Home
	Shards int        `json:"shards"`
	Away   []shard.ID `json:"away"` // Their primaries are in another region.
	Reads  float64    `json:"reads_per_s"`
	Writes float64    `json:"writes_per_s"`
	Uneven bool       `json:"uneven"`
}

// AskLoads has Summarise give each home's load since the nodes started. A cluster without homes is not asked.
func (s *Survey) AskLoads(ctx context.Context, router *route.Router) {
	if len(s.Layout.RegionHomes) > 0 {
		gather(ctx, router, New(s.Layout), slices.Collect(maps.Keys(s.Status)), weighing(func(p *wire.Pulse) { s.loads = append(s.loads, p) }))
	}
}

// Homes describes each home, with the load that these pulses show.
func (s *Survey) Homes(pulses []*wire.Pulse) (homes []HomeSummary) {
	shards := s.Layout.Shards()
	reads, writes := make([]float64, shards), make([]float64, shards)
	for _, p := range pulses {
		for id, load := range p.Traffic.Loads() {
			if seconds := p.Traffic.Period.Seconds(); int(id) < shards && seconds > 0 {
				reads[id], writes[id] = reads[id]+float64(load.Reads)/seconds, writes[id]+float64(load.Writes)/seconds
			}
		}
	}
	var all HomeSummary
	for _, home := range s.Layout.RegionHomes {
		h := HomeSummary{Home: home, Away: []shard.ID{}}
		for id, last := home.Shards(shards); id <= last; id++ {
			h.count(reads[id], writes[id])
			all.count(reads[id], writes[id])
			if config := s.Config(id); config.Epoch != 0 && s.Layout.RegionOf(config.Primary().Node) != home.Region {
				h.Away = append(h.Away, id)
			}
		}
		homes = append(homes, h)
	}
	for i, h := range homes {
		own, others := h.load()/float64(h.Shards), (all.load()-h.load())/float64(max(all.Shards-h.Shards, 1))
		homes[i].Uneven = len(homes) > 1 && own >= max(leastUneven, unevenFactor*others)
	}
	return homes
}

func (h *HomeSummary) count(reads, writes float64) {
	h.Shards, h.Reads, h.Writes = h.Shards+1, h.Reads+reads, h.Writes+writes
}

func (h *HomeSummary) load() float64 { return h.Reads + h.Writes }

// Remarks says in words what an operator should know of a home.
func (h *HomeSummary) Remarks() (lines []string) {
	if len(h.Away) > 0 {
		lines = append(lines, fmt.Sprintf("Away from the home %s, and so slower to write from %s: %s.", h.Name, h.Region, Named("shard", h.Away)))
	}
	if h.Uneven {
		lines = append(lines, fmt.Sprintf("Uneven load: a shard of the home %s has %d times that of the other homes' shards, or more.", h.Name, unevenFactor))
	}
	return lines
}

// WithoutHomesOf returns a layout's nodes that are silent, or have saved other homes than it has.
func (s *Survey) WithoutHomesOf(l *placement.Layout) (nodes []shard.NodeID) {
	homes := l.AllHomes()
	for _, node := range l.Nodes {
		if status := s.Status[node.ID]; status == nil || status.Layout == 0 || !status.Homes.Keeps(homes) || !homes.Keeps(status.Homes) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// HomesWaitFor says what to do about the nodes that keep a new home waiting.
func HomesWaitFor(nodes []shard.NodeID) string {
	if len(nodes) == 0 {
		return "the planner has yet to confirm that"
	}
	return fmt.Sprintf(`no answer, or other homes, from %s; start each and let it reach the control store, or "cascade remove" it`, Named("node", nodes))
}

// HomesWaiting says why the proposed homes give no tags yet, or returns "" if there are none.
func (s *Survey) HomesWaiting() string {
	var names []string
	for _, home := range s.Layout.ProposedHomes {
		names = append(names, string(home.Name))
	}
	if names == nil {
		return ""
	}
	return fmt.Sprintf("New homes (%s) give tags once every node has saved them: %s.", strings.Join(names, ", "), HomesWaitFor(s.WithoutHomesOf(s.Layout)))
}

func printHomes(w io.Writer, homes []HomeSummary) {
	if len(homes) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nHOME\tPOINTS AT\tSHARDS\tAWAY\tMEAN READS/S\tMEAN WRITES/S")
	for _, h := range homes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%.0f\t%.0f\n", h.Name, h.Region, h.Shards, len(h.Away), h.Reads, h.Writes)
	}
	table.Flush()
	for _, h := range homes {
		for _, line := range h.Remarks() {
			fmt.Fprintln(w, line)
		}
	}
}
