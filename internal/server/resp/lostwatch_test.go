package resp

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const asIoredis = "CLIENT SETINFO LIB-NAME ioredis => +OK\n"

// setInMulti is the script of a transaction, without the reply to its EXEC.
func setInMulti(key string) string { return aloneInMulti("SET " + key + " 1") }

func aloneInMulti(command string) string { return "MULTI => +OK\n" + command + " => +QUEUED\nEXEC => " }

func TestATransactionThatLostItsWatchFails(t *testing.T) {
	const lost = "-CONFLICT ...WATCH...\n"
	for name, script := range map[string]string{
		"it writes the key":           asIoredis + setInMulti("{u}a") + lost + "GET {u}a => $-1\n" + setInMulti("{u}a") + "[+OK]",
		"it writes another":           asIoredis + setInMulti("{u}b") + lost,
		"it has a second watch":       asIoredis + "WATCH {u}b => +OK\n" + setInMulti("{u}a") + lost,
		"it stores from the key":      asIoredis + "WATCH {u}b => +OK\n" + aloneInMulti("SUNIONSTORE {u}b {u}a") + lost,
		"it moves to the key":         asIoredis + "WATCH {u}b => +OK\n" + aloneInMulti("SMOVE {u}b {u}a m") + lost,
		"it has watched anew":         asIoredis + "WATCH {u}a => +OK\n" + setInMulti("{u}b") + "[+OK]",
		"it has given the watch up":   asIoredis + "UNWATCH => +OK\n" + setInMulti("{u}a") + "[+OK]",
		"nobody has watched its tag":  asIoredis + setInMulti("u") + "[+OK]",
		"it is another program's":     "CLIENT SETNAME other => +OK\n" + asIoredis + setInMulti("{u}a") + "[+OK]",
		"it is another library's too": "CLIENT SETINFO LIB-NAME redis-py => +OK\n" + setInMulti("{u}a") + "[+OK]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, gateway := range []bool{false, true} {
				f := newFake()
				var now atomic.Int64
				now.Store(markPeriod.Milliseconds() - 1)
				connect := func() *client {
					_, addr := f.serve(t, Options{
						Gateway:   gateway,
						TimeOfDay: func() walltime.Span { return walltime.Exactly(shard.WallTime(now.Load())) },
					})
					return dial(t, addr)
				}
				connect().play(asIoredis + "WATCH {u}a => +OK")
				now.Add(markLife.Milliseconds())
				connect().play(script)
			}
		})
	}
}

func TestTheMarkOfAWatchOutlastsItsNodeAndItsPrimary(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	dial(t, cluster.Nodes[0].RESP).play(asIoredis + "WATCH k => +OK")
	for _, n := range cluster.Nodes {
		n.Kill()
		if err := n.Restart(); err != nil {
			t.Fatal(err)
		}
		devclustertest.WaitReady(t, cluster)
	}
	dial(t, cluster.Nodes[1].RESP).play(asIoredis + setInMulti("k") + "-CONFLICT ...")
	dial(t, cluster.Nodes[1].RESP).play(asIoredis + setInMulti("other") + "[+OK]")
}

func TestATransactionThatLostItsWatchFailsWhateverItsLibrary(t *testing.T) {
	bug := knownbug.Limit(t, "lost-watch-leaves-no-mark", "ran unguarded")
	f := newFake()
	f.connect(t).play("WATCH k => +OK")
	f.connect(t).play("SET k 2 => +OK")
	if got := f.connect(t).pipeline("MULTI", "SET k 1", "EXEC")[2]; got == "[+OK]" {
		bug.Error("the transaction of a library that gives no name ran unguarded")
	}
}

func TestAWatchThatHasEndedFailsNobody(t *testing.T) {
	for _, end := range []string{setInMulti("{u}a") + "[+OK]", "UNWATCH => +OK", "MULTI => +OK\nDISCARD => +OK", "RESET => +RESET", "QUIT => +OK"} {
		for _, gateway := range []bool{false, true} {
			f := newFake()
			_, here := f.serve(t, Options{Gateway: gateway})
			_, there := f.serve(t, Options{Gateway: gateway})
			for _, addr := range []string{here, there, here, here} {
				dial(t, addr).play(asIoredis + "WATCH {u}a => +OK\n" + end)
			}
			for _, addr := range []string{here, there} {
				dial(t, addr).play(asIoredis + setInMulti("{u}visits") + "[+OK]")
				dial(t, addr).play(asIoredis + "WATCH {u}b => +OK\n" + setInMulti("{u}a") + "[+OK]")
			}
		}
	}
}

func TestAServerTellsItsOpenWatchesFromItsLostOnes(t *testing.T) {
	_, addr := newFake().serve(t, Options{})
	holder := dial(t, addr)
	holder.play(asIoredis + "WATCH k => +OK")
	dial(t, addr).play(asIoredis + setInMulti("k") + "[+OK]")
	hangUpAndAwaitEnd(t, addr, "WATCH k")
	dial(t, addr).play(asIoredis + setInMulti("k") + "-CONFLICT ...")
}

// hangUpAndAwaitEnd sends a command as ioredis, and returns once the server has seen its connection end.
func hangUpAndAwaitEnd(t *testing.T, addr, command string) {
	t.Helper()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	replies := make([]byte, len("+OK\r\n+OK\r\n"))
	_, sent := io.WriteString(socket, "CLIENT SETINFO LIB-NAME ioredis\r\n"+command+"\r\n")
	_, read := io.ReadFull(socket, replies)
	closed := socket.(*net.TCPConn).CloseWrite()
	_, ended := io.Copy(io.Discard, socket)
	if err := errors.Join(sent, read, closed, ended); err != nil || string(replies) != "+OK\r\n+OK\r\n" {
		t.Fatalf("%q, %v", replies, err)
	}
}

func TestWatchesThatEndDoNotHideALostOne(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	for i := range 11 {
		if i == 7 {
			hangUpAndAwaitEnd(t, cluster.Nodes[1].RESP, "WATCH k")
		}
		dial(t, cluster.Nodes[i%2].RESP).play(asIoredis + "WATCH k other => +OK\nUNWATCH => +OK")
	}
	dial(t, cluster.Nodes[2].RESP).play(asIoredis + setInMulti("k") + "-CONFLICT ...")
	dial(t, cluster.Nodes[0].RESP).play(asIoredis + setInMulti("k") + "-CONFLICT ...")
	dial(t, cluster.Nodes[2].RESP).play(asIoredis + setInMulti("other") + "[+OK]")
}

func TestATransactionThatNeverHadAWatchRuns(t *testing.T) {
	bug := knownbug.Limit(t, "unended-watch-fails-others", "CONFLICT")
	f := newFake()
	_, addr := f.serve(t, Options{})
	hangUpAndAwaitEnd(t, addr, "WATCH abandoned")
	dial(t, addr).play(asIoredis + "WATCH open => +OK")
	for _, key := range []string{"abandoned", "open"} {
		if got := f.connect(t).pipeline("CLIENT SETINFO LIB-NAME ioredis", "MULTI", "SET "+key+" 1", "EXEC")[3]; got != "[+OK]" {
			bug.Errorf("beside another server's %s watch: %s", key, got)
		}
	}
}

func TestFirstTransactionsDoNotWaitForEachOther(t *testing.T) {
	f := newFake()
	a, b := f.connect(t), f.connect(t)
	a.play(asIoredis + "WATCH {u}a => +OK")
	b.play(asIoredis + "WATCH {u}b => +OK")
	var both sync.WaitGroup
	for key, c := range map[string]*client{"{u}b": a, "{u}a": b} {
		both.Go(func() {
			if got := c.pipeline("MULTI", "SET "+key+" 1", "EXEC")[2]; got[0] == '-' {
				t.Errorf("the write of %s got %s", key, got)
			}
		})
	}
	both.Wait()
}

// The reply to EXEC is lost, so ioredis sends all that has had none on a new connection.
func TestATransactionThatIsSentAgainWithoutItsWatchFails(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	connect := func(node int) *client { return dial(t, cluster.Nodes[node].RESP) }
	for node, unanswered := range []string{"", "WATCH b => +OK\n"} {
		first := connect(0)
		first.play(asIoredis + "WATCH a => +OK")
		connect(2).play("SET a changed => +OK")
		first.playAtOnce(unanswered + setInMulti("a") + "*-1")
		connect(node).play(asIoredis + unanswered + setInMulti("a") + "-...WATCH...\nGET a => 'changed'")
	}
	connect(0).play(asIoredis + "WATCH forgotten => +OK\nWATCH a => +OK\n" + setInMulti("a") + "[+OK]")
	connect(1).play(asIoredis + "WATCH a => +OK\n" + setInMulti("a") + "[+OK]")
}

func TestWatchesThatHaveEndedCostATransactionOneRoundTrip(t *testing.T) {
	f := newFake()
	for range 4 {
		s, addr := f.serve(t, Options{})
		dial(t, addr).play(asIoredis + strings.Repeat("WATCH {u}a => +OK\n"+setInMulti("{u}a")+"[+OK]\n", 4) + "QUIT => +OK")
		s.Close() // It waits for the marks.
	}
	var trips atomic.Int32
	f.locked(func() {
		f.intercept = func(*wire.Request) *wire.Refusal {
			trips.Add(1)
			return nil
		}
	})
	if f.connect(t).play(asIoredis + setInMulti("{u}b") + "[+OK]"); trips.Load() != 2 {
		t.Errorf("the transaction took %d requests", trips.Load())
	}
}
