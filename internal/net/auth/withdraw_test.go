package auth_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/link"
)

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// The application never gets a new file.
func TestLeakedKeysAreWithdrawnUnderLoad(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true, Controls: 3})
	node, member := authtest.Load(t, copyOf(t, c.Master.Server(auth.Node))), authtest.Load(t, copyOf(t, c.Master.Server(auth.Control)))
	held, _, err := link.DialClient(t.Context(), c.Addr(), link.ClientOptions{Credentials: node})
	must(t, err)
	defer held.Close()
	client := dial(t, c, copyOf(t, c.ClientCredentials()))
	stop := keepWriting(t, client)
	for i, step := range [][]string{{"cert", "renew", "--node-hosts", "10.0.1.0/24", "--gateway-hosts", "localhost"}, {"cert", "withdraw"}} {
		must(t, askStore(t, c, node.Dir()))
		must(t, run(t, append(step, "--dir", string(c.Master))...))
		for _, p := range c.Processes() {
			eventually(t, p.Name+" adopts "+step[1], func() bool { return logged(p, "adopted new credentials") > i })
		}
	}
	for _, p := range c.Controls {
		eventually(t, p.Name+" restarts", func() bool { return logged(p, "restarting the control store") > 0 })
	}
	eventually(t, "the store answers", func() bool { return askStore(t, c, c.Credentials.Dir()) == nil })

	defer time.AfterFunc(patience, func() { t.Error("a connection outlived its key"); held.Close() }).Stop()
	_, err = held.ReadFrame()
	expect(t, "the old connection", err, "")
	_, _, err = link.DialClient(t.Context(), c.Addr(), link.ClientOptions{Credentials: node})
	expect(t, "a new connection", err, "NOAUTH")
	for _, addr := range []string{c.ControlAddrs[0], peerAddr(c)} {
		answers := func(given *auth.Credentials) bool {
			response, _, _ := fetch(t, given.DialTLS(auth.Control), "GET", "https://"+addr+"/version")
			return response.StatusCode == http.StatusOK
		}
		eventually(t, addr+" takes the new key", func() bool { return answers(authtest.Load(t, c.Master.Server(auth.Control))) })
		if answers(node) || answers(member) {
			t.Errorf("%s takes a withdrawn key", addr)
		}
	}
	for _, n := range c.Nodes {
		if logged(n.Process, "connection closed")+logged(n.Process, "closed its connection") > 0 {
			t.Errorf("%s took a peer for dead", n.ID)
		}
	}
	at, err := client.Locate(t.Context(), client.ShardOf("counter"))
	must(t, err)
	c.Node(at.Primary).Kill() // A failover needs new connections, and the store.
	stop()
}

func TestNobodyCallsAServerWhoseKeyIsWithdrawn(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	later := auth.Master(copyOf(t, string(c.Master)))
	must(t, later.Renew())
	must(t, askStore(t, c, later.Server(auth.Node)))
	must(t, later.Withdraw())
	_, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{Credentials: later.Client("admin")})
	expect(t, "a Go client", err, "withdrawn")
	expect(t, "a node at the store", askStore(t, c, later.Server(auth.Node)), "")

	// A server that gets the files in the wrong order does not shut itself out.
	trust := authtest.Load(t, later.Server(auth.Node)).Trusted()
	must(t, os.WriteFile(filepath.Join(c.Master.Server(auth.Node), auth.TrustFile), []byte(trust), 0o600))
	for _, n := range c.Nodes {
		eventually(t, n.Name+" objects", func() bool { return logged(n.Process, "the key has been withdrawn") > 0 })
	}
	keepWriting(t, dial(t, c, c.ClientCredentials()))()
}
