package link

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/wire"
)

// greet connects to a new node with these credentials, as to one that has restarted.
func greet(t testing.TB, node string, kind Kind, caller *auth.Credentials) (tls.ConnectionState, error) {
	a := newTestNet(t).start("a", "", with(t, node))
	defer a.Close()
	hello := Hello{Kind: kind, Speaks: wire.Spoken(), Cluster: "c1", Node: "b", To: "a"}
	c, _, err := dialer{addr: a.addr, hello: hello, credentials: caller}.dial(t.Context())
	if err != nil {
		return tls.ConnectionState{}, err
	}
	defer c.Close()
	return c.(*secureConn).session.ConnectionState(), nil
}

// frozenCopy is a folder that gets none of the later changes.
func frozenCopy(t *testing.T, dir string) string {
	to := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func wantDenied(t *testing.T, who string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "NOAUTH") {
		t.Errorf("%s got %v", who, err)
	}
}

func TestASessionResumesOnAnotherNodeWithAPostQuantumKeyExchange(t *testing.T) {
	master := authtest.Init(t)
	for kind, dir := range map[Kind]string{KindClient: master.Client("read-only"), KindPeer: master.Server(auth.Node)} {
		caller := authtest.Load(t, dir)
		for _, resumes := range []bool{false, true, true} {
			door, addr := openPort(t) // A handshake that fails must not cost the session.
			q := queue(t, addr, ClientOptions{Credentials: caller})
			time.AfterFunc(100*time.Millisecond, q.leave)
			_ = next(t, q.failed)
			door.Close()
			state, err := greet(t, master.Server(auth.Node), kind, caller)
			if must(t, err); state.DidResume != resumes || state.CurveID != tls.X25519MLKEM768 {
				t.Errorf("a %s used %v; resumed: %v, want %v", kind, state.CurveID, state.DidResume, resumes)
			}
		}
	}
}

func TestAResumedSessionHasNoMoreRightsThanANewOne(t *testing.T) {
	master := authtest.Init(t)
	nodes, caller := master.Server(auth.Node), authtest.Load(t, frozenCopy(t, master.Client("read-write")))
	_, err := greet(t, nodes, KindClient, caller)
	must(t, err)
	_, err = greet(t, nodes, KindPeer, caller)
	wantDenied(t, "a client that resumed as a peer", err)
	must(t, master.RevokeToken("read-write"))
	_, err = greet(t, nodes, KindClient, caller)
	wantDenied(t, "a revoked token", err)
}

func TestNoSessionOutlivesItsAuthority(t *testing.T) {
	master := authtest.Init(t)
	nodes := master.Server(auth.Node)
	must(t, master.AddAuthority())
	leaked := frozenCopy(t, nodes) // It trusts both authorities, and has the old one's certificate.
	thief, client := authtest.Load(t, leaked), authtest.Load(t, master.Client("admin"))
	must(t, master.Renew())
	_, err := greet(t, nodes, KindPeer, thief)
	must(t, err)
	_, err = greet(t, leaked, KindClient, client)
	must(t, err)

	must(t, master.RetireAuthority())
	_, err = greet(t, nodes, KindPeer, thief)
	wantDenied(t, "a peer with a session from the old authority", err)
	_, err = greet(t, leaked, KindClient, client)
	wantDenied(t, "a client of a node with the old authority", err)
}

// Its ticket would let whoever later gets the nodes' key read the connection.
func TestNoSessionOfTLS12Resumes(t *testing.T) {
	master := authtest.Init(t)
	a := newTestNet(t).start("a", "", with(t, master.Server(auth.Node)))
	config := authtest.Load(t, master.Client("admin")).ResumingDialTLS()
	config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for range 2 {
		c, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", a.addr, config)
		must(t, err)
		if c.Close(); c.ConnectionState().DidResume {
			t.Error("a session was resumed")
		}
	}
}

// BenchmarkHandshake times both ends together.
func BenchmarkHandshake(b *testing.B) {
	master := authtest.Init(b)
	a := newTestNet(b).start("a", "", with(b, master.Server(auth.Node)))
	for name, dir := range map[string]string{"client": master.Client("admin"), "server": master.Server(auth.Node)} {
		for _, how := range []string{"new", "resumed"} {
			b.Run(name+"/"+how, func(b *testing.B) {
				caller := authtest.Load(b, dir)
				for b.Loop() {
					if how == "new" {
						b.StopTimer()
						caller = authtest.Load(b, dir)
						b.StartTimer()
					}
					c, _, err := DialClient(b.Context(), a.addr, ClientOptions{Credentials: caller})
					must(b, err)
					c.Close()
				}
			})
		}
	}
}
