package resp

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOversizedCommandsLeaveTheConnectionUsable(t *testing.T) {
	c := newFake().connect(t)
	full := strings.Repeat("v", shard.MaxValueBytes)
	for name, words := range map[string][]string{
		"value":      {"SET", "k", full + "v", "EX", "10"},
		"key":        {"SET", full[:shard.MaxKeyBytes+1], "v"},
		"read key":   {"GET", full[:shard.MaxKeyBytes+1]},
		"batch":      {"MSET", "k", full, "k", full, "k", full, "k", full},
		"frame":      {"MSET", "k", full, "k", full, "k", full, "k", full, "k", full},
		"keys":       append([]string{"DEL"}, slices.Repeat([]string{"k"}, maxPartedKeys+1)...),
		"read keys":  append([]string{"MGET"}, slices.Repeat([]string{"a", "b"}, maxPartedKeys)...),
		"many words": append([]string{"SADD"}, slices.Repeat([]string{"k"}, maxArgs)...),
	} {
		c.send(encode(words...))
		c.expect(name, c.receive(), "-TOOLARGE ...")
		c.play(`GET k => $-1`)
	}
	c.send(encode("MULTI") + encode("SET", "k", "v") + encode("SET", "k", full+"v") + encode("EXEC") + encode("SET", "b", full))
	c.expect("MULTI", strings.Join(c.receiveMany(5), " "), "+OK +QUEUED -TOOLARGE ... -EXECABORT ... +OK")
	c.play(`STRLEN b => :1048576
		MGET k` + strings.Repeat(" b", 17) + ` => -TOOLARGE ...`)

	c.send("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$400000000\r\n")
	c.expect("a length whose bytes never come", c.receive(), "-TOOLARGE ...")
}

func TestMalformedInputGetsAnErrorAndRunsNothingMore(t *testing.T) {
	_, addr := newFake().serve(t, Options{})
	for _, input := range []string{
		"*-2\r\n", "*x\r\n", "*\r\n", "*1\r\n$-1\r\n", "*1\r\n:1\r\n", "*1\r\n$1\r\nab\r\n", "*1\n",
		"*99999999999999999999\r\n", "*1\r\n$99999999999\r\n", "*" + strings.Repeat("0", 100),
		"SET k \"open\r\n", strings.Repeat("a", maxInlineBytes+1),
		"POST / HTTP/1.1\r\n", "GET /k HTTP/1.1\r\n", "OPTIONS * HTTP/1.0\r\n", "host:localhost\r\n", "\x16\x03\x01\n",
		"SET /k HTTP/1.1\r\n", "GET http://localhost/ HTTP/1.1\r\n", "CONNECT localhost:80 HTTP/1.1\r\n",
	} {
		c := dial(t, addr)
		c.send("PING\r\n" + input + "\r\nSET k v\r\n")
		c.expect(input, strings.Join(c.receiveMany(2), " "), "+PONG -... Protocol error: ...")
		c.expectClosed()
	}
	dial(t, addr).play(`GET k => $-1`)
}

func TestInlineValueMayNameAnHTTPVersion(t *testing.T) {
	newFake().connect(t).play(`
		SET k HTTP/1.1 => +OK
		GETSET k HTTP/2 => 'HTTP/1.1'
		SET {u42}:protocol HTTP/1.0 EX 100 => +OK
		MGET k {u42}:protocol => ['HTTP/2' 'HTTP/1.0']
		SET /k "HTTP/1.1" => +OK`)
}

func TestConnectionsAreCapped(t *testing.T) {
	_, addr := newFake().serve(t, Options{MaxConnections: 1})
	first := dial(t, addr)
	first.play(`PING => +PONG`)
	dial(t, addr).play(`PING => -OVERLOADED max number of clients...`)
	_ = first.Close()
	eventually(t, "the place is free again", func() bool { return dial(t, addr).do("PING") == "+PONG" })
}

// countedListener notes the most sockets that were open at once.
type countedListener struct {
	net.Listener
	open, most atomic.Int32
}

type countedConn struct {
	*net.TCPConn
	closed func()
}

func (l *countedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.most.Store(max(l.most.Load(), l.open.Add(1)))
	return countedConn{socket.(*net.TCPConn), sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (c countedConn) Close() error {
	c.closed()
	return c.TCPConn.Close()
}

func TestRejectedClientsHoldFewSockets(t *testing.T) {
	s, addr := newFake().serve(t, Options{MaxConnections: 1})
	dial(t, addr).play(`PING => +PONG`)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	counted := &countedListener{Listener: tcp}
	go func() { _ = s.Serve(counted) }()
	var crowd []*client
	for range 4 * minUndecided {
		crowd = append(crowd, dial(t, tcp.Addr().String()))
	}
	for _, c := range crowd {
		if reply := c.receive(); !strings.HasPrefix(reply, "-OVERLOADED") {
			t.Fatalf("got %q", reply)
		}
	}
	if most := counted.most.Load(); most > minUndecided {
		t.Errorf("%d sockets were open at once", most)
	}
}

func TestPipelineLargerThanTheSockets(t *testing.T) {
	const n = 400
	c := newFake().connect(t)
	word := strings.Repeat("x", 100<<10)
	c.send(strings.Repeat(encode("ECHO", word), n))
	for i := range n {
		if c.receive() != "'"+word+"'" {
			t.Fatalf("reply %d is wrong", i)
		}
	}
	c.play(`PING => +PONG`)
}

func TestClientThatNeverReadsIsBounded(t *testing.T) {
	s, addr := newFake().serve(t, Options{})
	c := dial(t, addr)
	chunk := encode("ECHO", strings.Repeat("x", shard.MaxValueBytes))
	for sent := 0; ; sent += len(chunk) {
		_ = c.SetWriteDeadline(time.Now().Add(time.Second))
		if _, err := io.WriteString(c, chunk); err != nil {
			break
		}
		if sent > 3*maxBacklogBytes {
			t.Fatalf("the server took %d bytes without being read", sent)
		}
	}
	dial(t, addr).play(`PING => +PONG`)
	_ = c.Close()
	eventually(t, "the backlog is released", func() bool { return s.backlogBytes.Load() == 0 })
}

func TestOneLargeReplyIsNotHeldWhole(t *testing.T) {
	c := newFake().connect(t)
	c.send(encode("SET", "k", strings.Repeat("v", shard.MaxValueBytes)))
	c.expect("SET", c.receive(), "+OK")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.send("MULTI\r\n" + strings.Repeat("GET k\r\n", 200) + "EXEC\r\nQUIT\r\n")
	size, _ := io.Copy(io.Discard, c.replies)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; size < 200*shard.MaxValueBytes || used > uint64(size)/4 {
		t.Errorf("a reply of %d bytes took %d bytes of memory", size, used)
	}
}

// parseInPieces returns all that a parser finds in input that arrives size bytes at a time.
func parseInPieces(input []byte, size int) (found []string) {
	var p parser
	var buf []byte
	for piece := range slices.Chunk(input, size) {
		buf = append(buf, piece...)
		for more := true; more; {
			used, status := p.next(buf)
			switch buf = buf[used:]; status {
			case needMore:
				more = false
			case parsed:
				found = append(found, fmt.Sprintf("%q", p.args))
			case oversized:
				found = append(found, p.problem.Error())
			case malformed:
				return append(found, p.problem.Error())
			}
		}
	}
	return found
}

func FuzzParser(f *testing.F) {
	for _, seed := range []string{encode("SET", "k", "") + "*0\r\n", "a \"\\x4g\\n\" 'b\\''\n", "*9000\r\n$1\r\na\r\n", "*1\r\n$2000000\r\n", "-0"} {
		f.Add([]byte(seed), uint8(0))
	}
	f.Fuzz(func(t *testing.T, input []byte, size uint8) {
		whole, pieces := parseInPieces(input, len(input)+1), parseInPieces(input, int(size)+1)
		if !slices.Equal(whole, pieces) {
			t.Errorf("at once: %v\nin pieces: %v", whole, pieces)
		}
		want, err := strconv.ParseInt(string(input), 10, 64)
		canonical := err == nil && strconv.FormatInt(want, 10) == string(input)
		if got, ok := parseInt(input); ok != canonical || ok && got != want {
			t.Errorf("parseInt(%q) = %d, %v", input, got, ok)
		}
	})
}

// FuzzCommands checks that, whatever the words, each command gets exactly one reply.
func FuzzCommands(f *testing.F) {
	for _, script := range scripts {
		commands, _ := splitScript(script)
		f.Add(strings.Join(commands, "\n"))
	}
	cluster := newFake()
	_, addr := cluster.serve(f, Options{})
	c := dial(f, addr)
	f.Fuzz(func(t *testing.T, script string) {
		c.t = t
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		sent := 0
		for line := range strings.Lines(script) {
			if words := strings.Fields(line); len(words) > 0 && !strings.EqualFold(words[0], "quit") {
				c.send(encode(words...))
				sent++
			}
		}
		c.send("RESET\r\nECHO end\r\n")
		c.expect(script, strings.Join(c.receiveMany(sent + 2)[sent:], " "), "+RESET 'end'")
	})
}
