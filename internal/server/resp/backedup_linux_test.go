package resp

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
)

// fillSocket sends more than the gateway's socket holds.
func (u unserved) fillSocket(t *testing.T, commands string) {
	_ = u.Conn.(*net.TCPConn).SetWriteBuffer(1 << 20)
	u.send(commands)
	eventually(t, "the input has backed up", func() bool { return link.Unread(u.socket) >= 2*backedUpBytes })
}

func TestALargeValueThatWasGivenUpDoesNotLandOverALaterWrite(t *testing.T) {
	u, leaver, later := stalledGateway(t)
	u.fillSocket(t, encode("SET", "a", strings.Repeat("v", 200<<10)))
	_ = u.Close()
	later.play("SET a later => +OK")
	leaver.serve()
	later.play("STRLEN a => :5")
}

func TestAClientThatStillWaitsBehindAFullSocketHasItsWrite(t *testing.T) {
	u, waiter, other := stalledGateway(t)
	u.fillSocket(t, encode("SET", "a", strings.Repeat("v", 200<<10)))
	other.play("SET a other => +OK")
	go waiter.serve()
	u.expect("the large write", u.receive(), "+OK")
}

func TestALoadThatClosesItsSendingHalfKeepsTheTagsThatNobodyElseWrote(t *testing.T) {
	u, script, other := stalledGateway(t)
	script.presence.answered = false
	u.sendWrites(largePipeline)
	other.play("SET b other => +OK")
	go script.serve()
	u.expect("its first write", u.receive(), "+OK")
}

// The gateway stalls with a write in flight, and then turns to the later connection first.
func TestAWriteInFlightHoldsLaterOnesBackOnceItsSocketIsFull(t *testing.T) {
	u, leaver, later := stalledGateway(t)
	held := holdWrites(t, u.fake)
	later.play("CS.ORDER SHARD => +OK")
	u.send("SET a held\r\n")
	leaver.logOut()
	leaver.nextBatch()
	leaver.runBatch()
	leaver.advance(false)
	<-held.arrived
	u.fillSocket(t, strings.Repeat("GET c\r\n", 30_000))
	_ = u.Close()

	later.send("SET a later\r\nSET b later\r\n")
	eventually(t, "another key went on", func() bool { return u.fake.valueOf("b") == "later" })
	held.release <- nil
	<-leaver.flow.news
	later.expect("the later writes", strings.Join(later.receiveMany(2), " "), "+OK +OK")
	later.play("GET a => 'later'")
}

// Their input never lets up, and is more than the gateway reads ahead.
func TestLoadsOfABusyTagAllSucceed(t *testing.T) {
	const loadBytes = 80 << 20
	for _, size := range []int{8 << 10, 1 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			_, addr := newFake().serveGateway(t, Options{})
			var loads sync.WaitGroup
			for range 2 {
				c, command := dial(t, addr), encode("SET", "{a}large", strings.Repeat("v", size))
				loads.Go(func() {
					for range loadBytes / size {
						_, _ = io.WriteString(c.Conn, command) // If it fails, replies are missing.
					}
				})
				loads.Go(func() {
					want := strings.Repeat("+OK\r\n", loadBytes/size)
					if got, err := io.ReadAll(io.LimitReader(c.Conn, int64(len(want)))); string(got) != want {
						t.Errorf("a load got %.200q, %v", strings.ReplaceAll(string(got), "+OK\r\n", ""), err)
					}
				})
			}
			done := make(chan struct{})
			go func() { loads.Wait(); close(done) }()
			for c, n := dial(t, addr), 1; ; n++ {
				c.expect("a small write", c.do("INCR {a}n"), fmt.Sprint(":", n))
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
}

// BenchmarkGuardOfAWrite times all that a flight of one write does about hang-ups.
func BenchmarkGuardOfAWrite(b *testing.B) {
	s, addr := newFake().serveGateway(b, Options{})
	dial(b, addr).do("PING")
	seat, j := s.leavers.open[1], &job{kind: plainWrite, step: step{ops: []shard.Op{{Key: []byte("k")}}}}
	flights := []*flight{{}}
	claim := &flights[0].lane.claim
	for b.Loop() {
		seat.queue(j, 1)
		claim.tags = appendTags(nil, j)
		seat.claim(flights)
		if _, refusal := seat.start(claim.tags); refusal != nil {
			b.Fatal(refusal)
		}
		seat.end(claim.tags)
		seat.release(claim)
		seat.queue(j, -1)
	}
}

func TestAReplyEndsAlthoughTheBacklogBehindItHasNoCommand(t *testing.T) {
	u, c, _ := stalledGateway(t)
	if err := c.stream.keep([]byte("PING\r\n" + strings.Repeat(strings.Repeat(" ", 1<<10)+"\r\n", 2*swampedBytes>>10))); err != nil {
		t.Fatal(err)
	}
	go c.serve()
	u.expect("the reply", u.receive(), "+PONG")
}
