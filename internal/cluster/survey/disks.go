package survey

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// examineDisk finds a disk that takes no more, or has held writes up.
func (s *Survey) examineDisk(f *findings, node shard.NodeID) {
	switch status := s.Status[node]; {
	case status == nil:
	case status.Disk.Space != wire.Ample:
		f.add(finding{Warning, DiskFull, "the disk is full", "Free or add space, delete keys, or add nodes. The node then goes on by itself."}, node)
	case status.Disk.Stalled > 0:
		f.add(finding{Warning, DiskStalled, "the disk is so far behind that it takes no more", "Check the disk, and what else uses it. The node's log has more."}, node)
	case status.Disk.Overdue > 0:
		f.add(finding{Warning, DiskStalled, "the disk has not finished a sync for seconds, so it can confirm no write", "Check the disk, and what else uses it. Stop no other node of its group meanwhile."}, node)
	case status.Disk.Unread > 0:
		f.add(finding{Warning, DiskStalled, "the disk has not finished a read for seconds", "Check the disk, and what else uses it. If it does not recover, kill the node."}, node)
	case status.Disk.SlowSync > 0 && slices.ContainsFunc(status.Copies, isMembers):
		f.add(finding{Warning, NeedsAttention, "a sync of the log has lately taken over a second, and writes have waited for it", "Check what else uses the disk. The node's log has each slow sync."}, node)
	}
}

func isMembers(c wire.CopyStatus) bool { return c.Role == wire.Primary || c.Role == wire.Secondary }

// Refusing says why a shard's primary turns writes away, or returns "".
func (s *Survey) Refusing(id shard.ID) string {
	if c := s.Copy(s.Config(id).Primary().Node, id); c != nil {
		return c.Refusing
	}
	return ""
}

// TakesWrites reports that a shard is writable, and that no disk or restore makes it turn writes away.
func (s *Survey) TakesWrites(id shard.ID) bool { return s.Writable(id) && s.Refusing(id) == "" }
