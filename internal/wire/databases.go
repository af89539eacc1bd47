package wire

import (
	"github.com/cascade-kv/cascade/internal/shard"
)

// ErrOtherDatabase refuses a name for which shard.Database has no stored key.
var ErrOtherDatabase = Refuse(Invalid, "a key of this form is Cascade's own, as is any that starts with %q", shard.RestorePrefix)

// ErrNotStored refuses an op that shard.Database.StoreOp has.
func ErrNotStored(op shard.Op) *Refusal {
	if op.Kind == shard.OpDeleteTag {
		return Refuse(Invalid, "a tag is given without braces, and can be deleted only in database 0; FLUSHDB empties any other")
	}
	return ErrOtherDatabase
}
