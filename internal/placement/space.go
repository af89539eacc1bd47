package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// After the copies that the planner gives it, a disk must still have room for a log
// and a half, and for one part in spareShare of its data, which compactions need.
const (
	leastFree  = 384 << 20
	spareShare = 4
)

func spare(held int64) int64 { return leastFree + held/spareShare }

// Disk is the file system under a node's folder. The zero value is one that is not known.
type Disk struct {
	Bytes int64 `json:"bytes"`
	Free  int64 `json:"free_bytes"`
}

// volume stands for one file system. Nodes on one host are taken to share disks of one size.
type volume struct {
	host  string
	bytes int64
}

// usage is the data that a volume will hold, and the part that it has yet to take.
type usage struct{ held, coming int64 }

// space keeps the planner from filling a disk, in a layout that is being edited.
type space struct {
	*Layout
	facts  Facts
	groups []int64 // The bytes that each group keeps. Nil until it is needed.
	used   map[volume]usage
}

func (s *space) volumeOf(id shard.NodeID) volume {
	n, _ := s.Node(id)
	return volume{n.Host, s.facts.Disk(id).Bytes}
}

// measure counts a copy that is being built as if none of it had come.
func (s *space) measure() {
	if s.groups != nil {
		return
	}
	s.groups, s.used = make([]int64, len(s.Groups)), map[volume]usage{}
	moving := make([]int64, len(s.Groups))
	for id, home := range s.Homes {
		size := s.facts.Size(shard.ID(id))
		if s.groups[home.Group] += size; home.Move.Stage != "" {
			s.groups[home.Move.Other] += size
		}
		if home.Move.Stage == Copying {
			moving[home.Move.Other] += size
		}
	}
	for i, g := range s.EachGroup {
		for _, node := range g.Nodes {
			coming := moving[i]
			if s.Newcomers[node] {
				coming = s.lacking(node, i)
			}
			s.add(s.volumeOf(node), usage{s.groups[i], coming})
		}
	}
}

func (s *space) lacking(node shard.NodeID, group GroupID) (bytes int64) {
	for _, id := range s.shardsIn(group) {
		if !s.facts.Serves(node, id) {
			bytes += s.facts.Size(id)
		}
	}
	return bytes
}

func (s *space) add(v volume, more usage) {
	s.used[v] = usage{s.used[v].held + more.held, s.used[v].coming + more.coming}
}

// groupBytes returns what a node must copy to join a group.
func (s *space) groupBytes(group GroupID) int64 {
	s.measure()
	return s.groups[group]
}

// fits reports that a node has room for all of a group's shards.
func (s *space) fits(node shard.NodeID, group GroupID) bool {
	return len(s.tooFull(s.groupBytes(group), node)) == 0
}

// tooFull returns those of the nodes whose disks are too full if each takes this many more bytes.
func (s *space) tooFull(bytes int64, nodes ...shard.NodeID) []shard.NodeID {
	s.measure()
	more := map[volume]int64{}
	for _, node := range nodes {
		more[s.volumeOf(node)] += bytes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node shard.NodeID) bool {
		v := s.volumeOf(node)
		left := s.facts.Disk(node).Free - s.used[v].coming - more[v]
		return bytes == 0 || v.bytes == 0 || left >= spare(s.used[v].held+more[v])
	})
}

// reserve sets aside this many bytes on each of the nodes, and reports whether it
// could. If not, it notes in Full those that are in the way.
func (s *space) reserve(bytes int64, nodes ...shard.NodeID) bool {
	full := s.tooFull(bytes, nodes...)
	for _, node := range full {
		s.Full[node] = true
	}
	if len(full) == 0 {
		for _, node := range nodes {
			s.add(s.volumeOf(node), usage{bytes, bytes})
		}
	}
	return len(full) == 0
}
