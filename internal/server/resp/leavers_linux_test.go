package resp

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// stalledGateway has two connections, and serves only the second. The first has had a reply before.
func stalledGateway(t *testing.T) (u unserved, first *conn, later *client) {
	u = newUnserved(t, Options{Gateway: true, MaxAge: shard.MaxAge, SpoolDir: t.TempDir()})
	first, second := u.accept(), newUnserved(t, Options{})
	first.presence.answered = true
	go newConn(u.server, second.socket, 2).serve()
	return u, first, second.client
}

// The gateway has stood still for a moment, and then turns to the later of two connections first.
func TestAWriteThatWasGivenUpInAShortStallDoesNotLandOverALaterOne(t *testing.T) {
	for _, old := range []string{"SET {a}k old", "DEL {a}k b", "CS.DELTAG a", "MULTI\r\nSET {a}k old\r\nEXEC", "GETSET {a}k old"} {
		u, leaver, later := stalledGateway(t)
		u.send(old + "\r\n")
		u.hangUp(t)
		_ = u.Close()
		later.play("SET {a}k later => +OK")
		leaver.serve()
		later.expect("the key, after "+old, later.do("GET {a}k"), "'later'")
	}
}

func TestAWriteWhoseHangUpIsBehindAFullSocketDoesNotLandOverALaterOne(t *testing.T) {
	u, leaver, later := stalledGateway(t)
	u.sendWrites(largePipeline)
	later.play("SET a later => +OK")
	leaver.serve()
	if got := later.do("GET a"); got != "'later'" {
		t.Errorf("the key went back to %.10s", got)
	}
}

func TestAScriptIsOvertakenOnlyInTheTagsThatAnotherHasWritten(t *testing.T) {
	u, script, later := stalledGateway(t)
	script.presence.answered, script.order = false, withinShards
	u.send("SET a old\r\nSET b old\r\n")
	u.hangUp(t)
	later.play("SET a later => +OK")
	go script.serve()
	u.expect("its replies", strings.Join(u.receiveMany(2), " "), "-UNAVAILABLE not attempted... +OK")
	later.play("MGET a b => ['later' 'old']")
}

func TestAConnectionThatLeftBeforeItWasAcceptedDoesNotWriteOverALaterOne(t *testing.T) {
	s, addr := newFake().serveGateway(t, Options{})
	later := dial(t, addr)
	later.play("PING => +PONG")
	s.mu.Lock() // The first stays in the server's hand, and the second in the kernel's queue.
	var leavers []*client
	for _, key := range []string{"a", "b"} {
		leaver := dial(t, addr)
		leaver.send("SET " + key + " old\r\n")
		_ = leaver.Conn.(*net.TCPConn).CloseWrite()
		eventually(t, "the hang-up was acknowledged", func() bool { return finAcknowledged(leaver.Conn) })
		leavers = append(leavers, leaver)
	}
	later.playAtOnce("SET a later => +OK\nSET b later => +OK")
	s.mu.Unlock()
	for _, leaver := range leavers {
		leaver.receive()
	}
	later.play("MGET a b => ['later' 'later']")

	script := dial(t, addr)
	script.send("SET a script\r\n")
	_ = script.Conn.(*net.TCPConn).CloseWrite()
	script.expect("a script that came afterwards", script.receive(), "+OK")
}

func finAcknowledged(socket net.Conn) (acknowledged bool) {
	raw, _ := socket.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		acknowledged = err == nil && info.State == unix.BPF_TCP_FIN_WAIT2
	})
	return acknowledged
}

// expectHeldBack sends a write of key a, which must not commit until release has been called.
func expectHeldBack(t *testing.T, f *fakeCluster, addr string, release func()) {
	t.Helper()
	c := dial(t, addr)
	c.send("SET a later\r\nSET b later\r\n")
	eventually(t, "another key went on", func() bool { return f.valueOf("b") == "later" })
	if time.Sleep(quietTime); f.valueOf("a") == "later" {
		t.Error("the later write went ahead of one that could still land")
	}
	release()
	c.expect("the later writes", strings.Join(c.receiveMany(2), " "), "+OK +OK")
	c.play("GET a => 'later'")
}

func TestAWriteOnBorrowedMemoryHoldsLaterOnesBackOnceItIsGivenUp(t *testing.T) {
	f, arrived, release := newFake(), make(chan struct{}), make(chan struct{})
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if slices.ContainsFunc(req.Write.Ops, func(op shard.Op) bool { return string(op.Value) == "held" }) {
			close(arrived)
			<-release
		}
		return nil
	}
	s, addr := f.serveGateway(t, Options{Memory: noLeases})
	leaver := dial(t, addr)
	leaver.send(encode("SET", "{a}big", strings.Repeat("v", shard.MaxValueBytes)))
	leaver.receive()
	leaver.send("MULTI\r\nGET {a}big\r\nSET a held\r\nEXEC\r\n")
	<-arrived
	if s.loans.TryAcquire(int64(s.loans.size)) {
		t.Error("the write has no loan")
		s.loans.Release(int64(s.loans.size))
	}
	_ = leaver.Close()
	expectHeldBack(t, f, addr, func() { close(release) })
}

// Once its sending half is closed, nothing shows when a client closes the other.
func TestAScriptThatListenedAndThenLeftHoldsLaterWritesBack(t *testing.T) {
	f := newFake()
	held := holdWrites(t, f)
	s, addr := f.serveGateway(t, Options{})
	_ = startListeningScript(t, s, addr, held).Close()
	expectHeldBack(t, f, addr, func() { held.release <- nil })
}

func TestAGivenUpWriteWithItsCallersIDHoldsLaterOnesBackUntilItsDeadline(t *testing.T) {
	const timeout = time.Second
	f := newFake()
	held := holdWrites(t, f)
	_, addr := f.serveGateway(t, Options{Timeout: timeout})
	leaver, began := dial(t, addr), time.Now()
	leaver.send("CS.SET a held ID 0123456789abcdef0123456789abcdef\r\n")
	<-held.arrived
	_ = leaver.Close()
	held.release <- wire.Refuse(wire.Unknown, "in the network")
	c := dial(t, addr)
	eventually(t, "a later write passed", func() bool { return c.do("SET a later") == "+OK" })
	if took := time.Since(began); took < timeout {
		t.Errorf("it passed after %v, when an attempt at the first could still start", took)
	}
}

// refusingOnce is a router whose first attempt at a write is refused, once its client has hung up.
type refusingOnce struct {
	*fakeCluster
	arrived, hungUp chan struct{}
	refused         atomic.Bool
}

func (r *refusingOnce) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if !req.IsRead() && !r.refused.Swap(true) {
		close(r.arrived)
		if <-r.hungUp; plan.AskAlways && !plan.Wanted() {
			return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "overdue")}}
		}
	}
	return r.fakeCluster.Do(ctx, req, plan)
}

func TestAWriteIsRepeatedAfterAHangUpOnlyIfNoPauseIsHidden(t *testing.T) {
	for paused, want := range map[bool]string{false: "+OK", true: "-UNAVAILABLE..."} {
		t.Run(fmt.Sprint("paused=", paused), func(t *testing.T) {
			r := &refusingOnce{fakeCluster: newFake(), arrived: make(chan struct{}), hungUp: make(chan struct{})}
			var foundAt atomic.Int64
			s, addr := r.serveGateway(t, Options{
				Router:       r,
				HiddenPauses: func() (_, _ shard.Instant) { return shard.Instant(foundAt.Load()), 0 },
				CheckClock: func(context.Context) bool {
					if paused {
						foundAt.Store(int64(clock.Now()))
					}
					return true
				},
			})
			c := dial(t, addr)
			c.send("SET a old\r\n")
			<-r.arrived
			_ = c.Conn.(*net.TCPConn).CloseWrite()
			awaitLeaver(t, s)
			close(r.hungUp)
			c.expect("the reply", c.receive(), want)
			if written := r.valueOf("a") != ""; written == paused {
				t.Errorf("written: %t", written)
			}
		})
	}
}
