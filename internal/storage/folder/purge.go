package folder

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

const (
	purgeName     = "purge"
	maxPurgeBytes = 1 << 10
)

// Purge is one finished pass that took deleted data out of the log and the state.
type Purge struct {
	Began       time.Time    `json:"began"`
	Sealed      replica.Mark `json:"sealed"`                // The next one drops the log up to here.
	ErasedUntil time.Time    `json:"erased_until,omitzero"` // What was deleted before this is in neither, but for Pasts and Shipped.

	// The log is also sealed halfway between two purges, and dropped up to the last such seal.
	HalfwayAt     time.Time    `json:"halfway_at,omitzero"`
	HalfwaySealed replica.Mark `json:"halfway_sealed,omitzero"`
	// Pasts has the date of the oldest entry that a moved copy brought or a purge left, or zero, for each
	// stretch of the log between two seals. The open one comes first.
	Pasts [3]time.Time `json:"pasts,omitzero"`
	// The files that have come whole since Began may hold what was deleted after Shipped, unless that is zero.
	Shipped time.Time `json:"shipped,omitzero"`
}

// LoadPurge returns what was last saved, or nothing if that is missing or damaged.
func (f *Folder) LoadPurge() (Purge, error) { return loadOptional[Purge](f, purgeName, maxPurgeBytes) }

// SavePurge replaces the record durably.
func (f *Folder) SavePurge(p Purge) error { return saveJSON(f, purgeName, p) }
