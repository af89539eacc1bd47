package migrate

import (
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// slotSet holds the slots that a cluster's node owns. A lone server's is nil.
// A move that was given up leaves keys on a node that does not own their slot, where no client sees them.
type slotSet []bool

// owned returns the slots in the node's own line.
func (m slotMap) owned() slotSet {
	if m.own == "" {
		return nil
	}
	owned := make(slotSet, shard.MaxShards)
	for _, span := range strings.Fields(m.own)[1:] {
		ends := strings.Split(span, "-")
		first, moving := strconv.ParseUint(ends[0], 10, 16) // checkSlots ends the import for a slot that is moving.
		last, _ := strconv.ParseUint(ends[len(ends)-1], 10, 16)
		for slot := first; moving == nil && slot <= last && slot < shard.MaxShards; slot++ {
			owned[slot] = true
		}
	}
	return owned
}

func (s slotSet) has(key []byte) bool { return s == nil || s[shard.Of(key, shard.MaxShards)] }
