package wire

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

var errOldFeed = Refuse(Invalid, "the next changes set a lifetime in a form that this program is too old to read; upgrade it, and go on from the same position")

// Suit makes an answer fit a caller that supports some level. One below shard.Level5 would take a page with a
// shard.SetExpiry for a malformed frame. The value that it expects there may be gone, so it is refused.
func (r *Response) Suit(caller shard.Level) *Response {
	if caller < shard.Level5 && slices.ContainsFunc(r.Entries, setsExpiry) {
		r.Refusal = *errOldFeed
	}
	return r
}

func setsExpiry(entry shard.Entry) bool {
	for effect := range entry.Effects() {
		if effect.Kind == shard.SetExpiry {
			return true
		}
	}
	return false
}
