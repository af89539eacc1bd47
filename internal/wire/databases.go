package wire

import (
	"slices"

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

// CheckAt refuses a request that reaches a numbered database, if its client supports a level that has none.
// That client has meant a key of database 0.
func (r *Request) CheckAt(client shard.Level) *Refusal {
	if client >= shard.Level5 {
		return nil
	}
	var reaches bool
	switch r.Verb {
	case Get, Trace:
		reaches = slices.ContainsFunc(r.Keys, shard.InDatabase)
	case Scan:
		reaches = shard.InDatabase(r.Range.Prefix)
	case List:
		reaches = shard.InDatabase(r.Listing.Prefix)
	case Change:
		reaches = slices.ContainsFunc(r.Write.KeyByKey(), func(op shard.Op) bool { return op.Database() != 0 })
	}
	if reaches {
		return ErrOtherDatabase
	}
	return nil
}
