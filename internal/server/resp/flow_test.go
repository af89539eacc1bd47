package resp

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (f *fakeCluster) serveGateway(t testing.TB, opts Options) (*Server, string) {
	opts.Gateway, opts.MaxAge, opts.SpoolDir = true, shard.MaxAge, t.TempDir()
	return f.serve(t, opts)
}

func (f *fakeCluster) connectGateway(t testing.TB) *client {
	_, addr := f.serveGateway(t, Options{})
	return dial(t, addr)
}

// heldWrites stops each write that puts the value "held", until it is let go.
type heldWrites struct {
	arrived chan *wire.Request
	release chan *wire.Refusal
}

func holdWrites(t *testing.T, f *fakeCluster) heldWrites {
	h := heldWrites{make(chan *wire.Request, testShards), make(chan *wire.Refusal)}
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if string(req.Write.Ops[0].Value) != "held" {
			return nil
		}
		h.arrived <- req
		select {
		case refusal := <-h.release:
			return refusal
		case <-t.Context().Done():
			return nil
		}
	}
	return h
}

func (f *fakeCluster) valueOf(key string) (value string) {
	f.locked(func() { value = string(f.rows[key].Value) })
	return value
}

func awaitLeaver(t *testing.T, s *Server) {
	eventually(t, "the hang-up was seen", func() bool {
		s.leavers.mu.Lock()
		defer s.leavers.mu.Unlock()
		return len(s.leavers.list) > 0
	})
}

func TestAFlowAnswersAsIfOneAtATime(t *testing.T) {
	serial, pipelined := newFake().connect(t), newFake().connectGateway(t)
	for seed := range uint64(8) {
		pipelined.play("CS.ORDER " + []string{"ALL", "SHARD"}[seed%2] + " => +OK")
		commands := randomCommands(seed, 1000)
		go func() { // In pieces, so that commands come while others run.
			for _, command := range commands {
				_, _ = io.WriteString(pipelined.Conn, command+"\r\n")
			}
		}()
		for i, got := range pipelined.receiveMany(len(commands)) {
			if want := serial.do("%s", commands[i]); got != want {
				t.Fatalf("seed %d, command %d, %s: got %s; alone it gives %s", seed, i, commands[i], got, want)
			}
		}
	}
}

func TestNoCommandWaitsForAnUnrelatedWrite(t *testing.T) {
	f := newFake()
	held, c := holdWrites(t, f), f.connectGateway(t)
	token := strings.Trim(c.do("CS.TOKEN"), "'")
	c.send("SET a held\r\n")
	<-held.arrived
	c.send("MGET a b\r\nCS.TOKEN\r\nCS.RESUME " + token + "\r\nMULTI\r\nSET b 1\r\nEXEC\r\nDEL a b\r\nSET b 2\r\nGET b\r\nSET b held\r\n")
	eventually(t, "the other shard went on", func() bool { return f.valueOf("b") == "2" })
	second := <-held.arrived
	if second.Shard == shardOfA {
		t.Fatal("the keys share a shard")
	}
	f.locked(func() { f.intercept = nil })
	held.release <- nil // The first to wait gets it.
	c.expect("the replies before the second write", strings.Join(c.receiveMany(10), " "), "+OK ['held' $-1] '...' +OK +OK +QUEUED [+OK] :2 +OK '2'")
	held.release <- nil
	c.expect("the second write", c.receive(), "+OK")
}

func TestALongPipelineTakesOneRequestForEachShard(t *testing.T) {
	f := newFake()
	var requests atomic.Int32
	f.intercept = func(*wire.Request) *wire.Refusal { requests.Add(1); return nil }
	s, addr := f.serveGateway(t, Options{})
	commands := make([]string, 200)
	for i := range commands {
		commands[i] = fmt.Sprintf("SET key-%d %s", i, strings.Repeat("v", 100)) // They fill the first read buffers.
	}
	// A busy machine may hold the connection up for longer than it gathers.
	eventually(t, "the writes shared their requests", func() bool {
		requests.Store(0)
		s.commitTime.Store(int64(time.Minute))
		dial(t, addr).pipeline(commands...)
		return requests.Load() == testShards
	})
}

func TestOrderAllKeepsAFlowInOrder(t *testing.T) {
	f := newFake()
	var running atomic.Int32
	f.intercept = func(*wire.Request) *wire.Refusal {
		defer running.Add(-1)
		if running.Add(1) > 1 {
			t.Error("two writes ran side by side")
		}
		time.Sleep(time.Millisecond)
		return nil
	}
	f.connectGateway(t).playAtOnce("CS.ORDER ALL => +OK\n" + strings.Repeat("SET a 1 => +OK\nSET b 2 => +OK\nGET a => '1'\nDEL a b c => :2\n", 20))
}

func TestAFlowHasNoHole(t *testing.T) {
	for order, otherShardGets := range map[string]string{"ALL": "-UNAVAILABLE not attempted...", "SHARD": "+OK"} {
		for _, code := range []wire.Code{wire.Unavailable, wire.Unknown} {
			t.Run(order+" "+code.String(), func(t *testing.T) {
				t.Parallel()
				f := newFake()
				failOnce(f, code)
				c := f.connectGateway(t)
				c.play("CS.ORDER " + order + " => +OK")
				c.playAtOnce("CS.SET a 1 => -" + code.String() + " no answer\n" +
					strings.Repeat("SET b 1 => "+otherShardGets+"\nSET a 2 => -UNAVAILABLE not attempted...\nGET a => $-1\n", 500))
				c.play("SET a 3 => +OK\nSET b 3 => +OK")
			})
		}
	}
}

func TestAFlowThatIsNeverEmptyWritesAgain(t *testing.T) {
	f := newFake()
	var failed atomic.Bool
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if req.Shard != shardOfA {
			time.Sleep(quietTime / 2)
		} else if !failed.Swap(true) {
			return wire.Refuse(wire.Unavailable, "no answer")
		}
		return nil
	}
	c := f.connectGateway(t)
	go func() {
		for err := error(nil); err == nil; time.Sleep(quietTime / 20) {
			_, err = io.WriteString(c.Conn, "SET a 1\r\nINCR b\r\n")
		}
	}()
	c.expect("the first write", c.receive(), "-UNAVAILABLE no answer")
	eventually(t, "a write passed", func() bool { return c.receive() == "+OK" })
}

func TestDeletesSpanShardsOnAGateway(t *testing.T) {
	f := newFake()
	c := f.connectGateway(t)
	c.playAtOnce(`
		SET a 1 => +OK
		SET b 1 => +OK
		UNLINK a b a c => :2
		MSET a 1 b 1 => -ERR the keys are in different shards...
		SET b 1 => +OK
		DEL b ` + strings.Repeat("k", shard.MaxKeyBytes+1) + ` a => -TOOLARGE ...
		DEL ` + strings.Repeat("a b ", shard.MaxBatchKeys) + ` => -TOOLARGE ...
		MULTI => +OK
		DEL a b => -ERR the keys are in different shards...
		DISCARD => +OK
		CS.GET b LOCAL => -NOCOPY ...
		EXISTS a b => :1`)
	f.locked(func() { failOnce(f, wire.Unavailable) })
	c.play("DEL a b => -UNKNOWN only some...")
	f.locked(func() {
		f.intercept = func(*wire.Request) *wire.Refusal { return wire.Refuse(wire.Unavailable, "down") }
	})
	c.play("DEL a b => -UNAVAILABLE down")
}

func TestAWriteThatWasGivenUpLandsBeforeLaterOnesOrNever(t *testing.T) {
	for _, outcome := range []*wire.Refusal{nil, wire.Refuse(wire.Unknown, "in the network")} {
		f := newFake()
		held := holdWrites(t, f)
		s, addr := f.serveGateway(t, Options{})
		leaver := dial(t, addr)
		leaver.send("SET a held\r\n")
		orphan := <-held.arrived
		leaver.send("SET {a}next never\r\n")
		time.Sleep(2 * quietTime)
		_ = leaver.Conn.(*net.TCPConn).SetLinger(0)
		_ = leaver.Close()
		awaitLeaver(t, s)

		c := dial(t, addr)
		c.send("SET a later\r\nSET b other\r\n")
		eventually(t, "another shard went on", func() bool { return f.valueOf("b") == "other" })
		held.release <- outcome
		c.expect("the later writes", strings.Join(c.receiveMany(2), " "), "+OK +OK")
		f.commit(orphan) // The network delivers it.
		c.play("MGET a {a}next => ['later' $-1]")
	}
}

// Such a client cannot be told from one that has closed only its sending half, until it has been sent a reply.
func TestWritesThatWereGivenUpAtOnceLandBeforeLaterOnesOrNever(t *testing.T) {
	for _, behind := range []string{"", "GET a\r\nSET a old\r\n", "PING\r\nSET b old\r\n"} {
		f := newFake()
		held := holdWrites(t, f)
		s, addr := f.serveGateway(t, Options{})
		leaver := dial(t, addr)
		leaver.send("SET a held\r\n" + behind)
		<-held.arrived
		_ = leaver.Close()
		awaitLeaver(t, s)

		c := dial(t, addr)
		c.send("SET a later\r\nSET b later\r\n")
		eventually(t, "another shard went on", func() bool { return f.valueOf("b") == "later" })
		held.release <- nil
		c.expect("the later writes", strings.Join(c.receiveMany(2), " "), "+OK +OK")
		eventually(t, "the first connection ended", func() bool { return s.Clients().Open == 1 })
		c.play("MGET a b => ['later' 'later']")
	}
}

// startListeningScript returns a client that has closed its sending half and had a reply since. Its next write is held.
func startListeningScript(t *testing.T, s *Server, addr string, held heldWrites) (script *client) {
	eventually(t, "a script was taken for one", func() bool { // On a busy machine, its hang-up may seem to come late.
		script = dial(t, addr)
		script.send("SET a held\r\nCS.SET a held\r\n")
		_ = script.Conn.(*net.TCPConn).CloseWrite()
		<-held.arrived
		awaitLeaver(t, s)
		held.release <- nil
		script.receive()
		select {
		case <-held.arrived:
			return true
		case <-time.After(time.Second):
			return false
		}
	})
	return script
}

func TestAScriptHoldsBackNoWriteToAnotherTag(t *testing.T) {
	f := newFake()
	held := holdWrites(t, f)
	s, addr := f.serveGateway(t, Options{})
	script := startListeningScript(t, s, addr, held)
	dial(t, addr).play("SET " + string(shard.KeyIn(shardOfA, testShards)) + " 1 => +OK")
	held.release <- nil
	script.expect("its last write", script.receive(), "[# #]")
}

func TestAClientThatClosesItsSendingHalfAtOnceIsServed(t *testing.T) {
	f := newFake()
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if time.Sleep(quietTime / 4); req.Shard != shardOfA {
			time.Sleep(2 * quietTime)
		}
		return nil
	}
	c := f.connectGateway(t)
	c.play("SET b 1 => +OK") // Its silence while it waited for this says nothing of the next commands.
	c.send(strings.Repeat("INCR a\r\nGET a\r\n", 8))
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	c.expect("the last reply", c.receiveMany(16)[15], "'8'")
	c.expectClosed()
}

func TestAClientThatClosesLaterGetsNoFurtherWrite(t *testing.T) {
	f := newFake()
	held := holdWrites(t, f)
	s, addr := f.serveGateway(t, Options{})
	c := dial(t, addr)
	c.send("SET a held\r\nGET a\r\nSET a never\r\n")
	<-held.arrived
	time.Sleep(slowPipeline)
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	awaitLeaver(t, s)
	held.release <- nil
	c.expect("the replies", strings.Join(c.receiveMany(3), " "), "+OK 'held' -UNAVAILABLE not attempted...")
}

func TestCloseAnswersAFlow(t *testing.T) {
	f := newFake()
	held := holdWrites(t, f)
	s, addr := f.serveGateway(t, Options{})
	c := dial(t, addr)
	c.send("SET a held\r\nGET a\r\n")
	<-held.arrived
	var closing sync.WaitGroup
	closing.Go(s.Close)
	eventually(t, "the server is closing", s.closing.Load)
	held.release <- nil
	c.expect("the replies", strings.Join(c.receiveMany(2), " "), "+OK 'held'")
	c.expectClosed()
	closing.Wait()
}

func TestAFlowsRepliesDoNotDependOnMemory(t *testing.T) {
	for seed, setting := range []string{"PING", "READWRITE", "CS.ORDER ALL"} {
		commands := largeCommands(rand.New(rand.NewPCG(uint64(seed), 0)), 60)
		run := func(s *Server, addr string) []string {
			c := dial(t, addr)
			c.do("%s", setting)
			go func() { _, _ = io.WriteString(c.Conn, strings.Join(commands, "")) }()
			replies := c.receiveMany(len(commands))
			c.play("PING => +PONG")
			if !s.loans.TryAcquire(int64(s.loans.size)) || !s.leases.TryAcquire(int64(s.leases.size)) || s.deepFlows.Load() != 0 {
				t.Errorf("%s: an idle connection holds memory", setting)
			}
			return replies
		}
		want := run(newFake().serve(t, Options{}))
		for _, memory := range []int64{noLeases, 32 << 20, 1 << 40} {
			for i, got := range run(newFake().serveGateway(t, Options{Memory: memory})) {
				if got != want[i] {
					t.Fatalf("%s, %d bytes: reply %d to %.40q is %.40q, want %.40q", setting, memory, i, commands[i], got, want[i])
				}
			}
		}
	}
}

func TestFlowsOfSlowClientsHoldLittleMemory(t *testing.T) {
	const clients, most = 40, 16 << 20
	value := strings.Repeat("v", shard.MaxValueBytes)
	for name, input := range map[string]string{
		"GET":  strings.Repeat("GET big\r\nGET far\r\n", 64),
		"MGET": strings.Repeat("MGET big big far\r\n", 8),
	} {
		t.Run(name, func(t *testing.T) {
			s, addr := newFake().serveGateway(t, Options{Memory: 128 << 20})
			prompt := dial(t, addr)
			prompt.send(encode("SET", "big", value) + encode("SET", "far", value))
			prompt.receiveMany(2)
			before := liveHeap()
			var slow []*client
			for i := range clients {
				slow = append(slow, dial(t, addr))
				slow[i].send(input)
				slow[i].receive()
			}
			if got := prompt.do("GET big"); got != "'"+value+"'" {
				t.Errorf("a prompt client got %.40q", got)
			}
			eventually(t, "the stalled clients hold little", func() bool { return liveHeap()-before < most })
			for _, c := range slow {
				_ = c.Close()
			}
			eventually(t, "their leases came back", func() bool { return s.leases.TryAcquire(int64(s.leases.size)) })
		})
	}
}
