package wal

import (
	"bytes"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// resume lets the scan begin at the last summary whose entries the state holds. So it still checks
// every entry that only the log has (S9). The others are checked if they are ever read.
func (r *recovery) resume(held func(shard.ID) shard.Position) {
	chain := r.readSummaries()
	needsLog := func(x shardSummary) bool { return x.last > max(x.base.Position, held(x.id)) }
	for len(chain) > 0 && slices.ContainsFunc(chain[len(chain)-1].shards, needsLog) {
		chain = chain[:len(chain)-1]
	}
	if len(chain) == 0 {
		return
	}
	last := chain[len(chain)-1]
	if anchor, err := r.store.checksumOf(last.lastSector()); err != nil || anchor != last.anchor {
		return // The stream has gone back, and on in another way.
	}
	r.from = last.to
	for _, s := range chain {
		r.summaries = append(r.summaries, s.to)
	}
	r.restore(chain)
	if r.stoppedInOrder() { // Otherwise the blank end is read too.
		r.until = r.head.synced
	}
}

// stoppedInOrder reports whether the stream ends where the head says. The head and
// its copy may have been put back together, so the next sector must agree.
func (r *recovery) stoppedInOrder() bool {
	closed, _ := durable.ReadFile(r.store.fs, r.store.path(closedName), sectorBytes)
	g, found := r.store.find(r.head.synced)
	if !found || !bytes.Equal(closed, r.head.encode(nil)) {
		return false
	}
	next := make(sector, sectorBytes)
	_, err := readAt(g.file, next, g.offset(r.head.synced))
	return err == nil && next.blank()
}

// readSummaries returns those that cover the stream from its start without a gap, as far as it is known to be synced.
func (r *recovery) readSummaries() (chain []*summary) {
	covered := r.head.first.address()
	for _, name := range r.summaryFiles {
		data, _ := durable.ReadFile(r.store.fs, r.store.path(name), math.MaxInt32) // A part fails its checksum.
		s := decodeSummary(data)
		if s == nil || name != summaryName(s.to) || s.salt != r.head.salt || s.to <= covered || s.to > r.head.synced.address() {
			continue
		}
		if s.from == covered || s.from < covered && len(chain) == 0 {
			chain, covered = append(chain, s), s.to
		}
	}
	return chain
}

// restore makes the histories what a replay up to the last summary would have made them.
func (r *recovery) restore(chain []*summary) {
	last := chain[len(chain)-1]
	for _, x := range last.shards {
		r.histories[x.id] = &history{base: x.base, highest: x.last, lastMoved: x.lastMoved, committed: x.committed, committedAt: last.to}
	}
	for _, s := range chain {
		for _, x := range s.shards {
			h := r.histories[x.id]
			for _, at := range x.slots {
				if h != nil && at.position <= h.highest && !at.place.before(r.head.first.address()) {
					h.unsorted = h.unsorted || len(h.slots) > 0 && at.position <= h.slots[len(h.slots)-1].position
					h.slots = append(h.slots, at)
				}
			}
		}
	}
}

// unusedSummaries returns the files that the log will not go on from.
func (r *recovery) unusedSummaries() []string {
	return slices.DeleteFunc(slices.Clone(r.summaryFiles), func(name string) bool {
		return slices.ContainsFunc(r.summaries, func(to address) bool { return summaryName(to) == name })
	})
}
