package folder

import (
	"encoding/json"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

const (
	oldBootsName = "boots.old"
	// maxOldBoots is twelve days of starts, at one a second. Past it, the oldest are the ones to
	// keep, since configs list the boots from before such a loop.
	maxOldBoots      = 1 << 20
	maxOldBootsBytes = 32 * maxOldBoots
)

// oldBoots keeps the boots that the ring has no room for. A config may list any of them,
// however many starts have failed since.
type oldBoots struct {
	// Anchor is the last of them. They count only while the ring has it, so they are erased with the ring.
	Anchor shard.BootID   `json:"anchor"`
	Boots  []shard.BootID `json:"boots"` // Sorted.
}

// readOldBoots returns those that go with a ring.
func (f *Folder) readOldBoots(ring []bootRecord) (old oldBoots, err error) {
	text, err := f.readOptional(oldBootsName, maxOldBootsBytes)
	if json.Unmarshal(text, &old) != nil || !slices.ContainsFunc(ring, func(b bootRecord) bool { return b.Boot == old.Anchor }) {
		return oldBoots{}, err
	}
	return old, nil
}

// spillBoots comes before a full ring drops its oldest boot. It saves the whole ring, so it has
// work to do only once for each turn. A full disk does not keep the node from starting.
func (f *Folder) spillBoots() error {
	if len(f.boots) < maxBoots || f.old.Anchor != 0 && f.old.Anchor != f.boots[0].Boot {
		return nil
	}
	old := oldBoots{Anchor: f.boots[len(f.boots)-1].Boot, Boots: slices.Clone(f.old.Boots)}
	for _, b := range f.boots[:min(maxBoots, max(0, maxOldBoots-len(old.Boots)))] {
		old.Boots = append(old.Boots, b.Boot)
	}
	slices.Sort(old.Boots)
	old.Boots = slices.Compact(old.Boots)
	text, err := json.Marshal(old)
	if err == nil {
		err = f.save(oldBootsName, text, new([]byte))
	}
	if err != nil && !volume.NoRoom(err) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.old = old
	return nil
}
