package faults

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
)

// switchTime is for the steps of one move that copy nothing.
const switchTime = 5 * time.Second

// chore is what a change of the layout must do one after another, as known before it begins.
type chore struct {
	bytes int64
	moves int
}

// nothingToCopy is a change that only passes seats on.
var nothingToCopy chore

// limit is healLimit for all that can be copied in that time. More is held to the
// rate, with a tenth on top for what is written meanwhile.
func (c chore) limit(bytesPerSecond int64) time.Duration {
	copying := time.Duration(float64(c.bytes) / float64(bytesPerSecond) * float64(time.Second))
	if copying <= healLimit {
		return healLimit
	}
	return (copying + copying/10 + time.Duration(c.moves)*switchTime).Round(time.Second)
}

// toJoin has a node copy all the shards of a group.
func (s shardSizes) toJoin(l *placement.Layout) (most chore) {
	for _, group := range s.byGroup(l) {
		most.bytes = max(most.bytes, group.total())
	}
	return most
}

// toSplit moves half of the shards, which may be the larger ones.
func (s shardSizes) toSplit() chore {
	moved := shardSizes(slices.Sorted(slices.Values(s))[len(s)/2:])
	return chore{moved.total(), len(moved)}
}

// toMerge moves every shard to the first of the largest groups. The other nodes then copy them all.
func (s shardSizes) toMerge(l *placement.Layout) chore {
	var largest placement.GroupID
	for id, g := range l.EachGroup {
		if len(g.Nodes) > len(l.Groups[largest].Nodes) {
			largest = id
		}
	}
	stays := s.byGroup(l)[largest]
	return chore{2*s.total() - stays.total(), len(s) - len(stays)}
}

func (s shardSizes) byGroup(l *placement.Layout) map[placement.GroupID]shardSizes {
	groups := map[placement.GroupID]shardSizes{}
	for id, home := range l.Homes {
		groups[home.Group] = append(groups[home.Group], s[id])
	}
	return groups
}

func (s shardSizes) total() (bytes int64) {
	for _, size := range s {
		bytes += size
	}
	return bytes
}
