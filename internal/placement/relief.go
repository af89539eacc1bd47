package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// relieve notes the disks that ordinary writes have filled, and moves one shard at a
// time away from them: the largest for which another group has room.
func (s *space) relieve(groups, targets []*burden, weights []float64) {
	for _, from := range groups {
		if crowded := s.noteShortages(from.home.Group); !crowded || from.moves > 0 {
			continue
		}
		slices.SortStableFunc(targets, lighter)
		if i, to := s.findRoom(from, from.takers(targets)); to != nil {
			s.startMove(from, to, i, weights)
		}
	}
}

// noteShortages adds to Full a group's nodes that have under half of their spare room
// left. No copy is given without all of it, so nothing moves back and forth. It reports
// whether the data is most of what fills one of those disks. If it is not, no move would
// help for long.
func (s *space) noteShortages(group GroupID) (crowded bool) {
	s.measure()
	for _, node := range s.Groups[group].Nodes {
		disk := s.facts.Disk(node)
		if held := s.used[s.volumeOf(node)].held; disk.Bytes != 0 && disk.Free < spare(held)/2 && !s.outgoing(node) {
			s.Full[node] = true
			crowded = crowded || 2*held > disk.Bytes-disk.Free
		}
	}
	return crowded
}

// findRoom reserves space for one of a group's movables, and returns its index and where it goes.
func (s *space) findRoom(from *burden, targets []*burden) (int, *burden) {
	slices.SortStableFunc(from.movables, func(a, b shard.ID) int { return cmp.Compare(s.facts.Size(b), s.facts.Size(a)) })
	for i, id := range from.movables {
		size := s.facts.Size(id)
		if size == 0 || s.facts.SyncSet(id) == nil {
			continue
		}
		for _, to := range targets {
			if nodes := s.Groups[to.home.Group].Nodes; to != from && to.moves < s.Policy.Moves && len(s.tooFull(size, nodes...)) == 0 {
				s.reserve(size, nodes...)
				return i, to
			}
		}
	}
	return -1, nil
}
