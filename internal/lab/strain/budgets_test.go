//go:build faults

package strain

import (
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/shard"
)

// audience is many Redis connections to one server, which read no more than they are told to.
type audience struct {
	*rig
	node   *devcluster.Node
	prompt *redis.Client
	conns  []net.Conn
}

func startAudience(t *testing.T, size int) *audience {
	a := &audience{rig: start(t, devcluster.Options{Nodes: 4, Shards: 1, Memory: slowMemory})}
	a.node = a.Nodes[shard.FullSet]
	a.join(a.node.RESP, size)
	return a
}

func (a *audience) join(addr string, size int) {
	a.prompt = redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: time.Minute})
	a.t.Cleanup(func() { a.prompt.Close() })
	for range size {
		conn, err := net.Dial("tcp", addr)
		a.must(err)
		a.t.Cleanup(func() { conn.Close() })
		_ = conn.(*net.TCPConn).SetReadBuffer(16 << 10)
		a.conns = append(a.conns, conn)
	}
}

func (a *audience) write(command ...any) {
	a.await("a write", func() bool { return a.prompt.Do(a.t.Context(), command...).Err() == nil })
}

func (a *audience) send(words ...string) {
	command := respclient.AppendCommand(nil, words...)
	for _, conn := range a.conns {
		_, err := conn.Write(command)
		a.must(err)
	}
}

func (a *audience) read(bytes int) {
	for _, conn := range a.conns {
		a.must(conn.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadFull(conn, make([]byte, bytes))
		a.must(err)
	}
}

// wantRepliesWithinMemory waits until every reply has begun.
func (a *audience) wantRepliesWithinMemory() {
	a.read(1)
	a.wantWithinMemory(a.node)
}

func noise(bytes int) []byte {
	value := make([]byte, bytes)
	_, _ = rand.Read(value)
	return value
}

func TestFeedReadersThatAreBehindHoldNoPageWhileTheyWait(t *testing.T) {
	a := startAudience(t, burstClients)
	a.write("SET", "{t}first", noise(shard.MaxValueBytes*9/10))
	for range 500 {
		a.write("SET", "{t}later", noise(50_000))
	}
	a.send("CS.CHANGES", "TAG", "t", "AFTER", "0")
	a.wantRepliesWithinMemory()
}

func TestManyLongRepliesToLittleDataStayWithinMemory(t *testing.T) {
	for _, command := range [][]string{
		{"SRANDMEMBER", "coin", "-500000"},
		append([]string{"UNSUBSCRIBE"}, slices.Repeat([]string{"c"}, 131_000)...),
	} {
		t.Run(command[0], func(t *testing.T) {
			a := startAudience(t, 150)
			a.write("SADD", "coin", "h", "t")
			a.send(command...)
			a.wantRepliesWithinMemory()
		})
	}
}
