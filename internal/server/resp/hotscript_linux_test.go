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
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

func TestAScriptOverTLSWritesABusyKeyOnTheClusterPort(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "failover-cuts-a-tls-script", "the script got .*-UNAVAILABLE")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Secure: true})
	other := dialWriter(t, cluster, cluster.Nodes[0].RESP)
	token, _ := os.ReadFile(filepath.Join(cluster.ClientCredentials(), auth.TokenFile))
	token = bytes.TrimSpace(token)
	for range 10 {
		other.send("INCR hot\r\n")
		secure := tls.Client(dial(t, cluster.Nodes[3].Addr).Conn, &tls.Config{InsecureSkipVerify: true})
		_, _ = fmt.Fprintf(secure, "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\nINCR hot\r\n", len(token), token)
		_, _ = secure.CloseWrite(), secure.NetConn().(*net.TCPConn).CloseWrite() // The server may have hung up first.
		other.receive()
		// The cluster port may leave a command of a client that has hung up unanswered.
		if got, _ := io.ReadAll(secure); strings.Contains(string(got), "-UNAVAILABLE") {
			bug.Errorf("the script got %q", got)
			return
		}
	}
}
