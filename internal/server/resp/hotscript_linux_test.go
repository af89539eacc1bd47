package resp

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

func TestAScriptOverTLSWritesABusyKeyOnTheClusterPort(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Secure: true})
	other := dialWriter(t, cluster, cluster.Nodes[0].RESP)
	token, _ := os.ReadFile(filepath.Join(cluster.ClientCredentials(), auth.TokenFile))
	token = bytes.TrimSpace(token)
	script := func() (reply string, served bool) {
		other.send("INCR hot\r\n")
		socket := dial(t, cluster.Nodes[3].Addr).Conn
		defer socket.Close()
		secure := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
		_, _ = fmt.Fprintf(secure, "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\nINCR hot\r\n", len(token), token)
		_, _ = secure.CloseWrite(), socket.(*net.TCPConn).CloseWrite() // The server may have hung up first.
		other.receive()
		got, _ := io.ReadAll(secure)
		return string(got), strings.HasPrefix(string(got), "+OK\r\n:")
	}
	// A script may be refused if its server has just stalled. Such a stall holds up that script, or one shortly before it.
	slowAt, endedAt := time.Now(), time.Now()
	for range 150 {
		reply, served := script()
		now := time.Now()
		if now.Sub(endedAt) > quietTime/2 {
			slowAt = now
		}
		endedAt = now
		if !served && now.Sub(slowAt) > 3*quietTime {
			t.Fatalf("with no stall, a script got %q", reply)
		}
	}
	// On a machine that is slow throughout, only this shows anything.
	inARow := 0
	eventually(t, "twenty scripts in a row are served", func() bool {
		inARow++
		if _, served := script(); !served {
			inARow = 0
		}
		return inARow == 20
	})
}
