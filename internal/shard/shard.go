// Package shard is Cascade's vocabulary: positions, epochs, entries, configs
// and the mapping from keys to shards.
package shard

import (
	"crypto/sha256"
	"errors"
	"time"
)

// ID names a shard. Shards are numbered from zero.
type ID uint16

// Position is a place in one shard's log. The first entry is at 1. The high
// bits hold the generation, and the whole stays below 2^53.
type Position uint64

// Generation rises when an operator accepts a loss on a shard, or restores a backup into it.
type Generation uint16

const generationShift = 44

// MaxGeneration is the last generation whose positions stay below 2^53.
const MaxGeneration Generation = 1<<(53-generationShift) - 1

// Generation returns the generation that p belongs to.
func (p Position) Generation() Generation { return Generation(p >> generationShift) }

// KeptVersion returns the version of a row whose write an accepted loss has kept, without knowing that it was committed.
// A lost write may have had the same position, so the row takes the new generation's origin, which no write has.
// A restore's lock keeps its position, since that tells how long it holds.
func KeptVersion(key []byte, written, origin Position) Position {
	if Reserved(key) {
		return written
	}
	return origin
}

// Origin returns the position just before g's first entry.
func (g Generation) Origin() Position { return Position(g) << generationShift }

// Epoch numbers a shard's configs. The first is 1, and zero means "none known".
type Epoch uint64

// LayoutVersion numbers the layouts of a cluster. It rises with each change.
type LayoutVersion uint64

// Hash covers an entry and every entry before it.
type Hash uint64

// Point identifies a whole log prefix. The zero Point is the empty log.
type Point struct {
	Position Position `json:"position"`
	Epoch    Epoch    `json:"epoch"`
	Hash     Hash     `json:"hash,string"`
}

// Outranks reports whether a log that ends at p is higher than one that ends
// at q: by last epoch, then by position (S9).
func (p Point) Outranks(q Point) bool {
	if p.Epoch != q.Epoch {
		return p.Epoch > q.Epoch
	}
	return p.Position > q.Position
}

// Contradicts reports that no log can pass through both points, as far as they alone show.
func (p Point) Contradicts(q Point) bool {
	if p.Position > q.Position {
		p, q = q, p
	}
	return p.Position != 0 && (p.Epoch > q.Epoch || p.Position == q.Position && p != q)
}

// ClusterID is drawn once for a cluster. Folders and connections carry it.
type ClusterID string

// NodeID is a node's name. It lasts across restarts.
type NodeID string

// BootID is drawn at random each time a node starts. It is never zero.
type BootID uint64

// Region names a set of hosts with short links between them.
type Region string

// Zone names the hosts of a region that may fail together, such as a cloud's availability zone. It may be empty.
type Zone string

// Instant is a reading of one node's monotonic clock, in nanoseconds. The clock
// counts through suspend. Readings from different boots cannot be compared.
// Zero means "never", and every real reading is far above it.
type Instant int64

// Add returns the instant d after i.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns the time from j to i.
func (i Instant) Sub(j Instant) time.Duration { return time.Duration(i - j) }

// WallTime is milliseconds since the Unix epoch. Only expiry and archives use it.
type WallTime int64

// LogTime is a shard's own clock, in milliseconds. Each primary carries it on
// from the last entry with its monotonic clock, so it never runs faster than
// real time, whatever wall clocks do.
type LogTime uint64

// RequestID makes a write safe to repeat (W2). The zero value means "none".
type RequestID [16]byte

// NameRequest turns a caller's own name for a write into a RequestID.
func NameRequest(name []byte) RequestID {
	sum := sha256.Sum256(name)
	return RequestID(sum[:16])
}

const (
	// RepeatPeriod is how long after a write its caller may begin a repeat (W2).
	RepeatPeriod = 2 * time.Minute
	// MaxWriteTime is the longest that one call tries to write.
	MaxWriteTime = time.Minute
	// RequestMemory is how long a shard remembers a RequestID. It outlasts the last repeat.
	RequestMemory = LogTime((RepeatPeriod + MaxWriteTime) / time.Millisecond)
)

// MaxAge is the greatest age that any read may have (P4).
const MaxAge = 5 * time.Second

// AwayAfter is how much time a machine's clock must have lost for it to count as resumed from a snapshot (S19).
const AwayAfter = 2 * time.Second

// ErrOnDisk ends a read that may not wait for the device, and would have to.
var ErrOnDisk = errors.New("the rows are not in memory")

// Row is a key's state. Version is the position of its last write, or zero if
// the key is absent.
type Row struct {
	Key       []byte
	Value     []byte
	Version   Position
	ExpiresAt WallTime // Zero means never.
	Type      Type
}

// Exists reports whether the key is present.
func (r Row) Exists() bool { return r.Version != 0 }

// Range selects one page of the keys that start with Prefix.
type Range struct {
	Prefix  []byte // Holds a whole tag.
	From    []byte // Exclusive. Empty starts at the first key, or with Reverse the last.
	Limit   int    // In rows, from 1 to MaxPageRows.
	Reverse bool
}
