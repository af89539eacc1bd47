package state

import (
	"container/heap"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The expiry index is written blind: a row that is overwritten or deleted leaves
// its index row behind. Each is checked against its row before use, and flushes
// sweep the stale ones away.

// maxStalePerCall bounds the stale rows of a table's index that one Expired passes.
const maxStalePerCall = 2048

// expiryKey is a place in a shard's expiry index. The zero value is its start.
type expiryKey struct {
	rank uint64 // The time, shifted so that it sorts without a sign.
	key  string
}

var endOfExpiries = expiryKey{rank: math.MaxUint64}

func expiryRank(t shard.WallTime) uint64 { return uint64(t) ^ 1<<63 }

func (e expiryKey) stored(id shard.ID) []byte {
	return append(binary.BigEndian.AppendUint64(appendSection(nil, id, expirySection), e.rank), e.key...)
}

const expiryKeyBytes = sectionKeyBytes + 8

func parseExpiryKey(stored []byte) expiryKey {
	return expiryKey{binary.BigEndian.Uint64(stored[sectionKeyBytes:]), string(stored[expiryKeyBytes:])}
}

// describes reports whether e is the index row of this row, and so not stale.
func (e expiryKey) describes(row shard.Row) bool {
	return row.ExpiresAt != 0 && expiryRank(row.ExpiresAt) == e.rank
}

// expiring is a table's own index row.
type expiring struct {
	at  shard.WallTime
	row ref
}

// expiryHeap has the earliest expiry first.
type expiryHeap []expiring

func (h expiryHeap) Len() int           { return len(h) }
func (h expiryHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h expiryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *expiryHeap) Push(e any)        { *h = append(*h, e.(expiring)) }

func (h *expiryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// add is heap.Push without the allocation.
func (h *expiryHeap) add(e expiring) {
	*h = append(*h, e)
	heap.Fix(h, len(*h)-1)
}

// keySet is the distinct keys that Expired has found, with their types.
type keySet map[string]shard.Type

func (k *keySet) add(key string, holds shard.Type) {
	if *k == nil {
		*k = keySet{}
	}
	(*k)[key] = holds
}

// expired adds t's due keys to found, other than those that newer decides. It gives up after some stale ones.
func (t *table) expired(now shard.WallTime, limit, stale int, newer *table, found *keySet) {
	if t == nil {
		return
	}
	var live []expiring
	for len(*found) < limit && stale > 0 && len(t.expiries) > 0 && t.expiries[0].at <= now {
		e := heap.Pop(&t.expiries).(expiring)
		key := t.key(e.row)
		if _, hidden := newer.lookup(key, uint64(t.nodes[e.row].hash)); !hidden && t.nodes[e.row].expires == e.at {
			found.add(string(key), wholeType(t.nodes[e.row].holds))
			live = append(live, e)
		} else {
			stale--
		}
	}
	for _, e := range live {
		t.expiries.add(e) // It is due until its delete is applied.
	}
}

// Expired returns the Key and Type of up to limit rows that expire at or before now. It touches only
// memory, so it may return fewer keys than are due. Later calls return the others.
func (s *Store) Expired(id shard.ID, now shard.WallTime, limit int) ([]shard.Row, error) {
	sh := s.shard(id)
	var found keySet
	sh.mu.Lock()
	sh.active.expired(now, limit, maxStalePerCall+sh.lastExpired, nil, &found)
	sh.frozen.expired(now, limit, maxStalePerCall+sh.lastExpired, sh.active, &found)
	wanted := sh.dueOnDisk(now, limit, &found)
	sh.scouting, sh.lastExpired = sh.scouting || wanted > 0, len(found)
	sh.mu.Unlock()
	if wanted > 0 {
		s.scout(sh, now+scoutAhead, wanted)
	}
	var due []shard.Row
	for key, holds := range found {
		due = append(due, shard.Row{Key: []byte(key), Type: holds})
	}
	slices.SortFunc(due, func(a, b shard.Row) int { return slices.Compare(a.Key, b.Key) })
	return due, s.disk.err()
}

// NextExpiry returns a time before which Expired finds nothing, or zero if no row has a lifetime.
func (s *Store) NextExpiry(id shard.ID) shard.WallTime {
	sh := s.shard(id)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	next := sh.expiryFloor.rank
	for _, e := range sh.scouted {
		next = min(next, e.rank)
	}
	for _, t := range [...]*table{sh.active, sh.frozen} {
		if t != nil && len(t.expiries) > 0 {
			next = min(next, expiryRank(t.expiries[0].at))
		}
	}
	if next == endOfExpiries.rank {
		return 0
	}
	return max(1, shard.WallTime(next^1<<63))
}

// expiryChanges returns what a flush writes to the expiry index, and notes in f
// the earliest row that it adds.
func (s *Store) expiryChanges(f *frozenShard) ([]change, error) {
	var added []change
	suspects := 0
	for r := range f.table.nodes[1:] {
		switch n := &f.table.nodes[r+1]; {
		case n.expires != 0:
			e := expiryKey{expiryRank(n.expires), string(f.table.at(n.key))}
			added = append(added, change{key: e.stored(f.sh.id)})
			f.earliest = min(f.earliest, e.rank)
			suspects++
		case n.version == 0:
			suspects++
		}
	}
	swept, err := s.sweep(f, suspects)
	return append(added, swept...), err
}
