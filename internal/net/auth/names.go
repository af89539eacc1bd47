package auth

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A client chooses the ids of its writes and of its listeners, and could choose another's. So the server that knows its
// token moves them to a space of their own, by a hash that the client cannot aim. See journal/names-under-tokens.md.

func under(owner []byte, name uint64) uint64 {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64(owner, name))
	return max(1, binary.LittleEndian.Uint64(sum[:])) // Zero means none.
}

// RequestID returns the id under which a shard knows a write of this token. Tokens that are confined to the same keys
// share their ids, so a service can repeat a write across a change of its token. Ids that count upward still do.
func (r *Rights) RequestID(chosen shard.RequestID) shard.RequestID {
	if !r.OwnIDs || chosen == (shard.RequestID{}) {
		return chosen
	}
	keys := shard.Confinement{Database: r.Within.Database, Prefix: r.Within.Prefix}
	return shard.CountedID(shard.Sender(under(keys.Append(nil), uint64(chosen.Sender()))), chosen.Serial())
}

func (r *Rights) ownRequestIDs(w *shard.Write) {
	w.ID = r.RequestID(w.ID)
	for i := range w.Parts {
		w.Parts[i].ID = r.RequestID(w.Parts[i].ID)
	}
}

// ListenerOf returns the id by which those who hold other tokens know a listener of the named one.
func ListenerOf(token string, chosen wire.ListenerID) wire.ListenerID {
	if chosen == 0 {
		return 0
	}
	return wire.ListenerID(under([]byte(token), uint64(chosen)))
}
