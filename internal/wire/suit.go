package wire

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

var errOldFeed = Refuse(Invalid, "the next changes have a member that is too long for this release to read; upgrade this program and its gateway, and go on from the same position")

// Suit makes an answer fit a caller that supports some level. One below shard.Level6 would take a page with a
// long member for a malformed frame, and ask for it for ever. It must not miss that change, so it is refused.
func (r *Response) Suit(caller shard.Level) *Response {
	if caller < shard.Level6 && slices.ContainsFunc(r.Entries, hasLongMember) {
		r.Refusal = *errOldFeed
	}
	return r
}

func hasLongMember(entry shard.Entry) bool {
	for effect := range entry.Effects() {
		if effect.Kind.OfElements() && !shard.ElementKey(effect.Key).Suits(shard.Level5) {
			return true
		}
	}
	return false
}
