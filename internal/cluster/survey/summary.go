package survey

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Summary is the state of a whole cluster.
type Summary struct {
	Cluster  shard.ClusterID `json:"cluster"`
	Healthy  bool            `json:"healthy"`
	Problems []Problem       `json:"problems"`
	Progress Progress        `json:"placement"`
	Level    FeatureLevel    `json:"feature_level"`
	Total    Tally           `json:"total"`
	Regions  []Tally         `json:"regions"`
	Homes    []HomeSummary   `json:"homes,omitempty"`
	NewHomes string          `json:"new_homes,omitempty"` // Why they wait.
	Nodes    []NodeSummary   `json:"nodes"`
	Shards   []ShardSummary  `json:"shards"`
}

// Tally adds up some nodes. Only those that answered count beyond Nodes and Copies.
type Tally struct {
	Region      shard.Region  `json:"region,omitempty"`
	Nodes       int           `json:"nodes"`
	Up          int           `json:"up"`
	Primaries   int           `json:"primaries"` // Those that take writes.
	Copies      int           `json:"copies"`
	Serving     int           `json:"serving"`
	OldestProof time.Duration `json:"oldest_proof_ns"` // Among the copies that serve.
	Memory      uint64        `json:"memory_bytes"`
}

// NodeSummary is one node, without its copies.
type NodeSummary struct {
	placement.Node
	Up     bool            `json:"up"`
	Error  string          `json:"error,omitempty"`
	CPU    time.Duration   `json:"cpu_ns"`
	Memory uint64          `json:"memory_bytes"`
	Disk   wire.DiskStatus `json:"disk,omitzero"`
	Counts wire.Counts     `json:"counts"`
}

// ShardSummary is one shard, without its followers.
type ShardSummary struct {
	Shard       shard.ID       `json:"shard"`
	Epoch       shard.Epoch    `json:"epoch"`
	Primary     shard.NodeID   `json:"primary"`
	Secondaries []shard.NodeID `json:"secondaries"`
	Writable    bool           `json:"writable"`
	Position    shard.Position `json:"position"` // The highest committed anywhere.
}

// Summarise condenses a survey of all nodes.
func (s *Survey) Summarise() Summary {
	sum := Summary{Cluster: s.Layout.Cluster, Problems: s.Problems(), Progress: s.Progress(), Level: s.FeatureLevel(), Homes: s.Homes(s.loads)}
	sum.Healthy, sum.NewHomes = len(sum.Problems) == 0, s.HomesWaiting()
	missing := s.SilentCopies()
	for _, node := range s.Layout.Nodes {
		i := slices.IndexFunc(sum.Regions, func(t Tally) bool { return t.Region == node.Region })
		if i < 0 {
			i, sum.Regions = len(sum.Regions), append(sum.Regions, Tally{Region: node.Region})
		}
		status := s.Status[node.ID]
		sum.Total.add(status, missing[node.ID])
		sum.Regions[i].add(status, missing[node.ID])
		n := NodeSummary{Node: node, Error: s.Silent[node.ID]}
		if status != nil {
			n.Up, n.CPU, n.Memory, n.Disk, n.Counts = true, status.CPU, status.Memory, status.Disk, status.Counts
		}
		sum.Nodes = append(sum.Nodes, n)
	}
	slices.SortFunc(sum.Regions, func(a, b Tally) int { return strings.Compare(string(a.Region), string(b.Region)) })
	for id := range shard.ID(s.Layout.Shards()) {
		config := s.Config(id)
		one := ShardSummary{
			Shard: id, Epoch: config.Epoch, Primary: config.Primary().Node,
			Secondaries: shard.Nodes(config.Secondaries()), Writable: s.TakesWrites(id),
		}
		for _, c := range s.copies[id] {
			one.Position = max(one.Position, c.Committed.Position)
		}
		sum.Shards = append(sum.Shards, one)
	}
	return sum
}

// SilentCopies returns how many copies the layout gives each node that has not answered.
func (s *Survey) SilentCopies() map[shard.NodeID]int {
	copies := map[shard.NodeID]int{}
	for _, group := range s.Layout.Groups {
		shards := sync.OnceValue(func() int { return len(s.Layout.ShardsOf(group.Nodes[0])) })
		for _, node := range group.Nodes {
			if s.Status[node] == nil {
				copies[node] = shards()
			}
		}
	}
	return copies
}

func (t *Tally) add(status *wire.NodeStatus, silentCopies int) {
	if t.Nodes++; status == nil {
		t.Copies += silentCopies
		return
	}
	t.Up++
	t.Memory += status.Memory
	for _, c := range status.Copies {
		t.Copies++
		if c.Writable && c.Refusing == "" {
			t.Primaries++
		}
		if c.Serving {
			t.Serving++
			t.OldestProof = max(t.OldestProof, c.Age)
		}
	}
}

// HasOutage reports whether some requests fail.
func (sum Summary) HasOutage() bool {
	return slices.ContainsFunc(sum.Problems, func(p Problem) bool { return p.Severity == Outage })
}

// The text form lists this many problems, and this many shards or nodes of each.
const (
	maxProblems = 20
	maxNamed    = 8
)

// Print writes what is wrong and what to do, and then a table of regions.
func (sum Summary) Print(w io.Writer) {
	if sum.Healthy {
		fmt.Fprintln(w, "Healthy: every shard takes writes, and every copy serves reads.")
	}
	for _, p := range sum.Problems[:min(len(sum.Problems), maxProblems)] {
		fmt.Fprintf(w, "%s: %s: %s\n  %s\n", strings.ToUpper(string(p.Severity)), p.Where(), p.What, p.Advice)
	}
	if more := len(sum.Problems) - maxProblems; more > 0 {
		fmt.Fprintf(w, "... and %d more; --json lists all.\n", more)
	}
	sum.Progress.Print(w)
	writable := 0
	for _, one := range sum.Shards {
		if one.Writable {
			writable++
		}
	}
	fmt.Fprintf(w, "\nCluster %s: %d of %d nodes up, %d of %d shards writable\n%v\n\n",
		sum.Cluster, sum.Total.Up, sum.Total.Nodes, writable, len(sum.Shards), sum.Level)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tNODES UP\tPRIMARIES\tCOPIES SERVING\tOLDEST PROOF\tMEMORY")
	for _, t := range sum.Regions {
		fmt.Fprintf(table, "%s\t%d/%d\t%d\t%d/%d\t%v\t%d MiB\n",
			t.Region, t.Up, t.Nodes, t.Primaries, t.Serving, t.Copies, t.OldestProof.Round(time.Millisecond), t.Memory>>20)
	}
	table.Flush()
	printHomes(w, sum.Homes)
	if sum.NewHomes != "" {
		fmt.Fprintln(w, sum.NewHomes)
	}
}

// Where names a problem's shards and nodes.
func (p Problem) Where() string {
	where := []string{Named("shard", p.Shards), Named("node", p.Nodes)}
	return strings.Join(slices.DeleteFunc(where, func(s string) bool { return s == "" }), " on ")
}

// Named lists shards or nodes in words, and shortens a long list.
func Named[T shard.ID | ~string](noun string, all []T) string {
	var names []string
	for _, name := range all[:min(len(all), maxNamed)] {
		names = append(names, fmt.Sprint(name))
	}
	list := strings.Join(names, ", ")
	switch {
	case len(all) == 0:
		return ""
	case len(all) == 1:
		return noun + " " + list
	case len(all) > maxNamed:
		return fmt.Sprintf("%d %ss (%s, ...)", len(all), noun, list)
	}
	return noun + "s " + list
}
