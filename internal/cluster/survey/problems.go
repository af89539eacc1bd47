package survey

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Severity orders problems, worst first.
type Severity string

// The severities.
const (
	Outage  Severity = "outage"  // Some requests fail.
	Warning Severity = "warning" // All requests can be served, with less in reserve.
)

// Problem is one thing that is wrong, with all the shards or nodes that share it.
type Problem struct {
	Severity Severity       `json:"severity"`
	Alert    Alert          `json:"alert"`
	What     string         `json:"what"`
	Shards   []shard.ID     `json:"shards,omitempty"`
	Nodes    []shard.NodeID `json:"nodes,omitempty"`
	Advice   string         `json:"advice"`
}

// finding is a Problem without its shards and nodes.
type finding struct {
	severity     Severity
	alert        Alert
	what, advice string
}

type findings struct {
	problems []Problem
	index    map[finding]int
	named    []map[shard.NodeID]bool // By problem.
}

func newFindings() *findings { return &findings{problems: []Problem{}, index: map[finding]int{}} }

func (f *findings) add(found finding, node shard.NodeID, ids ...shard.ID) {
	i, known := f.index[found]
	if !known {
		i = len(f.problems)
		f.index[found], f.named = i, append(f.named, map[shard.NodeID]bool{})
		f.problems = append(f.problems, Problem{Severity: found.severity, Alert: found.alert, What: found.what, Advice: found.advice})
	}
	p := &f.problems[i]
	for _, id := range ids {
		if n := len(p.Shards); n == 0 || p.Shards[n-1] != id { // Shards are examined in order.
			p.Shards = append(p.Shards, id)
		}
	}
	if node != "" && !f.named[i][node] {
		p.Nodes, f.named[i][node] = append(p.Nodes, node), true
	}
}

// Problems returns what is wrong, worst first, for a survey of all nodes.
func (s *Survey) Problems() []Problem {
	f := newFindings()
	for _, node := range s.Layout.Nodes {
		s.examineNode(f, node)
	}
	s.examineMachines(f)
	spread := s.spansRegions()
	for id := range shard.ID(s.Layout.Shards()) {
		s.examineSyncSet(f, id, spread)
		s.examineHosts(f, id)
		s.examineRecovery(f, id)
		s.examineCopies(f, id)
	}
	slices.SortStableFunc(f.problems, func(a, b Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return f.problems
}

func (s *Survey) spansRegions() bool {
	return slices.ContainsFunc(s.Layout.Nodes, func(n placement.Node) bool { return n.Region != s.Layout.Nodes[0].Region })
}

func (s *Survey) examineNode(f *findings, node placement.Node) {
	s.examineProcess(f, node.ID, node.Addr)
	s.examineControl(f, node.ID)
	s.examineClock(f, node.ID)
	s.examineDisk(f, node.ID)
	s.examineProcessors(f, node.ID)
	s.examineCertificate(f, node.ID)
	if s.Layout.Distances.Unlisted(node.Region) {
		f.add(finding{Warning, NeedsAttention, fmt.Sprintf("the table of regions lacks %q, so its nodes count as far from all others", node.Region),
			`Restart them with the right --region, or run "cascade regions add".`}, node.ID)
	}
}

const rebuildAdvice = `Start every node and the control store, then run "cascade recover --control ADDRS". Healthy shards carry on meanwhile.`

func (s *Survey) examineProcess(f *findings, node shard.NodeID, addr string) {
	status, state := s.Status[node], s.Layout.States[node]
	switch {
	case addr == "" && strings.Contains(s.Silent[node], "missing address"):
		f.add(finding{Warning, NeedsAttention, "address unknown: the node that was asked started from a copied folder", "It learns addresses from the control store. Start that, or ask another node."}, node)
	case status == nil && state == placement.Dead:
		f.add(finding{Warning, NodeDown, "silent for so long that it has been given up", `Start it again, or add a node and run "cascade remove".`}, node)
	case status == nil && state != "" && s.Layout.GroupOf(node) == placement.NoGroup: // It is drained, so it may be stopped.
	case status == nil:
		what := "no answer"
		if strings.Contains(s.Silent[node], "connection refused") {
			what = "not running, or not listening"
		} else if !strings.HasPrefix(s.Silent[node], "no answer") {
			what += ": " + strings.ReplaceAll(s.Silent[node], addr, "its address")
		}
		advice := "Check the process and its network. A restarted node catches up by itself."
		if strings.Contains(s.Silent[node], "no such host") {
			advice = "Check the name in its --advertise, and the name service."
		}
		f.add(finding{Warning, NodeDown, what, advice}, node)
	case status.Leaving:
		f.add(finding{Warning, NeedsAttention, "shutting down", "It hands its roles over first."}, node)
	case s.Layout.Full[node]:
		f.add(finding{Warning, NeedsAttention, "too little free disk for its copies, or for those that the planner would give it",
			"Free or add space, or drain the node. The planner then goes on by itself."}, node)
	}
	if status != nil && status.Held {
		f.add(finding{Warning, NeedsAttention, "can send pings, but no entries or acknowledgements, so it cannot replace a member",
			"Check the firewall, any proxy, and the limits on its outgoing connections to other nodes. Stop no other node of its group meanwhile."}, node)
	}
	if status != nil && status.Slow {
		f.add(finding{Warning, NeedsAttention, fmt.Sprintf("clients have lately waited over %v for answers", wire.LongWait),
			`SLOWLOG GET and CLIENT LIST on the node name the Redis clients. Look for long pipelines and slow readers, for a hot key in "cascade top", and at the node's processors and disk.`}, node)
	}
	if status != nil && status.Store.Conflicts > 0 {
		f.add(finding{Warning, NeedsAttention, "held another history of a shard, and has kept its writes",
			`They are in the folder "overwritten" of its data folder. Write again those that you need, and then delete the files.`}, node)
	}
	if status != nil && status.Store.Unerased > 0 {
		f.add(finding{Warning, NeedsAttention, "has kept replaced writes for longer than --erase-within",
			`They are in the folder "overwritten" of its data folder, and may include data that has since been deleted. Delete the files.`}, node)
	}
	if status != nil && len(status.Store.Unkept) > 0 {
		f.add(finding{Warning, NeedsAttention, "holds another history of " + Named("shard", status.Store.Unkept) + ", and cannot save it",
			"The copy stays as it is until then. Free or add space; the node's log has the error."}, node)
	}
	if status != nil && status.Counts.Bugs > 0 {
		f.add(finding{Warning, NeedsAttention, "has refused a request that met a bug in Cascade",
			"The request had no effect. Report the bug with the stack in the node's log. A restart clears this warning."}, node)
	}
	if status != nil && status.Counts.Alarms > 0 {
		f.add(finding{Warning, DamagedCopy, "raised an alarm since it started", "Read the node's log, and check its disk."}, node)
	}
}

// examineControl finds what keeps a node from using the control store, or some of its members.
func (s *Survey) examineControl(f *findings, node shard.NodeID) {
	status := s.Status[node]
	switch {
	case status == nil:
		return
	case wire.SameCause(status.Store.Trouble, wire.Unvouched) && !s.Layout.TrustsDisks():
		f.add(finding{Warning, ControlStoreUnusable, "no sync set can change: " + status.Store.Trouble, noRestoresAdvice}, node)
	case status.Store.Trouble != "":
		f.add(finding{Warning, ControlStoreUnusable, "no sync set can change: " + status.Store.Trouble, rebuildAdvice}, node)
	case status.Store.Refusal == wire.MajorityLost:
		f.add(finding{Warning, ControlStoreUnusable, "no sync set can change: " + wire.MajorityLost,
			`Start every control member with an empty folder, then run "cascade recover --control ADDRS". Healthy shards carry on meanwhile.`}, node)
		return // The members that it cannot reach are running.
	case status.Rebuilding():
		f.add(finding{Warning, ControlStoreUnusable, "some sync sets cannot change: the rebuild of the control store is not finished", rebuildAdvice}, node)
	case status.Store.Cut:
		f.add(finding{Warning, ControlStoreUnusable, "cannot reach a majority of the control store", "Start its members, or check --control and the links between them. " +
			"If they run, their logs say whether most have lost their data. No failover can happen without it."}, node)
	case status.Store.Refusal != "":
		f.add(finding{Warning, ControlStoreUnusable, "the control store refuses to change sync sets: " + status.Store.Refusal, "Read its members' and its planner's logs. No failover can happen until this is put right."}, node)
	}
	for _, addr := range status.Store.Unreached {
		f.add(finding{Warning, ControlMemberDown, "cannot reach the control member at " + addr,
			`Start it or replace it; see "cascade control members". If it runs, check its disk and its links to the other members. If it was removed, take it out of --control.`}, node)
	}
}

// examineSyncSet is told whether the cluster has several regions.
func (s *Survey) examineSyncSet(f *findings, id shard.ID, spread bool) {
	config := s.Config(id)
	members := shard.Nodes(config.Members)
	switch {
	case config.Epoch == 0:
		f.add(finding{Outage, ShardsUnwritable, "no node that answered knows the sync set", "Start the shard's nodes and the control store."}, "", id)
	case !s.Writable(id):
		f.add(finding{Outage, ShardsUnwritable, "no writes are taken", "A failover takes seconds. If this lasts, start the members and the control store; " +
			`if no member's disk is left, see "cascade recover --help".`}, config.Primary().Node, id)
	case s.Refusing(id) == wire.Restoring:
		f.add(finding{Outage, ShardsUnwritable, wire.Restoring, `Wait for "cascade restore". If it was interrupted, run it again with --resume.`}, "", id)
	case s.Refusing(id) != "":
		f.add(finding{Outage, ShardsUnwritable, s.Refusing(id), "Reads go on, and writes resume by themselves once that disk is put right."}, "", id)
	}
	if s.Copy(config.Primary().Node, id) != nil && len(config.Members) < min(shard.FullSet, len(s.Layout.Holders(id))) {
		f.add(finding{Warning, SyncSetShort, fmt.Sprintf("the sync set has %d of %d members", len(config.Members), shard.FullSet),
			"The primary recruits a healthy follower on another host. If this lasts, restart or add a node."}, "", id)
	}
	if s.Layout.Hosts(members) < len(members) {
		f.add(finding{Warning, SyncSetShort, "two members of the sync set are on one host",
			"The primary replaces one of them. If this lasts, check the nodes' --host and the control store."}, "", id)
	}
	if len(members) > 0 && s.Layout.InOneRegion(members) && !s.Layout.LocalSync && spread {
		f.add(finding{Warning, NeedsAttention, fmt.Sprintf("the sync set is all in region %s, so losing it could lose writes", s.Layout.RegionOf(members[0])),
			"Restore the nodes or links of another region, or add nodes there."}, "", id)
	}
	if s.Layout.Frail(id) {
		f.add(finding{Warning, NeedsAttention, "writes need two regions, and one of the two has a single host, whose failure would stop them",
			`Add a host in that region or in a third, or see "cascade one-region --help".`}, "", id)
	}
}

func (s *Survey) examineCopy(f *findings, node shard.NodeID, id shard.ID, severity Severity) {
	switch c := s.Copy(node, id); {
	case s.Status[node] == nil:
	case s.Layout.Newcomers[node] && !c.TooSlow(): // Progress shows a newcomer that needs only time.
	case c == nil:
		f.add(finding{Warning, NeedsAttention, "a planned copy has not started", "The node takes it up when it hears the new placement from the control store."}, node, id)
	case c.Problem != "":
		alert := CopiesStale
		if c.Serving {
			alert = NeedsAttention
		}
		f.add(finding{severity, alert, c.Problem, s.adviceOn(c.Problem)}, node, id)
	case !c.Serving:
		f.add(finding{Warning, CopiesStale, "a copy has no fresh proof, and refuses reads",
			`"cascade locate KEY" shows the tree. Clients read from another copy meanwhile, if any serves.`}, node, id)
	}
}

func (s *Survey) examineCopies(f *findings, id shard.ID) {
	severity, serving := Warning, false
	if !s.Writable(id) {
		severity = Outage
	}
	for _, node := range s.Layout.Holders(id) {
		c := s.Copy(node, id)
		serving = serving || c != nil && (c.Serving || strings.HasSuffix(c.Problem, wire.StandsStill))
		s.examineCopy(f, node, id, severity)
	}
	for _, node := range s.Layout.Guests(id) {
		if s.Copy(node, id).TooSlow() {
			s.examineCopy(f, node, id, severity)
		}
	}
	if !serving {
		f.add(finding{Outage, ShardsUnwritable, "no copy serves reads", "Reads resume as soon as the shard takes writes."}, "", id)
	}
}
