package meter

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	keySlots     = 512
	maxKeyBytes  = 96 // Of a key's start that are kept.
	reportedKeys = 8
	minSamples   = 2
)

// hotKeys finds the most used keys in fixed memory. A key may have either of two slots. If others
// hold both, they vote on the weaker one: each sighting of another key costs the holder one, and at
// none it loses the slot. A key's counts cover only the time that it held its slot.
type hotKeys struct {
	mu    sync.Mutex
	slots []keySlot // Nil until a key is seen.
}

type keySlot struct {
	wire.HotKey
	hash  uint64
	votes int
}

func (h *hotKeys) add(seen wire.HotKey) {
	hash := xxh3.Hash(seen.Key)
	if !h.mu.TryLock() {
		return // No request waits for the sake of a statistic.
	}
	defer h.mu.Unlock()
	if h.slots == nil {
		h.slots = make([]keySlot, keySlots)
	}
	slot, other := &h.slots[hash%keySlots], &h.slots[hash>>32%keySlots]
	if slot.hash != hash && (other.hash == hash || other.votes < slot.votes) {
		slot = other
	}
	if slot.hash != hash {
		if slot.votes--; slot.votes > 0 {
			return
		}
		slot.Key = append(slot.Key[:0], seen.Key[:min(len(seen.Key), maxKeyBytes)]...)
		*slot = keySlot{HotKey: wire.HotKey{Shard: seen.Shard, Key: slot.Key}, hash: hash}
		if len(seen.Key) > maxKeyBytes {
			slot.Whole = hash
		}
	}
	slot.votes++
	slot.Samples++
	slot.Reads += seen.Reads
	slot.Writes += seen.Writes
}

// take returns the hottest keys, hottest first, and forgets them all.
func (h *hotKeys) take() (hottest []wire.HotKey) {
	h.mu.Lock()
	slots := h.slots
	h.slots = nil
	h.mu.Unlock()
	for _, slot := range slots {
		if slot.Samples >= minSamples {
			hottest = append(hottest, slot.HotKey)
		}
	}
	slices.SortFunc(hottest, func(a, b wire.HotKey) int { return cmp.Compare(b.Reads+b.Writes, a.Reads+a.Writes) })
	return hottest[:min(len(hottest), reportedKeys)]
}
