package resp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

var eventually = wait.Poll{Every: 5 * time.Millisecond, For: 20 * time.Second}.Until

// randomCommands returns at least n commands whose replies do not depend on when
// they run. Those that must be atomic keep to one tag.
func randomCommands(seed uint64, n int) (commands []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(choices string) string {
		all := strings.Split(choices, "|")
		return all[random.IntN(len(all))]
	}
	const forms = "GET k|GET k|SET k v|SET k v|SET k v o|SET k v o o|SETNX k v|GETSET k v|GETDEL k|GETEX k|GETEX k o|" +
		"DEL k|UNLINK k k|MSET k v k v|MSET k v k|MGET k a a|EXISTS k a k|STRLEN k|TYPE k|INCR k|INCR k|DECR k|INCRBY k v|DECRBY k v|" +
		"EXPIREAT k t|EXPIREAT k t f|PEXPIREAT k t000 f f|EXPIRE k -1 f|PEXPIRE k x|SETEX k 0 v|PERSIST k|EXPIRETIME k|PEXPIRETIME k|PING|ECHO v"
	one := func(tag string, anyTag func() string) string {
		words := strings.Fields(pick(forms))
		for i, word := range words {
			if choices, ok := map[string]string{
				"k":    tag + "1|" + tag + "2|" + tag + "3",
				"a":    anyTag() + "1",
				"v":    `0|1|-7|x|""|007|+1|9223372036854775807|-9223372036854775808`,
				"o":    "NX|XX|GET|get|KEEPTTL|PERSIST|EXAT 9000000000|PXAT 8000000000499|BAD",
				"t":    "1|8000000000|9000000000|9223372036854775807",
				"t000": "8000000000000|8500000000500",
				"f":    "NX|XX|GT|LT",
			}[word]; ok {
				words[i] = pick(choices)
			}
		}
		return strings.Join(words, " ")
	}
	anyTag := func() string { return fmt.Sprintf("{%d-%s}", seed, pick("a|b|c")) }
	for len(commands) < n {
		tag := anyTag()
		if random.IntN(10) > 0 {
			commands = append(commands, one(tag, anyTag))
			continue
		}
		commands = append(commands, "MULTI")
		for range random.IntN(7) {
			commands = append(commands, one(tag, func() string { return tag }))
		}
		commands = append(commands, pick("EXEC|EXEC|EXEC|EXEC|DISCARD"))
	}
	return commands
}

func TestPipelineAnswersAsIfOneAtATime(t *testing.T) {
	serial, pipelined := newFake().connect(t), newFake().connect(t)
	for seed := range uint64(20) {
		pipelined.play("CS.ORDER " + []string{"ALL", "SHARD"}[seed%2] + " => +OK")
		commands := randomCommands(seed, 1000)
		for i, got := range pipelined.pipeline(commands...) {
			if want := serial.do("%s", commands[i]); got != want {
				t.Fatalf("seed %d, command %d, %s: got %s; alone it gives %s", seed, i, commands[i], got, want)
			}
		}
	}
}

func TestPipelinedWritesShareEntries(t *testing.T) {
	const n = 2000
	f := newFake()
	c := f.connect(t)
	c.send(strings.Repeat("INCR hot\r\n", n))
	for i, got := range c.receiveMany(n) {
		c.expect("INCR", got, fmt.Sprint(":", i+1))
	}
	f.locked(func() {
		if entries := len(f.logs[shard.Of([]byte("hot"), testShards)]); entries > n/10 {
			t.Errorf("%d increments took %d entries", n, entries)
		}
	})
}

func TestUnknownWriteCannotOvertakeALaterOne(t *testing.T) {
	t.Run("ALL", func(t *testing.T) { playUnknownWrite(t, "ALL", "-UNAVAILABLE not attempted...") })
	t.Run("SHARD", func(t *testing.T) { playUnknownWrite(t, "SHARD", "+OK") })
}

func playUnknownWrite(t *testing.T, order, otherShardGets string) {
	f := newFake()
	late := make(chan wire.Request, 1)
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if string(req.Write.Ops[0].Value) != "first" {
			return nil
		}
		late <- *req
		return wire.Refuse(wire.Unknown, "no answer")
	}
	c := f.connect(t)
	c.play("CS.ORDER " + order + " => +OK")
	c.playAtOnce(`SET k first => -UNKNOWN ...
		CS.SET k second => -UNAVAILABLE not attempted...
		SET b other-shard => ` + otherShardGets)
	c.play(`SET k third => +OK`)
	straggler := <-late
	f.commit(&straggler)
	c.play(`GET k => 'third'`)
}

func TestUnknownSeriesCannotOvertakeALaterWrite(t *testing.T) {
	f := newFake()
	late := make(chan wire.Request, 1)
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if string(req.Write.Ops[0].Value) != "first" {
			return nil
		}
		late <- *req
		return wire.Refuse(wire.Unknown, "no answer")
	}
	c := f.connect(t)
	c.playAtOnce("CS.SET k first => -UNKNOWN ...\nCS.SET k second => -UNKNOWN ...")
	c.play(`SET k third => +OK`)
	straggler := <-late
	f.commit(&straggler)
	c.play(`GET k => 'third'`)
}

func TestUnknownWriteWithAnIDCanBeRepeated(t *testing.T) {
	f := newFake()
	var failed atomic.Bool
	f.intercept = func(*wire.Request) *wire.Refusal {
		if failed.Swap(true) {
			return nil
		}
		return wire.Refuse(wire.Unknown, "no answer")
	}
	f.connect(t).play(`CS.INCRBY n 1 ID x => -UNKNOWN ...
		CS.INCRBY n 1 ID x => [:1 # #]
		CS.INCRBY n 1 ID x => [:1 # #]`)
}

func TestGetSetIsAtomicAcrossNodes(t *testing.T) {
	f := newFake()
	f.connect(t).play(`SET k start => +OK`)
	var clients []*client
	for range 3 {
		_, addr := f.serve(t, Options{})
		clients = append(clients, dial(t, addr), dial(t, addr))
	}
	swapAtOnce(t, clients, "k", 200)
}

// swapAtOnce checks that no value of key is returned by two GETSETs.
func swapAtOnce(t *testing.T, clients []*client, key string, rounds int) {
	for i, c := range clients {
		var commands strings.Builder
		for n := range rounds {
			fmt.Fprintf(&commands, "GETSET %s %d-%d\r\n", key, i, n)
		}
		c.send(commands.String())
	}
	seen := map[string]bool{}
	for _, c := range clients {
		for _, old := range c.receiveMany(rounds) {
			if seen[old] || old[0] != '\'' {
				t.Fatalf("GETSET returned %s, which is no value or was returned before", old)
			}
			seen[old] = true
		}
	}
}

func TestCloseAnswersCommandsInFlight(t *testing.T) {
	f := newFake()
	arrived, release := make(chan struct{}), make(chan struct{})
	f.intercept = func(*wire.Request) *wire.Refusal {
		close(arrived)
		<-release
		return nil
	}
	s, addr := f.serve(t, Options{})
	idle, busy := dial(t, addr), dial(t, addr)
	idle.play("PING => +PONG")
	busy.send("SET k v\r\nPING\r\nGET k\r\n")
	<-arrived
	go s.Close()
	idle.expectClosed()
	close(release)
	busy.expect("the pipeline", strings.Join(busy.receiveMany(3), " "), "+OK +PONG 'v'")
	busy.expectClosed()
}

// hotConn returns a function that runs 32 GETs on a connection without a socket.
func hotConn() (runBatch func() []byte) {
	f := newFake()
	f.rows["key:000000000042"] = shard.Row{Value: make([]byte, 100), Version: 1}
	c := newConn(NewServer(Options{Shards: testShards, Local: f, Router: f, ReadOnly: true}), nil, 1)
	c.logOut()
	c.stream.buf = []byte(strings.Repeat(encode("GET", "key:000000000042"), 32))
	return func() []byte {
		c.stream.start, c.out.Buf = 0, c.out.Buf[:0]
		c.runBatch()
		return c.out.Buf
	}
}

func BenchmarkBatchOf32Gets(b *testing.B) {
	runBatch := hotConn()
	for b.Loop() {
		runBatch()
	}
}
