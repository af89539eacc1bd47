package command

import (
	"bytes"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAWriteCountsTheKeysThatItMayChange(t *testing.T) {
	for text, want := range map[string]int{
		"set a 1": 1, "mset a 1 b 2 c 3": 3, "msetnx a 1 b 2": 2, "del a b c": 3, "unlink a b": 2,
		"sunionstore a b c": 1, "rename a b": 1, "eval return 2 a b": 1, "hget a f": 0, "mget a b": 0,
	} {
		call, bad := Parse(bytes.Fields([]byte(text)))
		if bad != nil {
			t.Fatal(text, bad)
		}
		ops := []shard.Op{{Kind: shard.OpCheck}, call.Op(shard.RESP2), {Kind: shard.OpRead}}
		if got := KeysWritten(&shard.Write{Ops: ops}); got != want {
			t.Errorf("%q between a check and a read counts %d, not %d", text, got, want)
		}
	}
	if got := KeysWritten(&shard.Write{Repeat: true, Ops: []shard.Op{{Kind: shard.OpCheck}}}); got != 1 {
		t.Errorf("a check that is logged counts %d", got)
	}
}
