package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

const standingName = "standing"

// Standing is what a node must remember for a rebuild of the control store.
type Standing struct {
	// Floor is that of the newest rebuild that the node has heard of.
	Floor shard.Epoch `json:"floor"`
	// Swaps is how many swaps the store was seen to have counted since then.
	Swaps int64 `json:"swaps"`
	// CaughtUp is a boot in which every copy held a proof, or the node's very first. While that boot is
	// Verified, the folder has lost nothing that a shard might depend on.
	CaughtUp shard.BootID `json:"caught_up,string"`
	// First is the node's very first boot, if that is known, until a layout takes a shard from it.
	First shard.BootID `json:"first,string,omitempty"`
	// Left says that the node has run from another folder, or that this one has lost its intents, and has not caught up since.
	// It may then lack what the node has witnessed, even since a boot that is Verified.
	Left bool `json:"left,omitempty"`
	// Freed has every shard that the node may have freed since FreedSince, which was its First.
	Freed      shard.IDSet  `json:"freed,omitempty"`
	FreedSince shard.BootID `json:"freed_since,string,omitempty"`
}

// Freeing returns the standing to save before some copies are freed.
func (s Standing) Freeing(ids ...shard.ID) Standing {
	if since := cmp.Or(s.First, s.FreedSince); since != 0 {
		s.Freed, s.FreedSince = s.Freed.With(ids...), since
	}
	s.First = 0
	return s
}

// OnlyFreed returns Freed if the folder has never had to catch up, and otherwise nothing.
func (s Standing) OnlyFreed() shard.IDSet {
	if s.CaughtUp != s.FreedSince {
		return ""
	}
	return s.Freed
}

// Standing returns what was last saved, or zeros if that is missing or damaged.
func (f *Folder) Standing() (s Standing) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if json.Unmarshal(f.standing, &s) != nil {
		return Standing{}
	}
	return s
}

// SaveStanding replaces the standing durably.
func (f *Folder) SaveStanding(s Standing) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return f.save(standingName, text, &f.standing)
}

// NeverPlaced reports that the folder has none of the files that come with a shard. One that is damaged or cannot be read counts.
func (f *Folder) NeverPlaced() bool {
	return !slices.ContainsFunc([]string{layoutName, seatsName, intentsName}, func(name string) bool {
		_, err := f.fs.Stat(f.path(name))
		return !errors.Is(err, os.ErrNotExist)
	})
}

// Disown empties the folder and frees it from its cluster. The caller must know
// that it never held a shard. The log and the state must be closed.
func (f *Folder) Disown() error {
	for _, name := range append([]string{bootsName, oldBootsName, linkName, logName, stateName, standingName, seatsName, stopsName}, labelNames[:]...) {
		if err := f.fs.RemoveAll(f.path(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return f.explain(err)
		}
	}
	return f.explain(durable.SyncDir(f.fs, f.dir))
}
