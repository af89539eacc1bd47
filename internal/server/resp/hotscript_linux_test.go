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
	served := 0
	// A script may be refused if its server has stalled, so one refusal shows nothing.
	eventually(t, "twenty scripts in a row are served", func() bool {
		other.send("INCR hot\r\n")
		socket := dial(t, cluster.Nodes[3].Addr).Conn
		defer socket.Close()
		secure := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
		_, _ = fmt.Fprintf(secure, "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\nINCR hot\r\n", len(token), token)
		_, _ = secure.CloseWrite(), socket.(*net.TCPConn).CloseWrite() // The server may have hung up first.
		other.receive()
		got, _ := io.ReadAll(secure)
		served++
		if !strings.HasPrefix(string(got), "+OK\r\n:") {
			served = 0
		}
		return served == 20
	})
}
