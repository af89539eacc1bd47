package resp

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

// largest returns the largest number that a pattern captures in a text, or -1.
func largest(text, pattern string) float64 {
	most := -1.0
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		n, _ := strconv.ParseFloat(match[1], 64)
		most = max(most, n)
	}
	return most
}

func (c *client) loggedTime(key string) time.Duration {
	return time.Duration(largest(c.do("SLOWLOG GET -1"), `:(\d+) \['get' '`+key+`'`)) * time.Microsecond
}

// It follows the runbook, from status to the client that is the cause.
func TestSlowReadsShowEverywhere(t *testing.T) {
	t.Parallel()
	const reads = 64
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, GatewaysPerRegion: 1})
	statusSays := func(words string) func() bool {
		return func() bool {
			out, _ := exec.Command(devclustertest.Binary(t), "status", "--addr", cluster.Addr()).Output()
			time.Sleep(200 * time.Millisecond)
			return strings.Contains(string(out), words)
		}
	}
	node, gateway := cluster.Nodes[0], cluster.Gateways[0]
	for addr, url := range map[string]string{node.RESP: node.URL, gateway.RESP: gateway.URL} {
		reader, operator := dial(t, addr), dial(t, addr)
		eventually(t, "the value is stored", func() bool {
			reader.send(encode("SET", "big", strings.Repeat("v", 1<<20)))
			return reader.receive() == "+OK"
		})
		reader.play("CLIENT SETNAME sluggish => +OK")
		reader.send(strings.Repeat(encode("GET", "big"), reads))
		eventually(t, "CLIENT LIST shows the wait", func() bool {
			return largest(operator.do("CLIENT LIST"), `name=sluggish .* waiting-ms=(\d+)`) >= float64(wire.LongWait.Milliseconds())
		})
		if addr == node.RESP {
			eventually(t, "status warns", statusSays("clients have lately waited over 2s"))
		}
		reader.receiveMany(reads)
		if got := reader.loggedTime("big"); got < wire.LongWait {
			t.Errorf("%s logged %v", addr, got)
		}
		reply, err := http.Get(url + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		text, _ := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		all, quick := largest(string(text), `command_duration_seconds_count (\S+)`), largest(string(text), `command_duration_seconds_bucket\{le="1.048576"\} (\S+)`)
		if quick < 0 || all-quick < reads {
			t.Errorf("%s counts %v commands, and %v of them as quick", addr, all, quick)
		}
	}
	time.Sleep(wire.LongWaitShown)
	eventually(t, "the warning ends", statusSays("Healthy"))
}

func TestTheTimeInASocketCounts(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, GatewaysPerRegion: 1})
	gateway := cluster.Gateways[0]
	c := dial(t, gateway.RESP)
	c.play("PING => +PONG")
	gateway.Pause()
	c.send(encode("GET", "k"))
	time.Sleep(wire.LongWait + time.Second)
	gateway.Resume()
	c.receive()
	if got := c.loggedTime("k"); got < wire.LongWait {
		t.Errorf("a read that lay through a pause was logged with %v", got)
	}
}

func TestACommandIsTimedFromBeforeTheBatchesAheadOfIt(t *testing.T) {
	const wait, pings = 300 * time.Millisecond, 2 * minReadBytes / len("PING\r\n")
	s, addr := newFake().serve(t, Options{})
	c := dial(t, addr)
	c.send(encode("SET", "big", strings.Repeat("v", 1<<20)))
	c.receive()
	c = dial(t, addr) // Its buffer is small.
	c.send(strings.Repeat("GET big\r\n", 64) + strings.Repeat("PING\r\n", pings))
	eventually(t, "the replies are held up", func() bool { return s.LongestWait() > 2*wait })
	c.receiveMany(64 + pings)
	c.do("PING")
	slow := 0
	for _, e := range s.slow.shownTo(&login{access: auth.Admin}) {
		if e.took > wait {
			slow += e.batch.commands
		}
	}
	if slow < 64+pings {
		t.Errorf("only %d of %d commands count as slow", slow, 64+pings)
	}
}

func TestAKilledClientHearsOfEveryWriteThatItMade(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, GatewaysPerRegion: 1})
	for key, addr := range []string{cluster.Nodes[0].RESP, cluster.Gateways[0].RESP} {
		victim, operator := dial(t, addr), dial(t, addr)
		victim.play("CLIENT SETNAME victim => +OK")
		victim.send(strings.Repeat(fmt.Sprintf("INCR %d\r\nPING\r\n", key), 2000))
		first := victim.receive()
		operator.play("CLIENT KILL NAME victim => :1")
		count := func() (stored float64) {
			eventually(t, "the counter is read", func() bool {
				stored = largest(operator.do("INCRBY %d 0", key), `^:(\d+)`)
				return stored >= 0
			})
			return stored
		}
		atKill := count()
		rest, err := io.ReadAll(victim.replies)
		if err != nil {
			t.Fatal(err)
		}
		replies := first + "\r\n" + string(rest)
		confirmed, doubts := max(0, largest(replies, `(?m)^:(\d+)`)), float64(strings.Count(replies, "-UNKNOWN"))
		stored := count()
		if stored > atKill+1 { // Each PING keeps the next write from starting.
			t.Errorf("%s made %v increments after the kill", addr, stored-atKill)
		}
		if stored < confirmed || stored > confirmed+doubts {
			t.Errorf("%s confirmed %v increments and left %v in doubt, but made %v", addr, confirmed, doubts, stored)
		}
	}
}

func TestTokensLimitWhoSeesAndKillsWhom(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, GatewaysPerRegion: 1, Secure: true})
	for _, addr := range []string{cluster.Nodes[0].RESP, cluster.Gateways[0].RESP} {
		as := func(holder, name string) *client {
			c := dial(t, addr)
			c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true})
			c.replies = bufio.NewReader(c.Conn)
			c.play("CLIENT LIST => -NOAUTH...\nSLOWLOG GET => -NOAUTH...\nCLIENT KILL TYPE normal => -NOAUTH...")
			token, _ := os.ReadFile(filepath.Join(auth.Master(filepath.Dir(cluster.Credentials.Dir())).Client(holder), auth.TokenFile))
			c.play("AUTH " + strings.TrimSpace(string(token)) + " => +OK\nCLIENT SETNAME " + name + " => +OK")
			c.do("GET key-of-%s", name)
			c.do("PING") // The read is logged before this is answered.
			return c
		}
		admin := as("admin", "boss")
		admin.play("CONFIG SET slowlog-log-slower-than 0 => +OK")
		reader, writer, twin := as("read-only", "reader"), as("read-write", "writer"), as("read-write", "twin")
		for viewer, want := range map[*client]string{admin: "boss reader writer twin", reader: "reader", writer: "writer twin"} {
			for _, command := range []string{"CLIENT LIST", "SLOWLOG GET -1"} {
				shown := viewer.do("%s", command)
				for _, name := range []string{"boss", "reader", "writer", "twin"} {
					if strings.Contains(shown, name) != strings.Contains(want, name) {
						t.Errorf("%s should show only %s, and is wrong about %s: %s", command, want, name, shown)
					}
				}
			}
		}
		reader.play(`CLIENT KILL TYPE normal => -NOPERM...
			ROLE => ['master' :0 []]
			CONFIG GET SlowLog-m* => ['slowlog-max-len' '128']
			INFO => '...run_id:...used_memory:...maxmemory:...total_commands_processed:...role:master...used_cpu_user:...'`)
		writer.play(`SLOWLOG RESET => -NOPERM...
			CONFIG SET slowlog-log-slower-than 1 => -NOPERM...
			CLIENT KILL NAME boss => :0
			CLIENT KILL TYPE normal => :1`)
		twin.expectClosed()
		as("read-write", "nameless").play(`CLIENT SETNAME "" => +OK`)
		writer.play(`CLIENT KILL NAME "" => :0`)
		admin.play("CLIENT KILL " + reader.LocalAddr().String() + " => +OK")
		reader.expectClosed()
		writer.play("SUBSCRIBE news => ['subscribe' 'news' :1]")
		eventually(t, "the subscriber is killed", func() bool { return admin.do("CLIENT KILL TYPE pubsub") == ":1" })
		writer.expectClosed()
	}
}
