package resp

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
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
	for _, setting := range []string{"READONLY", "READWRITE"} {
		f := newFake()
		_, addr := f.serve(t, Options{Level: atLevel(shard.Level6)})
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

// A writer keeps setting the first key and the last together, and each command must find both alike.
func TestACommandWithManyKeysIsAtomicInOneShard(t *testing.T) {
	t.Parallel()
	cluster := startWithGateway(t)
	expectAtomic(t, cluster, 3, manyKeys(shard.MaxDatabaseKeys))
	expectAtomic(t, cluster, 0, keysOfOneTag(shard.MaxDatabaseKeys))
}

func expectAtomic(t *testing.T, cluster *devcluster.Cluster, database int, keys []string) {
	writer, stopped := goRedisAt(t, cluster.Nodes[1].RESP).Conn(), make(chan struct{})
	noError(t, writer.Select(t.Context(), database).Err())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer close(stopped)
	writing.Go(func() {
		for n := 0; ; n++ {
			select {
			case <-stopped:
				return
			default:
				writer.MSet(t.Context(), keys[0], n, keys[len(keys)-1], n) // Whatever its outcome, they stay alike.
			}
		}
	})
	for _, addr := range []string{cluster.Nodes[0].RESP, cluster.Gateways[0].RESP} {
		for _, mode := range []string{"READONLY", "READWRITE"} {
			c := dial(t, addr)
			c.play(fmt.Sprintf("SELECT %d => +OK\n%s => +OK", database, mode))
			for range 3 {
				eventually(t, "the keys are written", func() bool { return c.do("EXISTS %s", keys[0]) == ":1" })
				values := strings.Fields(strings.Trim(c.withKeys("MGET", keys), "[]"))
				if len(values) != len(keys) || values[0] != values[len(keys)-1] || values[0] == "$-1" {
					t.Fatalf("MGET gave %d values, from %s to %s", len(values), values[0], values[len(values)-1])
				}
				c.expect("EXISTS", c.withKeys("EXISTS", keys), ":2")
				c.expect("DEL", c.withKeys("DEL", keys), ":2")
			}
		}
	}
}

func keysOfOneTag(n int) []string {
	keys := manyKeys(n)
	for i := range keys {
		keys[i] = "{t}" + keys[i]
	}
	return keys
}

// entriesOfDelete returns how many entries a DEL of so many keys of one tag makes, whose first and last exist.
func entriesOfDelete(t *testing.T, count int) shard.Position {
	f, keys, home := newFake(), keysOfOneTag(count), shard.OfTag([]byte("t"), testShards)
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level6)})
	c := dial(t, addr)
	c.expect("MSET", c.do("MSET %s a %s b", keys[0], keys[count-1]), "+OK")
	before := f.Applied(home)
	c.expect("DEL", c.withKeys("DEL", keys), ":2")
	return f.Applied(home) - before
}

func TestADeleteOfManyKeysOfOneShardIsOneEntry(t *testing.T) {
	if entries := entriesOfDelete(t, shard.MaxDatabaseKeys); entries != 1 {
		t.Errorf("it made %d entries", entries)
	}
}

func TestADeleteOfEvenMoreKeysOfOneShardIsOneEntry(t *testing.T) {
	bug := knownbug.Always(t, "very-many-keys-run-in-parts", "it made")
	if entries := entriesOfDelete(t, shard.MaxDatabaseKeys+1); entries != 1 {
		bug.Errorf("it made %d entries", entries)
	}
}

func TestANumberedDatabaseRefusesWhatItCannotDoAtOnce(t *testing.T) {
	f, keys := newFake(), manyKeys(shard.MaxDatabaseKeys+1)
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level6)})
	c, home := dial(t, addr), shard.OfTag(shard.Database(3).Tag(), testShards)
	c.play("SELECT 3 => +OK\nMSET key:0 a key:8000 b key:9999 c => +OK\nSET large " + strings.Repeat("v", 10_000) + " => +OK")
	before := f.Applied(home)
	const refusal = "-TOOLARGE in a numbered database a command is atomic...send the keys in several commands..."
	for name := range strings.FieldsSeq("MGET EXISTS TOUCH DEL UNLINK") {
		c.expect(name, c.withKeys(name, keys), refusal)
	}
	c.expect("large values", c.withKeys("MGET", slices.Repeat([]string{"large"}, 1500)), refusal)
	c.expect("long keys", c.withKeys("DEL", slices.Repeat([]string{strings.Repeat("k", 410)}, shard.MaxDatabaseKeys)), refusal)
	c.expect("as many as it may", c.withKeys("UNLINK", keys[:shard.MaxDatabaseKeys]), ":3")
	if entries := f.Applied(home) - before; entries != 1 {
		t.Errorf("the commands made %d entries", entries)
	}
}

func TestAFullDiskTakesADeleteOfManyKeys(t *testing.T) {
	f := newFake()
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if slices.ContainsFunc(req.Write.Ops, shard.Op.Adds) {
			return wire.Refuse(wire.Overloaded, "the disk is full")
		}
		return nil
	}
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level6)})
	c := dial(t, addr)
	c.play("SELECT 3 => +OK")
	c.expect("UNLINK", c.withKeys("UNLINK", manyKeys(2000)), ":0")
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
	_, addr := newFake().serve(t, Options{Level: atLevel(shard.Level6)})
	c, value := dial(t, addr), strings.Repeat("v", 10_000)
	c.play("SET k " + value + " => +OK")
	if got := c.withKeys("MGET", slices.Repeat([]string{"k"}, 1500)); strings.Count(got, value) != 1500 {
		t.Errorf("MGET gave %.100s", got)
	}
	c.expect("too much", c.withKeys("MGET", slices.Repeat([]string{"k"}, 2000)), "-TOOLARGE the values have more than...")
	c.play("PING => +PONG")
}

func TestBelowLevel6NoRequestHasMoreKeysThanAnOlderNodeReads(t *testing.T) {
	f := newFake()
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level5)})
	f.locked(func() {
		f.intercept = func(req *wire.Request) *wire.Refusal {
			if len(req.Keys) > shard.MaxBatchKeys {
				t.Errorf("a request has %d keys", len(req.Keys))
			}
			return nil
		}
	})
	c := dial(t, addr)
	c.play("SELECT 3 => +OK\nREADWRITE => +OK\nMSET key:0 a key:1999 b => +OK")
	c.expect("EXISTS", c.withKeys("EXISTS", manyKeys(2000)), ":2")
}
