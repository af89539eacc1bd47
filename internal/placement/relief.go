package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// relieve notes the disks that ordinary writes have filled, and moves one shard at a
// time away from them: the largest for which another group has room. If only a group on three
// hosts has, the shard goes there and still needs three disks. The full one would soon be no fourth.
func (s *space) relieve(groups, targets []*burden, weights []float64) {
	for _, from := range groups {
		short, crowded := s.shortages(from.home.Group)
		for _, node := range short {
			s.Full[node] = true
		}
		if !crowded || from.moves > 0 {
			continue
		}
		slices.SortStableFunc(targets, lighter)
		i, to := s.findRoom(from, from.takers(targets))
		if to == nil && from.wide {
			i, to = s.findRoom(from, (&burden{afar: from.afar}).takers(targets))
		}
		if to != nil {
			s.startMove(from, to, i, weights)
		}
	}
}

// shortages returns a group's nodes that have under half of their spare room
// left. No copy is given without all of it, so nothing moves back and forth. It reports
// whether the data is most of what fills one of those disks. If it is not, no move would
// help for long.
func (s *space) shortages(group GroupID) (short []shard.NodeID, crowded bool) {
	s.measure()
	for _, node := range s.Groups[group].Nodes {
		disk := s.facts.Disk(node)
		if held := s.used[s.volumeOf(node)].held; disk.Bytes != 0 && disk.Free < spare(held)/2 && !s.outgoing(node) {
			short = append(short, node)
			crowded = crowded || 2*held > disk.Bytes-disk.Free
		}
	}
	return short, crowded
}

// packed reports that a group has no room for any more data. That begins well before
// it is relieved, so a move away from it does not end whenever a compaction frees a little.
func (s *space) packed(group GroupID) bool { return !s.hasRoom(group, 0) }

// hasRoom reports that a group could take this many bytes, and more.
func (s *space) hasRoom(group GroupID, bytes int64) bool {
	return len(s.tooFull(bytes+1, s.Groups[group].Nodes...)) == 0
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
