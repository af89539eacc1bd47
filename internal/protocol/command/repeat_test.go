package command

import (
	"bytes"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestARepeatInTheOtherDialectGetsTheFirstOutcomeInItsOwn(t *testing.T) {
	opsOf := func(command string, dialect shard.Dialect) []shard.Op {
		call, bad := Parse(bytes.Fields([]byte(command)))
		if bad != nil {
			t.Fatal(bad)
		}
		return []shard.Op{call.Op(dialect)}
	}
	rows := map[string]shard.Row{}
	lookup := func(key []byte) shard.Row { return rows[string(key)] }
	for _, command := range []string{"ZADD z 1.5 a 1e30 b inf c", "SADD s a b c", "HSET h f 1"} {
		effects, _ := Evaluate(opsOf(command, shard.RESP2), lookup, 1, 0)
		rows[string(effects[0].Key)] = RowAfter(effects[0], 1)
	}
	for _, command := range []string{
		"HINCRBY h f 1", "HINCRBYFLOAT h f 0.5", "HMSET h g 1", "HSET z f 1", "SPOP s", "SPOP s 2", "SPOP none", "SPOP none 2",
		"ZADD z 1 d", "ZADD z INCR 1 a", "ZADD z NX INCR 1 a", "ZINCRBY z 0.1 a", "ZPOPMIN z", "ZPOPMAX z 3", "ZPOPMIN none", "ZPOPMIN none 2",
		"ZMPOP 2 none z MIN COUNT 2", "ZMPOP 1 none MAX",
	} {
		for from, to := range map[shard.Dialect]shard.Dialect{shard.RESP2: shard.RESP3, shard.RESP3: shard.RESP2} {
			_, first := Evaluate(opsOf(command, from), lookup, 2, 0)
			_, want := Evaluate(opsOf(command, to), lookup, 2, 0)
			logged := first.Pack().WithFingerprint(shard.FingerprintOf(opsOf(command, from)))
			if got := Repeated(opsOf(command, to), logged); !bytes.Equal(got, want.Pack()) {
				t.Errorf("%s in RESP%d gave %q, want %q", command, to, got, want.Pack())
			}
			if got := Repeated(opsOf("SADD s other", to), logged).Unpack(); got.Failure != shard.RequestReused {
				t.Errorf("another write with the id of %s gave %v", command, got)
			}
		}
	}
}
