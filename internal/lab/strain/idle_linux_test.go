//go:build faults

package strain

import (
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

var (
	idlers   = flag.Int("idlers", 8000, "connections that TestIdleConnectionsStayWithinMemory offers")
	idleKeys = flag.Int("idle-keys", 48, "long keys that each of those reads before it idles")
)

// visit connects under TLS, reads some keys, and stays. Its number decides the protocol and the port.
func (r *rig) visit(n *devcluster.Node, credentials *auth.Credentials, number int) (io.Closer, error) {
	addr := [...]string{"", n.RESP, n.Addr}[number%3]
	key := strings.Repeat("k", shard.MaxKeyBytes)
	if addr == "" {
		conn, _, err := link.DialClient(r.t.Context(), n.Addr, link.ClientOptions{Credentials: credentials})
		if err != nil {
			return nil, err
		}
		keys := slices.Repeat([][]byte{[]byte(key)}, *idleKeys)
		if err = conn.Send((&wire.Request{Call: 1, Verb: wire.Get, MaxAge: shard.MaxAge, Keys: keys}).Append(nil)); err == nil {
			_, err = conn.ReadFrame()
		}
		return conn, err
	}
	conn, err := tls.Dial("tcp", addr, credentials.DialTLS(auth.Node))
	if err != nil {
		return nil, err
	}
	read := append([]string{"EXISTS"}, slices.Repeat([]string{key}, *idleKeys)...)
	_, err = conn.Write(respclient.AppendCommand(respclient.AppendCommand(nil, "AUTH", credentials.Token()), read...))
	replies := respclient.NewReader(conn)
	for i := 0; i < 2 && err == nil; i++ {
		var reply respclient.Reply
		if reply, err = replies.Next(); reply.Kind == respclient.Error {
			err = fmt.Errorf("%s", reply.Text)
		}
	}
	return conn, err
}

func TestIdleConnectionsStayWithinMemory(t *testing.T) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil || files.Cur < uint64(*idlers)+1000 {
		t.Skipf("the limit on open files is %d", files.Cur)
	}
	r := start(t, devcluster.Options{Nodes: 4, Shards: 4, Memory: slowMemory, Secure: true})
	n := r.Nodes[shard.FullSet]
	n.Argv = append(n.Argv, "--max-clients", fmt.Sprint(*idlers))
	r.must(n.Restart())
	r.must(r.WaitReady(t.Context()))
	credentials, err := auth.Load(r.ClientCredentials())
	r.must(err)
	resident := func() int {
		process, err := procfs.NewProc(n.PID())
		r.must(err)
		status, err := process.NewStatus()
		r.must(err)
		return int(status.VmHWM)
	}
	before := resident()
	var visitors errgroup.Group
	var served atomic.Int32
	visitors.SetLimit(32)
	for i := range *idlers {
		visitors.Go(func() error {
			conn, err := r.visit(n, credentials, i)
			if conn != nil {
				t.Cleanup(func() { conn.Close() })
			}
			if err == nil {
				served.Add(1)
			}
			return err
		})
	}
	if err := visitors.Wait(); int(served.Load()) < *idlers*9/10 { // A busy node may turn some handshakes away.
		t.Fatalf("only %d connections were served: %v", served.Load(), err)
	}
	most := resident()
	t.Logf("%d connections took the node from %d to %d MiB: %d bytes each", served.Load(), before>>20, most>>20, (most-before)/int(served.Load()))
	if most > slowMemory {
		t.Errorf("the node had %d MiB resident", most>>20)
	}
}
