package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// mark is the moment that a story's counts start from.
type mark struct {
	frames    int
	events    int
	treeBytes []uint64 // By node.
	committed int      // Bytes.
}

var eventFacts = map[string]replica.EventKind{
	"took-over": replica.TookOver, "moved": replica.Reattached, "installed": replica.Installed, "alarmed": replica.Alarm,
}

func (s *story) mark() {
	s.marked = mark{frames: s.network.frames, events: len(s.events), committed: s.committedBytes}
	for _, n := range s.nodes {
		s.marked.treeBytes = append(s.marked.treeBytes, n.treeBytes())
	}
	for _, l := range slices.Concat(s.network.links...) {
		l.bytes = 0
	}
	if s.load != nil {
		s.load.gap = 0
	}
}

func (n *node) treeBytes() uint64 {
	if n.process == nil {
		return 0
	}
	return n.process.core.Counts().TreeBytes
}

// expect is the command `expect claim...`. A claim is `fact=value`, `fact!=value`,
// `fact~part`, or `fact<bound` for a number or a time.
func (s *story) expect(claims []string) {
	for _, claim := range claims {
		if name, _, bounded := strings.Cut(claim, "<"); bounded {
			s.logf("measured: %s", s.refute([]string{name + "="}))
		}
	}
	if wrong := s.refute(claims); wrong != "" {
		s.failf("%s%s", wrong, s.describe(0))
	}
}

// within is the command `within time claim...`: they must become true together.
func (s *story) within(args []string) {
	s.await(s.duration(args[0]), watchStep, func() bool { return s.refute(args[1:]) == "" })
	s.expect(args[1:])
}

// during is the command `during time claim...`: they must stay true.
func (s *story) during(args []string) {
	s.await(s.duration(args[0]), 20*watchStep, func() bool { return s.refute(args[1:]) != "" })
	s.expect(args[1:])
}

// refute returns what is true instead of the first false claim, or "".
func (s *story) refute(claims []string) string {
	for _, claim := range claims {
		at := strings.IndexAny(claim, "=!~<")
		name, relation, want := claim[:at], claim[at], strings.TrimPrefix(claim[at+1:], "=")
		subjects, name, found := strings.Cut(name, ".")
		if !found {
			if got := s.fact(subjects); !s.relates(got, relation, want) {
				return fmt.Sprintf("%s is %s", subjects, got)
			}
			continue
		}
		for _, n := range s.named(subjects) {
			if got := s.nodeFact(n, name); !s.relates(got, relation, want) {
				return fmt.Sprintf("%s.%s is %s", n.ID, name, got)
			}
		}
	}
	return ""
}

func (s *story) relates(got string, relation byte, want string) bool {
	switch relation {
	case '=':
		return got == want
	case '!':
		return got != want
	case '~':
		return strings.Contains(got, want)
	}
	if bound, err := strconv.ParseFloat(want, 64); err == nil {
		number, err := strconv.ParseFloat(got, 64)
		return err == nil && number < bound
	}
	return s.duration(got) < s.duration(want)
}

// fact returns something about shard 0, or about the cluster since the mark.
func (s *story) fact(name string) string {
	config := s.store.config(0)
	switch name {
	case "primary":
		return string(config.Primary().Node)
	case "members":
		return nameList(shard.Nodes(config.Members))
	case "witnesses":
		return nameList(s.store.witnesses[0][config.Epoch])
	case "excused": // By the store's layout.
		return nameList(slices.Collect(maps.Keys(s.layout.Excused)))
	case "size":
		return strconv.Itoa(len(config.Members))
	case "epoch":
		return fmt.Sprint(config.Epoch)
	case "generation":
		return fmt.Sprint(config.Generation)
	case "writable":
		primary := s.byID[config.Primary().Node]
		return yesNo(primary.runs(config.Primary()) && primary.status(0).Writable, "yes", "no")
	case "limited": // The primary's intake is.
		return yesNo(s.byID[config.Primary().Node].process.core.IntakeLimit() > 0, "yes", "no")
	case "timelag": // How far the latest time of day that the primary allows for is behind the true one.
		primary := s.byID[config.Primary().Node]
		latest := primary.process.core.TimeOfDay().At(primary.process.now(), primary.wall()).Latest
		return (time.Duration(wallAt(s.now)-latest) * time.Millisecond).String()
	case "store":
		return s.store.describe(0)
	case "parked":
		return yesNo(len(s.store.parked) > 0, "yes", "no")
	case "sets": // How many different ones the shards have.
		sets := make(map[string]bool)
		for _, t := range s.truths {
			sets[nameList(shard.Nodes(s.store.config(t.id).Members))] = true
		}
		return strconv.Itoa(len(sets))
	case "frames": // That all nodes have sent.
		return strconv.Itoa(s.network.frames - s.marked.frames)
	case "probes":
		return strconv.Itoa(s.network.probes)
	case "silence": // Since the last confirmation.
		return s.now.sub(s.load.confirmedAt[0]).String()
	case "gap":
		return s.load.longestGap().String()
	}
	if eventFacts[name] == "" {
		s.failf("there is no fact %q", name)
	}
	var nodes []shard.NodeID
	for _, e := range s.events[s.marked.events:] {
		if e.Kind == eventFacts[name] {
			nodes = append(nodes, e.node.ID)
		}
	}
	return nameList(nodes)
}

func (s *story) nodeFact(n *node, name string) string {
	switch name {
	case "running":
		return yesNo(n.process != nil, "yes", "no")
	case "member":
		return yesNo(slices.ContainsFunc(s.store.config(0).Members, n.runs), "yes", "no")
	case "config":
		return yesNo(n.status(0).Config.Epoch == s.store.config(0).Epoch, "current", "old")
	case "layout":
		return yesNo(n.layout.Version == s.layout.Version, "current", "old")
	case "role":
		return string(n.status(0).Role)
	case "parent":
		return string(n.status(0).Parent)
	case "standby":
		return string(cmp.Or(n.status(0).Standby, "none"))
	case "problem":
		return n.status(0).Problem
	case "caught-up": // A rebuild of the store may trust its disk.
		return yesNo(n.process.core.Proven(), "yes", "no")
	case "held":
		return yesNo(n.process.core.Held(), "yes", "no")
	case "roster": // As its disk has it.
		return nameList(n.disk.intents[0].Roster.Nodes)
	case "serving":
		return yesNo(n.status(0).Serving, "yes", "no")
	case "refuses":
		return n.refusedKeys(0)
	case "resting": // How many of its copies do.
		return strconv.Itoa(n.process.core.Resting())
	case "fresh": // How many of its copies serve.
		return strconv.Itoa(len(slices.DeleteFunc(n.process.core.Copies(), func(c wire.CopyStatus) bool { return !c.Serving })))
	case "level":
		return fmt.Sprint(n.process.core.Level())
	case "installs": // Since its start.
		return fmt.Sprint(n.process.core.Counts().Snapshots)
	case "indexed": // The most receipts that it has read in one step.
		return strconv.Itoa(n.process.mostIndexed)
	case "parents": // How many it has, over all shards.
		parents := make(map[shard.NodeID]bool)
		for _, t := range s.truths {
			parents[n.status(t.id).Parent] = true
		}
		return strconv.Itoa(len(parents))
	case "lag":
		return s.lag(n).String()
	case "fed": // Its bytes from the tree, over the bytes committed.
		return s.perCommittedByte(int(n.treeBytes() - s.marked.treeBytes[n.index]))
	case "imported": // Its region's bytes from other regions, likewise.
		bytes := 0
		for _, l := range slices.Concat(s.network.links...) {
			if l.to.Region == n.Region && l.from.Region != n.Region {
				bytes += l.bytes
			}
		}
		return s.perCommittedByte(bytes)
	case "queued": // The most bytes that it has sent on one lane, and that are not read yet.
		most := 0
		for _, l := range s.network.links[n.index] {
			for _, lane := range l.lanes {
				most = max(most, lane.unread)
			}
		}
		return strconv.Itoa(most)
	}
	s.failf("there is no fact %q about a node", name)
	return ""
}

func (s *story) perCommittedByte(bytes int) string {
	return fmt.Sprintf("%.2f", float64(bytes)/float64(s.committedBytes-s.marked.committed))
}

// lag returns the true age of the oldest commit that a node has not applied.
func (s *story) lag(n *node) (worst time.Duration) {
	for _, t := range s.truths {
		applied := n.disk.states[t.id].point.Position
		i, _ := slices.BinarySearchFunc(t.timeline, applied+1, func(c commit, p shard.Position) int { return int(c.position) - int(p) })
		if i < len(t.timeline) {
			worst = max(worst, s.now.sub(t.timeline[i].at))
		}
	}
	return worst
}

func nameList(nodes []shard.NodeID) string {
	var names []string
	for _, n := range nodes {
		names = append(names, string(n))
	}
	slices.Sort(names)
	return yesNo(len(names) > 0, strings.Join(slices.Compact(names), ","), "none")
}
