package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file says whom a shard must hear after a loss of power (S10). See journal/what-a-recovery-waits-for.md.

// Restores is an operator's word on whether a disk or a machine's memory is ever put back in place from a snapshot.
type Restores string

// The words. Without one, a cluster acts as with RestoresPossible.
const (
	RestoresPossible Restores = "possible" // It overrides the flag of a control member.
	NoRestores       Restores = "never"
)

// TrustsDisks reports that an operator has ruled restores out.
func (l *Layout) TrustsDisks() bool { return l.Policy.SnapshotRestores == NoRestores }

// SetRestores stores an operator's word, within Edit.
func (l *Layout) SetRestores(word Restores) error {
	if l.Level < shard.Level5 {
		return fmt.Errorf("this setting needs feature level %d, and the cluster is at %d; see \"cascade level\"", shard.Level5, l.Level)
	}
	l.Policy.SnapshotRestores = word
	return nil
}

// Witnesses returns the nodes to store with a shard's next config: its holders, but for the excused ones.
func (l *Layout) Witnesses(id shard.ID) []shard.NodeID {
	holders := l.Holders(id)
	excused := func(node shard.NodeID) bool { return l.Excused[node] }
	if len(l.Excused) == 0 || !slices.ContainsFunc(holders, excused) {
		return holders
	}
	if rest := slices.DeleteFunc(slices.Clone(holders), excused); len(rest) >= shard.FullSet {
		return rest
	}
	return holders
}

// GivenUp reports that an operator has said that nobody need wait for a node.
func (l *Layout) GivenUp(node shard.NodeID) bool {
	return l.States[node] == Removing || l.States[node] == Removed
}

// reviewExcused keeps Orders.Excused up to date. It changes a group's nodes only while all its shards take writes,
// since only then can their primaries store the new witnesses.
func (l *Layout) reviewExcused(facts Facts) {
	maps.DeleteFunc(l.Excused, func(node shard.NodeID, _ bool) bool { return l.GroupOf(node) == NoGroup })
	patience := min(ExcuseAfter, l.Policy.ReplaceAfter)
	for i, group := range l.EachGroup {
		for _, node := range group.Nodes {
			switch excused := l.Excused[node]; {
			case excused && facts.Answered(node) && l.takesWrites(facts, i):
				delete(l.Excused, node)
			case !excused && facts.Silence(node) > patience && l.servesWithout(facts, i, node):
				l.Excused[node] = true
			}
		}
	}
}

func (l *Layout) takesWrites(facts Facts, group GroupID) bool {
	return !slices.ContainsFunc(l.shardsIn(group), func(id shard.ID) bool { return facts.SyncSet(id) == nil })
}

// servesWithout reports that each of a group's shards takes writes on a full sync set of other nodes.
func (l *Layout) servesWithout(facts Facts, group GroupID, node shard.NodeID) bool {
	return !slices.ContainsFunc(l.shardsIn(group), func(id shard.ID) bool {
		members := facts.SyncSet(id)
		return len(members) < shard.FullSet || slices.Contains(members, node)
	})
}
