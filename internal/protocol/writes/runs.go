package writes

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A slot holds one more than its run's index, below some bits of the key's hash.
	// So a search for a new id seldom touches a run.
	slotIndexBits = 19
	slotIndexMask = 1<<slotIndexBits - 1
	slotBytes     = 4
	fewestSlots   = 8
	// maxRuns also bounds the step in which a table grows to a few milliseconds.
	maxRuns = 3 << slotIndexBits / 4
	// runBytes is about what a run takes, with its share of the slots.
	runBytes = int(unsafe.Sizeof(run{})) + 2*slotBytes
)

// runTable finds runs by their keys, by linear probing. A Go map keeps its spare room
// as whole entries, and takes nearly twice the memory.
type runTable struct {
	slots []uint32 // At most three quarters are in use.
	runs  []run
}

type keyHash uint64

// hashSeed keeps clients from choosing ids that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

func hashOf(key shard.RequestID) keyHash { return keyHash(maphash.Comparable(hashSeed, key)) }

func (h keyHash) tag() uint32 { return uint32(h) &^ slotIndexMask }

// home returns the slot at which a search begins. It uses other bits than the tag.
func (h keyHash) home(slots int) int { return int(uint64(h) >> 32 * uint64(slots) >> 32) }

// slot returns the slot of a key, or the empty one where it belongs.
func (t *runTable) slot(key shard.RequestID, hash keyHash) *uint32 {
	for i := hash.home(len(t.slots)); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		s := &t.slots[i]
		if *s == 0 || *s&^slotIndexMask == hash.tag() && t.runs[*s&slotIndexMask-1].key == key {
			return s
		}
	}
}

// get needs a table that has had a put.
func (t *runTable) get(key shard.RequestID, hash keyHash) (run, bool) {
	if s := *t.slot(key, hash); s != 0 {
		return t.runs[s&slotIndexMask-1], true
	}
	return run{}, false
}

// put returns the run of a key, and whether there was one. The table must not be full.
func (t *runTable) put(key shard.RequestID) (*run, bool) {
	if 4*len(t.runs) >= 3*len(t.slots) {
		t.resize(max(fewestSlots, 2*len(t.slots)))
	}
	hash := hashOf(key)
	s := t.slot(key, hash)
	found := *s != 0
	if !found {
		t.runs = append(t.runs, run{key: key})
		*s = hash.tag() | uint32(len(t.runs))
	}
	return &t.runs[*s&slotIndexMask-1], found
}

func (t *runTable) resize(slots int) {
	t.slots = make([]uint32, slots)
	for i := range t.runs {
		hash := hashOf(t.runs[i].key)
		*t.slot(t.runs[i].key, hash) = hash.tag() | uint32(i+1)
	}
}

func (t *runTable) full() bool { return len(t.runs) >= maxRuns }

// trim gives up the room for more runs.
func (t *runTable) trim() {
	t.runs = slices.Clone(t.runs)
	t.resize(len(t.runs)*4/3 + 1)
}

func (t *runTable) bytes() int { return len(t.slots)*slotBytes + cap(t.runs)*int(unsafe.Sizeof(run{})) }
