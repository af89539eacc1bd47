package resp

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// dialWriter uses TLS and a token if the cluster needs them.
func dialWriter(t *testing.T, cluster *devcluster.Cluster, addr string) *client {
	c := dial(t, addr)
	if cluster.Credentials != nil {
		c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true})
		c.replies = bufio.NewReader(c.Conn)
		token, _ := os.ReadFile(filepath.Join(cluster.ClientCredentials(), auth.TokenFile))
		c.play("AUTH " + strings.TrimSpace(string(token)) + " => +OK")
	}
	return c
}

func muteToAll(cluster *devcluster.Cluster) (cut fault.Rules) {
	for _, n := range cluster.Nodes {
		cut.MuteTo = append(cut.MuteTo, shard.NodeID(n.Name))
	}
	return cut
}

func TestAWriteThatIsHeldOnItsWayDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	kinds := []struct{ given, later, check string }{
		{"SET KEY old", "SET KEY new => +OK", "GET KEY => 'new'"},
		{"SET KEY old", "DEL KEY => #", "EXISTS KEY => :0"},
		{"SET KEY old", "CS.DELTAG TAG => ...", "EXISTS KEY => :0"},
		{"DEL KEY", "SET KEY new => +OK", "GET KEY => 'new'"},
		{"CS.DELTAG TAG", "SET KEY new => +OK", "GET KEY => 'new'"},
		{"HSET KEY f old", "HSET KEY f new => #", "HGET KEY f => 'new'"},
		{"CS.SET KEY old ID KEY\r\nCS.SET KEY older", "SET KEY new => +OK", "GET KEY => 'new'"},
		{"MULTI\r\nSET KEY2 old\r\nSET KEY old\r\nEXEC", "SET KEY new => +OK", "GET KEY => 'new'"},
	}
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, GatewaysPerRegion: 1, Faults: true, Secure: secure})
			follower, other := cluster.Nodes[3], dialWriter(t, cluster, cluster.Nodes[0].RESP)
			servers := []string{follower.RESP, cluster.Gateways[0].RESP} // The follower forwards the gateway's writes.
			clients := make([]*client, 10*len(kinds))                    // So many that some share an entry.
			for i := range clients {
				clients[i] = dialWriter(t, cluster, servers[i/len(kinds)%len(servers)])
				clients[i].play("SET warm 1 => +OK")
			}
			patient := []*client{dialWriter(t, cluster, servers[0]), dialWriter(t, cluster, servers[1])}
			spell := func(i int, script string) string {
				return strings.NewReplacer("KEY", fmt.Sprintf("{t%d}k", i), " TAG", fmt.Sprint(" t", i)).Replace(script)
			}
			if err := follower.SetFaults(muteToAll(cluster)); err != nil {
				t.Fatal(err)
			}
			for i, c := range clients {
				c.send(spell(i, kinds[i%len(kinds)].given) + "\r\n")
			}
			time.Sleep(3 * quietTime) // Their timeout.
			var later, checks []string
			for i, c := range clients {
				_ = c.Close()
				later, checks = append(later, spell(i, kinds[i%len(kinds)].later)), append(checks, spell(i, kinds[i%len(kinds)].check))
			}
			for _, c := range patient {
				c.send("INCR n\r\n")
			}
			time.Sleep(quietTime)
			other.playAtOnce(strings.Join(later, "\n") + "\nINCR n => #")
			if err := follower.SetFaults(fault.Rules{}); err != nil {
				t.Fatal(err)
			}
			for _, c := range patient { // Their writes were held behind the others.
				c.expect("a client that waits", c.receive(), "#")
			}
			other.playAtOnce(strings.Join(checks, "\n") + "\nGET n => '3'")
		})
	}
}

// The client hangs up and writes again within about a millisecond, which is inside the grace.
func TestAWriteThatIsHeldOnItsWayDoesNotUndoOneRightBehindIt(t *testing.T) {
	t.Parallel()
	bug := knownbug.LimitAtTimes(t, "write-within-the-grace-lands-later", "ended as 'old'")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	follower, other := cluster.Nodes[3], dial(t, cluster.Nodes[0].RESP)
	patient := dial(t, follower.RESP)
	patient.play("SET warm 1 => +OK")
	if err := follower.SetFaults(muteToAll(cluster)); err != nil {
		t.Fatal(err)
	}
	keys := strings.Fields("a b c d e f g h")
	for _, key := range keys {
		c := dial(t, follower.RESP)
		c.play("PING => +PONG")
		c.send("SET " + key + " old\r\n")
		time.Sleep(time.Millisecond)
		_ = c.Close()
		other.play("SET " + key + " new => +OK")
	}
	if err := follower.SetFaults(fault.Rules{}); err != nil {
		t.Fatal(err)
	}
	patient.play("SET behind 1 => +OK")
	for _, key := range keys {
		if got := other.do("GET %s", key); got != "'new'" {
			bug.Errorf("%s ended as %s", key, got)
		}
	}
}

// The node comes to each write a little late, but too little to notice a stall. So the timeout seems to follow at once.
func TestATimedOutWriteOverTLSThatIsReadLateDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	const late, timeout = 40 * time.Millisecond, 125 * time.Millisecond
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true, Secure: true})
	follower := cluster.Nodes[3]
	other, patient := dialWriter(t, cluster, cluster.Nodes[0].RESP), dialWriter(t, cluster, follower.RESP)
	patient.play("SET warm 1 => +OK")
	if err := follower.SetFaults(muteToAll(cluster)); err != nil {
		t.Fatal(err)
	}
	keys := strings.Fields("a b c d e f g h i j")
	for _, key := range keys {
		c := dialWriter(t, cluster, follower.RESP)
		follower.Pause()
		c.send("SET " + key + " old\r\n")
		time.Sleep(late)
		follower.Resume()
		time.Sleep(timeout - late)
		_ = c.Close()
	}
	time.Sleep(3 * quietTime) // Far beyond the grace.
	for _, key := range keys {
		other.play("SET " + key + " new => +OK")
	}
	if err := follower.SetFaults(fault.Rules{}); err != nil {
		t.Fatal(err)
	}
	patient.play("SET behind 1 => +OK")
	time.Sleep(3 * quietTime) // For the repeats.
	for _, key := range keys {
		if got := other.do("GET %s", key); got != "'new'" {
			t.Errorf("%s ended as %s", key, got)
		}
	}
}

// endOfTLS stands for the bytes that come with a hang-up.
const endOfTLS = "\r\n"

// newPolled is a client of a server that takes it to have TLS, and a way to accept it.
func newPolled(t *testing.T) (u unserved, accept func() *conn) {
	u = newUnserved(t, Options{Authorize: func(string) *auth.Rights { return auth.ReadWrite.Rights() }})
	u.socket = link.Adopt(u.socket)
	t.Cleanup(func() { _ = u.socket.Close() })
	return u, func() *conn {
		c := u.accept()
		c.presence.pauses = new(pauses) // Only this connection is late, and the pulse shows nothing.
		return c
	}
}

// takeBatch reads what has come, and looks at the client as a write does.
func takeBatch(t *testing.T, c *conn) {
	if err := c.receive(); err != nil {
		t.Fatal(err)
	}
	c.presence.beginBatch(false)
	c.presence.ask()
}

// A slow machine only makes these timeouts longer.
func TestATimeoutOverTLSIsNoHalfCloseHoweverLateItsWriteIsRead(t *testing.T) {
	t.Parallel()
	for _, story := range []string{
		"accept login write wait read wait end hang-up",
		"accept login write wait wait end read hang-up",
		"accept login write wait wait end hang-up read",
		"write wait accept read wait end hang-up",
		"write wait wait end hang-up accept read",
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			u, accept := newPolled(t)
			var c *conn
			arrive := func(input string) {
				before := link.CallerOf(u.socket).Received
				u.send(input)
				eventually(t, "the input has come", func() bool { return link.CallerOf(u.socket).Received > before })
			}
			steps := map[string]func(){
				"accept":  func() { c = accept() },
				"login":   func() { u.send("AUTH token\r\n"); c.serveBatch() },
				"write":   func() { arrive("SET k old\r\n") },
				"wait":    func() { time.Sleep(3 * quietTime / 4) },
				"read":    func() { takeBatch(t, c) },
				"end":     func() { arrive(endOfTLS) },
				"hang-up": func() { u.hangUp(t) },
			}
			for step := range strings.FieldsSeq(story) {
				steps[step]()
			}
			if c.presence.ask(); !c.presence.mayHaveLeft() {
				t.Error("the client was taken for a script")
			}
		})
	}
}

// A stall of the machine rightly leaves a doubt, so one clear case is enough.
func TestAHalfCloseOverTLSOnAnIdleConnectionLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	eventually(t, "a script is known for one", func() bool {
		u, accept := newPolled(t)
		c := accept()
		u.send("AUTH token\r\n")
		c.serveBatch()
		resumed := make(chan struct{})
		if !link.Park(u.socket, func() { close(resumed) }) {
			return false // A stale event of a reused descriptor has come.
		}
		time.Sleep(2 * quietTime)
		u.send("SET k 1\r\n" + endOfTLS)
		u.hangUp(t)
		<-resumed
		takeBatch(t, c)
		return !c.presence.mayHaveLeft()
	})
}

// The server comes to the connection late.
func TestAHalfCloseOverTLSThatIsSeenLateStillWrites(t *testing.T) {
	t.Parallel()
	for _, gateway := range []bool{false, true} {
		u := newUnserved(t, Options{Gateway: gateway, Authorize: func(string) *auth.Rights { return auth.ReadWrite.Rights() }})
		u.send("AUTH token\r\nSET a 1\r\nSET b 1\r\n")
		u.hangUp(t)
		time.Sleep(2 * quietTime)
		u.accept().serve()
		u.expect("the script", strings.Join(u.receiveMany(3), " "), "+OK +OK +OK")
	}
}

// The server is slow over a script's first part. Then comes the rest of the script, or only what stands for the end of TLS.
func TestTheEndOfALongScriptOverTLSIsToldFromATimeout(t *testing.T) {
	t.Parallel()
	for rest, unclear := range map[string]bool{strings.Repeat("SET b 1\r\n", 100): false, endOfTLS: true} {
		u := newUnserved(t, Options{Authorize: func(string) *auth.Rights { return auth.ReadWrite.Rights() }})
		c := u.accept()
		p := &c.presence
		p.pauses = new(pauses) // The test's own machine may stall.
		u.send("AUTH token\r\nSET a 1\r\n")
		c.serveBatch()
		p.owedSince = p.owedSince.Add(-10 * quietTime)
		u.send("SET a 2\r\n")
		eventually(t, "the next part has come", func() bool { return link.Unread(u.socket) > 0 })
		began := time.Now()
		if err := c.receive(); err != nil {
			t.Fatal(err)
		}
		u.send(rest)
		u.hangUp(t)
		p.ask()
		if got := p.mayHaveLeft(); got != unclear && (unclear || time.Since(began) < quietTime) {
			t.Errorf("after %d more bytes, the client may have left: %v", len(rest), got)
		}
	}
}

func TestAScriptOverTLSOutlastsAStallAndAFailover(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "failover-cuts-a-tls-script", "the script got -UN")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Secure: true})
	follower := cluster.Nodes[3]
	script := dialWriter(t, cluster, follower.RESP)
	follower.Pause()
	script.send("SET k 1\r\n")
	secure := script.Conn.(*tls.Conn)
	if err := errors.Join(secure.CloseWrite(), secure.NetConn().(*net.TCPConn).CloseWrite()); err != nil {
		t.Fatal(err)
	}
	cluster.Nodes[0].Kill()
	time.Sleep(2 * quietTime)
	follower.Resume()
	if got := script.receive(); got != "+OK" {
		bug.Errorf("the script got %s", got)
	}
}
