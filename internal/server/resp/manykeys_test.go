package resp

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func manyKeys(n int) []string {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprint("key:", i)
	}
	return keys
}

func (c *client) withKeys(name string, keys []string) string {
	c.send(encode(append([]string{name}, keys...)...))
	return c.receive()
}

func TestACommandTakesAHundredThousandKeys(t *testing.T) {
	keys := manyKeys(100_000)
	for _, setting := range []string{"READONLY", "READWRITE", "SELECT 3"} {
		f := newFake()
		_, addr := f.serve(t, Options{Level: atLevel(shard.Level5)})
		c := dial(t, addr)
		c.do("%s", setting)
		want := slices.Repeat([]string{"$-1"}, len(keys))
		for _, i := range []int{0, 999, 1000, 54_321, len(keys) - 1} {
			c.do("SET %s %d", keys[i], i)
			want[i] = fmt.Sprintf("'%d'", i)
		}
		f.locked(func() {
			f.intercept = func(req *wire.Request) *wire.Refusal { return req.Check(testShards) }
		})
		if got := c.withKeys("MGET", keys); got != "["+strings.Join(want, " ")+"]" {
			t.Errorf("after %s, MGET gave %.100s", setting, got)
		}
		c.expect("EXISTS", c.withKeys("EXISTS", append(keys, keys[0])), ":6")
		c.expect("a bad key", c.withKeys("DEL", append(keys, strings.Repeat("k", shard.MaxKeyBytes+1))), "-TOOLARGE a key has...")
		c.send(encode("MULTI") + encode(append([]string{"DEL"}, keys...)...) + encode("EXEC"))
		c.expect("MULTI", strings.Join(c.receiveMany(3), " "), "+OK -TOOLARGE ... -EXECABORT ...")
		c.send(encode(append([]string{"UNLINK"}, keys...)...) + encode("SET", keys[0], "later") + encode(append([]string{"TOUCH"}, keys...)...))
		c.expect("a pipeline", strings.Join(c.receiveMany(3), " "), ":5 +OK :1")
	}
}

func TestADeleteThatFailsHalfwaySaysSo(t *testing.T) {
	f, keys, writes := newFake(), manyKeys(50_000), new(atomic.Int64)
	c := f.connect(t)
	f.locked(func() {
		f.intercept = func(*wire.Request) *wire.Refusal {
			if writes.Add(1) > testShards {
				return wire.Refuse(wire.Invalid, "no more")
			}
			return nil
		}
	})
	c.expect("the first", c.withKeys("DEL", keys), "-UNKNOWN only some of the keys may have been deleted: no more")
	c.expect("the second", c.withKeys("DEL", keys), "-ERR no more")
}

func TestLargeValuesAreReadInSmallerParts(t *testing.T) {
	c, value := newFake().connect(t), strings.Repeat("v", 10_000)
	c.play("SET k " + value + " => +OK")
	if got := c.withKeys("MGET", slices.Repeat([]string{"k"}, 1500)); strings.Count(got, value) != 1500 {
		t.Errorf("MGET gave %.100s", got)
	}
	c.expect("too much", c.withKeys("MGET", slices.Repeat([]string{"k"}, 2000)), "-TOOLARGE the values have more than...")
	c.play("PING => +PONG")
}
