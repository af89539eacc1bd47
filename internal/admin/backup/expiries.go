package backup

import (
	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// expiries has those of the collections that an import has read, by a hash of their keys. The cluster
// forgets an expiry with its key, so a line that continues an expired one would make it anew, for good.
type expiries map[xxh3.Uint128]expiry

type expiry struct {
	at shard.WallTime
	of shard.Type
}

// carry returns a line with the expiry that the lines before it have given its collection.
func (e expiries) carry(it item, now shard.WallTime) item {
	if len(e) == 0 && !it.Type.IsCollection() {
		return it
	}
	key := xxh3.Hash128(it.Key)
	switch earlier, known := e[key]; {
	case !known || !it.continues || it.Type != earlier.of:
	case it.ExpiresAt == 0:
		it.ExpiresAt = earlier.at
	case earlier.at <= now && it.ExpiresAt != earlier.at: // A new expiry brings no member back.
		it.continues = false
	}
	if delete(e, key); it.Type.IsCollection() && it.Due(now+millis(expiryHorizon)) {
		e[key] = expiry{it.ExpiresAt, it.Type}
	}
	return it
}
