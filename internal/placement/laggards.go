package placement

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// slowCopying is how many times longer than the rate says a node may take over its copies.
const slowCopying = 4

// drainLaggards drains a node that answers, and holds back a move that most of its group is ready
// for, once no copy there has begun to serve for far longer than copying takes.
func (l *Layout) drainLaggards(facts Facts) {
	coming := map[GroupID][]shard.ID{}
	for id, home := range l.Homes {
		if home.Move.Stage == Copying {
			coming[home.Move.Other] = append(coming[home.Move.Other], shard.ID(id))
		}
	}
	for group := range l.EachGroup {
		if len(coming[group]) == 0 || !l.stalled(facts, group, coming[group]) {
			continue
		}
		staying := l.staying(group)
		laggards := slices.DeleteFunc(slices.Clone(staying), func(n Node) bool {
			return !facts.Answered(n.ID) || !slices.ContainsFunc(coming[group], func(id shard.ID) bool {
				return !facts.Serves(n.ID, id) && servedByMost(facts, staying, id)
			})
		})
		// One that the cluster cannot do without stays, and goes on holding the move back.
		wide := l.wideGroups()[group]
		spare := func(n Node) bool {
			trial := l.clone()
			return trial.Retire(Drained, n.ID) == nil && (!wide || trial.offersFourHosts(group))
		}
		if i := slices.IndexFunc(laggards, spare); i >= 0 {
			_ = l.Retire(Drained, laggards[i].ID)
		}
	}
}

// stalled reports that a group has had its time to copy these shards, since it last gained any copy.
func (l *Layout) stalled(facts Facts, group GroupID, ids []shard.ID) bool {
	patience := max(l.Policy.ReplaceAfter, DefaultReplaceAfter)
	for _, id := range ids {
		patience += time.Duration(slowCopying*facts.Size(id)/l.Policy.Pace()) * time.Second
	}
	return !slices.ContainsFunc(l.Groups[group].Nodes, func(n shard.NodeID) bool { return facts.Answered(n) && facts.SinceGain(n) < patience })
}

func servedByMost(facts Facts, nodes []Node, id shard.ID) bool {
	serving := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !facts.Serves(n.ID, id) })
	return 2*len(serving) > len(nodes)
}
