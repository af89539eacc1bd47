package resp

import (
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// failOnce answers the first write to the shard of a with a code.
func failOnce(f *fakeCluster, code wire.Code) {
	var failed atomic.Bool
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if req.Shard == shardOfA && !failed.Swap(true) {
			return wire.Refuse(code, "no answer")
		}
		return nil
	}
}

func TestNoWritePassesOneThatFailed(t *testing.T) {
	for order, otherShardGets := range map[string]string{"ALL": "-UNAVAILABLE not attempted...", "SHARD": "+OK"} {
		for _, code := range []wire.Code{wire.Unavailable, wire.Overloaded, wire.Unknown} {
			for _, first := range []string{"SET a 1", "CS.SET a 1 ID mine", "GETSET a 1"} {
				t.Run(order+" "+code.String()+" "+first, func(t *testing.T) {
					t.Parallel()
					f := newFake()
					failOnce(f, code)
					c := f.connect(t)
					c.play("CS.ORDER " + order + " => +OK")
					// They fill the read buffer many times.
					c.playAtOnce(first + " => -" + code.String() + " no answer\nPING => +PONG\n" +
						strings.Repeat("SET b 1 => "+otherShardGets+"\nSET a 2 => -UNAVAILABLE not attempted...\nGET a => $-1\n", 500))
					c.play("SET a 3 => +OK\nSET b 3 => +OK") // These were sent after the error was seen.
				})
			}
		}
	}
}

func TestNoWritePassesOneThatNeverReachedThePrimary(t *testing.T) {
	const behind = "\nSET a 2 => -UNAVAILABLE not attempted..."
	t.Run("contended", func(t *testing.T) {
		f, largest := newFake(), put([]byte("a"), make([]byte, shard.MaxValueBytes))[0]
		f.apply(largest)
		f.overtake(largest, math.MaxInt32)
		_, addr := f.serve(t, Options{Timeout: 50 * time.Millisecond, Level: atLevel(shard.Level4)})
		dial(t, addr).playAtOnce("GETSET a 1 => -OVERLOADED too many writers..." + behind)
	})
	t.Run("no room for its transaction", func(t *testing.T) {
		s, addr := newFake().serve(t, Options{})
		s.transactions.TryAcquire(int64(s.transactions.size))
		c := dial(t, addr)
		c.send(encode("MULTI") + encode("SET", "a", strings.Repeat("x", 2*maxReadBytes)) + encode("EXEC") + encode("SET", "a", "2"))
		c.expect("the pipeline", strings.Join(c.receiveMany(4), " "), "+OK -OVERLOADED ... -EXECABORT ... -UNAVAILABLE not attempted...")
	})
}

func TestAConnectionThatIsNeverQuietWritesAgain(t *testing.T) {
	f := newFake()
	failOnce(f, wire.Unavailable)
	c := f.connect(t)
	go func() {
		for err := error(nil); err == nil; time.Sleep(quietTime / 20) {
			_, err = io.WriteString(c.Conn, "SET a 1\r\n")
		}
	}()
	c.expect("the first write", c.receive(), "-UNAVAILABLE no answer")
	eventually(t, "a write passed", func() bool { return c.receive() == "+OK" })
}

// The reads need several passes, and the client is gone when the first is sent.
func TestNothingStartsAfterADisconnect(t *testing.T) {
	f := newFake()
	f.rows["{a}big"] = shard.Row{Value: make([]byte, shard.MaxValueBytes), Version: 1}
	near, far := net.Pipe()
	c := newConn(NewServer(Options{Shards: testShards, Local: f, Router: f, Memory: 128 << 20}), far, 1)
	go func() {
		_, _ = io.WriteString(near, strings.Repeat("GET {a}big\r\n", 16)+"SET a first\r\nSET b second\r\n")
		_ = near.Close()
	}()
	if c.serve(); f.rows["b"].Exists() {
		t.Errorf("the second write is stored, and the first is %q", f.rows["a"].Value)
	}
}

func TestAFailedWatchDoomsItsExec(t *testing.T) {
	for name, keys := range map[string][]string{
		"no key":        nil,
		"too many keys": slices.Repeat([]string{"a"}, maxArgs),
		"a long key":    {strings.Repeat("a", maxArgBytes+1)},
	} {
		c := newFake().connect(t)
		c.send(encode(append([]string{"watch"}, keys...)...) + "MULTI\r\nSET a 1\r\nEXEC\r\n")
		c.expect(name, strings.Join(c.receiveMany(4), " "), "-... +OK +QUEUED -EXECABORT ...")
	}
}

func TestAFailedWatchBindsNoLaterTransactionToItsShard(t *testing.T) {
	newFake().connect(t).play(`WATCH a b => -ERR the keys are in different shards...
		WATCH b => +OK
		MULTI => +OK
		SET b 1 => +QUEUED
		EXEC => -EXECABORT ...
		MULTI => +OK
		SET b 1 => +QUEUED
		EXEC => [+OK]`)
}

// fillDisk refuses writes as a primary without room does.
func fillDisk(f *fakeCluster) {
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if slices.ContainsFunc(req.Write.Ops, shard.Op.Adds) {
			return wire.Refuse(wire.Overloaded, wire.OnlyDeletes)
		}
		return nil
	}
}

func TestAFullDiskTakesWhatWasMergedWithAPut(t *testing.T) {
	f := newFake()
	fillDisk(f)
	c := f.connect(t)
	c.playAtOnce("DEL a => :0\nSET a 1 => -OVERLOADED ...\nDEL a => -...")
	c.playAtOnce("CS.DEL a => [# #]\nCS.SET a 1 => -OVERLOADED ...")
	c.playAtOnce("DEL a => :0\nGET {a}1 => $-1\nSET a 1 => -OVERLOADED ...\nGET {a}2 => $-1")
	c.playAtOnce("CS.ORDER SHARD => +OK\nDEL a => :0\nDEL b => :0\nSET a 1 => -OVERLOADED ...")

	s, addr := f.serve(t, Options{})
	s.backend.writers.Add(poolAbove)
	others := s.backend.pools[shardOfA].join(&lane{}, []*job{{step: step{ops: put([]byte("a"), nil)}}}, nil)
	defer s.backend.sendPooled(t.Context(), shardOfA, others.pooledWrite)
	c = dial(t, addr)
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	c.play("DEL a => :0")
}
