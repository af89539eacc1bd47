package resp

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// commitTime makes a pipeline of some hundred transactions outlast a timeout.
const commitTime = 20 * time.Millisecond

// transactions are each a request of their own, and those of a tag share a window.
func transactions(n, valueBytes int, tags ...string) string {
	var all strings.Builder
	for i := range n {
		fmt.Fprintf(&all, "MULTI\r\nSET {%s}k %s\r\nINCR {%[1]s}n\r\nEXEC\r\n", tags[i%len(tags)], strings.Repeat("v", valueBytes))
	}
	return all.String()
}

func TestAPipelineStopsWhenItsClientTimesOut(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		valueBytes int
		timeout    time.Duration
		halfCloses bool  // As a proxy does for a client that has closed.
		mayStart   int32 // Before a reply has drawn the reset.
	}{
		"its hang-up comes":                {valueBytes: 1, timeout: longGap + 200*time.Millisecond, halfCloses: true},
		"it has a short timeout":           {valueBytes: 1, timeout: slowPipeline + 200*time.Millisecond, mayStart: 1},
		"its hang-up is behind more input": {valueBytes: 1000, timeout: slowPipeline + 200*time.Millisecond, mayStart: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnserved(t, Options{})
			var late atomic.Int32
			closed, began := false, sync.OnceValue(time.Now)
			u.fake.intercept = func(*wire.Request) *wire.Refusal {
				time.Sleep(commitTime)
				switch caller := link.CallerOf(u.socket); {
				case closed:
					late.Add(1)
				case test.halfCloses && caller.Silent > test.timeout:
					u.hangUp(t)
					closed = true
				case !test.halfCloses && time.Since(began()) > test.timeout:
					closed = u.Close() == nil
					time.Sleep(commitTime)
				}
				return nil
			}
			_ = u.Conn.(*net.TCPConn).SetWriteBuffer(1 << 20)
			go func() {
				_, _ = io.WriteString(u.Conn, transactions(400, test.valueBytes, "a"))
				_, _ = io.Copy(io.Discard, u.Conn)
			}()
			if u.accept().serve(); !closed || late.Load() > test.mayStart {
				t.Errorf("%d writes started after the hang-up (%v)", late.Load(), closed)
			}
		})
	}
}

// piecemeal gives so many bytes at most in one read, as a connection with TLS does.
type piecemeal struct {
	*net.TCPConn
	most int
}

func (p piecemeal) Read(into []byte) (int, error) {
	return p.TCPConn.Read(into[:min(len(into), p.most)])
}

func TestABatchWithRoomToSpareMayNotBeThePipelinesLast(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ mostRead, readAhead int }{
		"some was read ahead":           {mostRead: maxReadBytes, readAhead: 1000},
		"less than was asked for":       {mostRead: 500, readAhead: 1000},
		"a read takes only some pieces": {mostRead: crowdedReadBytes},
	} {
		t.Run(name, func(t *testing.T) {
			u, pipeline := newUnserved(t, Options{}), transactions(1700, 1, "a")
			u.send(pipeline)
			eventually(t, "the pipeline has come", func() bool { return link.Unread(u.socket) == len(pipeline) })
			c := newConn(u.server, piecemeal{u.socket.(*net.TCPConn), test.mostRead}, 1)
			c.stream.buf = make([]byte, 0, 2*crowdedReadBytes)
			takeBatch := func() (owedSince shard.Instant) {
				if test.readAhead > 0 && c.stream.readAhead(make([]byte, test.readAhead)) != nil || c.receive() != nil {
					t.Fatal("the input has ended")
				}
				c.beginBatch()
				c.stream.start = len(c.stream.buf)
				return c.presence.owedSince
			}
			began := takeBatch()
			for link.Unread(u.socket) > 0 {
				if takeBatch() != began {
					t.Fatalf("the client's wait began anew after %d of %d bytes", c.stream.received, len(pipeline))
				}
			}
			u.send("PING\r\n")
			if takeBatch() == began {
				t.Error("a later command counts as part of the pipeline")
			}
		})
	}
}

// A script has closed its sending half behind its last command, and reads on.
func TestASlowPipelineOfAClientThatStillReadsRunsOnce(t *testing.T) {
	t.Parallel()
	const each = int(longGap/commitTime) + 25
	for name, test := range map[string]struct {
		order string
		tags  []string
		bytes int
	}{
		"a small one":         {"ALL", []string{"a"}, 1},
		"a large one":         {"ALL", []string{"a"}, 2000},
		"shards side by side": {"SHARD", []string{"a", "b"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, n := newUnserved(t, Options{}), each*len(test.tags)
			u.fake.intercept = func(*wire.Request) *wire.Refusal {
				time.Sleep(commitTime)
				return nil
			}
			go func() {
				_, _ = io.WriteString(u.Conn, "CS.ORDER "+test.order+"\r\n"+transactions(n, test.bytes, test.tags...))
				u.closeWrite()
			}()
			go u.accept().serve()
			u.receive()
			for i := range n {
				u.expect("a transaction", u.receiveMany(4)[3], fmt.Sprintf("[+OK :%d]", i/len(test.tags)+1))
			}
		})
	}
}

func TestAScriptThatIsSlowToReadHasNotTimedOut(t *testing.T) {
	t.Parallel()
	const reads = 40
	u := newUnserved(t, Options{})
	writer := u.fake.connect(t)
	writer.send(encode("SET", "large", strings.Repeat("v", 500_000)))
	writer.expect("the large value", writer.receive(), "+OK")
	u.send("READONLY\r\n" + strings.Repeat("GET large\r\n", reads) + "SET a 1\r\n")
	u.hangUp(t)
	go u.accept().serve()
	time.Sleep(longGap + slowPipeline/2)
	u.expect("the write", u.receiveMany(reads + 2)[reads+1], "+OK")
}

// The client takes its replies slowly, and then times out on the write behind them.
func TestAWriteIsNotRepeatedForASlowReaderThatHasTimedOut(t *testing.T) {
	t.Parallel()
	const reads = 40
	u := newUnserved(t, Options{Timeout: time.Minute})
	writer := u.fake.connect(t)
	writer.send(encode("SET", "large", strings.Repeat("v", 500_000)))
	writer.expect("the large value", writer.receive(), "+OK")
	started := make(chan struct{})
	u.server.backend.router = secondTry{u.fake, func() {
		close(started)
		eventually(t, "the hang-up has come", func() bool { return link.CallerOf(u.socket).Gone })
	}}
	u.send("READONLY\r\n" + strings.Repeat("GET large\r\n", reads) + "SET a 1\r\n")
	go u.accept().serve()
	time.Sleep(longGap + slowPipeline/2)
	u.receiveMany(reads + 1)
	<-started
	u.closeWrite()
	u.expect("the write", u.receive(), "-UNAVAILABLE ...")
}

// The server stalls for less than a pause that it would notice.
func TestAWriteIsNotRunForAClientWhoseShortTimeoutHasPassed(t *testing.T) {
	t.Parallel()
	for _, gateway := range []bool{false, true} {
		for waited, stored := range map[time.Duration]bool{0: true, 3 * quietTime: false} {
			u := newUnserved(t, Options{Gateway: gateway})
			u.send("SET a old\r\n")
			time.Sleep(waited)
			u.hangUp(t)
			time.Sleep(2 * quietTime)
			u.accept().serve()
			u.expectStored(t, "a", stored)
		}
	}
}

// The courier sends the first replies, and the client's kernel acknowledges them long after its hang-up.
func TestAPromptHalfCloseBehindSlowReadsIsNoTimeout(t *testing.T) {
	t.Parallel()
	u := newUnserved(t, Options{})
	node := &longShards{fakeCluster: u.fake}
	u.server, _ = node.serve(t, Options{Local: node})
	u.send("PING\r\nDBSIZE\r\nSET a 1\r\n")
	u.hangUp(t)
	time.Sleep(quietTime / 5)
	time.AfterFunc(4*replyDelay, func() { node.ended.Store(true) })
	u.accept().serve()
	u.expectStored(t, "a", true)
}
