package replica

import "github.com/cascade-kv/cascade/internal/shard"

// FirstEntry is what a log shows of the config of one epoch (S20).
type FirstEntry struct {
	Digest    shard.ConfigDigest // Zero if the log does not have that entry.
	Committed bool
}

// FindFirstEntry searches a log for the first entry of an epoch. It may wait for the disk, so a server calls it outside its steps.
func FindFirstEntry(log Log, id shard.ID, epoch shard.Epoch) FirstEntry {
	extent := log.Extent(id)
	if extent.Base.Epoch >= epoch || extent.Last.Epoch < epoch {
		return FirstEntry{}
	}
	var first shard.Entry
	for from, to := extent.Base.Position+1, extent.Last.Position; from <= to; {
		middle := from + (to-from)/2
		entries, err := log.Read(id, middle, middle, 1)
		switch {
		case err != nil || len(entries) == 0: // The log has been trimmed or cut meanwhile.
			return FirstEntry{}
		case entries[0].Epoch < epoch:
			from = middle + 1
		default:
			first, to = entries[0], middle-1
		}
	}
	if first.Epoch != epoch {
		return FirstEntry{}
	}
	return FirstEntry{Digest: first.ConfigDigest(), Committed: first.Position <= extent.Committed}
}
