package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// ioredis only reports the error of the SELECT with which it begins, and then sends its commands.
func TestAConnectionWhoseSelectWasRefusedReachesNoKey(t *testing.T) {
	const refused = " => -ERR this connection's SELECT was refused...\n"
	const script = "SET k zero => +OK\nREADONLY => +OK\nGET k => 'zero'\nSELECT 1 => -ERR DB index is out of range\n" +
		"SET k one" + refused + "GET k" + refused + "MGET k j" + refused + "CS.GET k" + refused + "FCALL CS.DEL 1 k k" + refused +
		"HSET h f v" + refused + "SCAN 0" + refused + "DBSIZE" + refused + "WATCH k" + refused +
		"MULTI => +OK\nDEL k" + refused + `EXEC => -EXECABORT ...
		PING => +PONG
		SELECT 0 => +OK
		GET k => 'zero'
		MULTI => +OK
		SET k one => +QUEUED
		SELECT one => -ERR value is not an integer...
		EXEC => -EXECABORT ...
		GET k` + refused + `RESET => +RESET
		MULTI => +OK
		SELECT 0 => +QUEUED
		GET k => +QUEUED
		EXEC => [+OK 'zero']`
	for _, gateway := range []bool{false, true} {
		_, addr := newFake().serve(t, Options{Gateway: gateway, MaxAge: shard.MaxAge, Level: func() shard.Level { return shard.NewestLevel }})
		dial(t, addr).play(script)
		dial(t, addr).playAtOnce(script)
	}
}
