package workload

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// farNode returns the address of a Redis port that owns every slot. Two of its answers fit in an attempt, and three do not.
func farNode(t *testing.T) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	answers := map[string]string{
		"CLUSTER":  fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*4\r\n$9\r\n127.0.0.1\r\n:%d\r\n$1\r\na\r\n*0\r\n", listener.Addr().(*net.TCPAddr).Port),
		"READONLY": "+OK\r\n",
		"CS.SET":   "*2\r\n:0\r\n:7\r\n",
	}
	serve := func(c *respConn) {
		defer c.close()
		for command, err := c.read(0); err == nil && Sleep(t.Context(), attemptTimeout*2/5); command, err = c.read(0) {
			_, _ = io.WriteString(c.conn, answers[string(command.list[0].text)]) // If it is closed, the read says so.
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(&respConn{conn: conn, in: respclient.NewReader(conn)})
		}
	}()
	return listener.Addr().String()
}

func TestAFarClusterClientSettlesItsWrite(t *testing.T) {
	file, err := history.Create(filepath.Join(t.TempDir(), "history"), history.Header{Shards: 1, ShardOf: []int{0}})
	if err != nil {
		t.Fatal(err)
	}
	r := &Recorder{Writer: file}
	defer r.Close()
	d := actor{Recorder: r, Rand: r.random(0)}.newClusterDriver([]string{farNode(t)})
	defer d.close()
	op := &history.Op{Kind: history.Put, Via: history.Extended, Items: []history.Item{{Slot: 1, Action: history.Stored, Value: 1}}}
	for err := d.reach(t.Context(), op); err != nil; err = d.reach(t.Context(), op) {
		if r.Now() > settleFor {
			t.Fatal(err)
		}
	}
	r.write(t.Context(), d, op, manner{firstTimeout: hastyTimeout})
	if op.Result != history.OK {
		t.Error(r.Describe(op))
	}
}
