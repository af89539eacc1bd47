package wire

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAClientOfAnEarlierReleaseReachesNoNumberedDatabase(t *testing.T) {
	key, _ := shard.Database(3).Store([]byte("k"))
	further := shard.AppendCommand(nil, shard.RESP2, [][]byte{key}, "smove", nil)
	for _, r := range []Request{
		{Verb: Get, Keys: [][]byte{nil, key}},
		{Verb: Scan, Range: shard.Range{Prefix: key}},
		{Verb: List, Listing: &Listing{Prefix: key}},
		{Verb: Change, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpDelete, Key: key}}}},
		{Verb: Change, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpCommand, Value: further}}}},
		{Verb: Change, Write: shard.Write{Ops: []shard.Op{shard.Database(3).Flush()}}},
	} {
		if r.CheckAt(shard.Level4) == nil || r.CheckAt(shard.Level5) != nil {
			t.Errorf("%+v gets %v at level 4, and %v at 5", r, r.CheckAt(shard.Level4), r.CheckAt(shard.Level5))
		}
	}
}
