package link

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/wire"
)

func with(t testing.TB, dir string) func(*Options) {
	return func(o *Options) { o.Credentials = authtest.Load(t, dir) }
}

func TestSecureMeshCarriesLanesAndStreams(t *testing.T) {
	n, secure := newTestNet(t), with(t, authtest.Init(t).Server(auth.Node))
	n.wan = twoRegions(2, 0)
	a, near, far := n.start("a", "east", secure), n.start("b", "east", secure), n.start("c", "west", secure)
	exchange(t, a, near, wire.Live)
	exchange(t, a, far, wire.Live)

	stream, err := a.DialStream(t.Context(), "b")
	must(t, err)
	defer stream.Close()
	sent := numbered(1, 8<<20)
	go func() { _, _ = stream.Write(sent) }()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(stream, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the stream came back changed: %v", err)
	}
	near.Close()
	if down := next(t, a.downs); down != "b" {
		t.Fatalf("%s was reported down", down)
	}
}

// The reader starts only when the socket is full, so that a write stops inside a record.
func TestSecureSendNeverBlocksAndLosesNothing(t *testing.T) {
	const frames = 600
	size := func(i int) int { return 8 + i*7919%40_000 }
	master, start, checked := authtest.Init(t), make(chan struct{}), make(chan error, 1)
	node := newTestNet(t).start("a", "", with(t, master.Server(auth.Node)), func(o *Options) {
		o.Client = func(c *Conn, _ Hello) {
			<-start
			for i := range frames {
				if got, err := c.ReadFrame(); err != nil || !bytes.Equal(got, numbered(i, size(i))) {
					checked <- errors.Join(errors.New("a frame was changed or lost"), err)
					return
				}
			}
			checked <- nil
		}
	})
	c, _, err := DialClient(t.Context(), node.addr, ClientOptions{Credentials: authtest.Load(t, master.Client("read-only"))})
	must(t, err)
	defer c.Close()
	for i := range frames {
		must(t, c.Send(numbered(i, size(i))))
	}
	backlog := c.Backlog()
	close(start)
	must(t, next(t, checked))
	if backlog == 0 {
		t.Fatal("the socket never filled")
	}
}

func TestOnlyServersOfTheClusterArePeers(t *testing.T) {
	master, other := authtest.Init(t), authtest.Init(t)
	node := newTestNet(t).start("a", "", with(t, master.Server(auth.Node)))
	dial := func(kind Kind, dir string) (net.Conn, Welcome, error) {
		hello := Hello{Kind: kind, Speaks: wire.Spoken(), Cluster: "c1", Node: "b", To: "a"}
		return dialer{addr: node.addr, hello: hello, credentials: authtest.Load(t, dir)}.dial(t.Context())
	}
	for _, kind := range []Kind{KindPeer, KindStream} {
		for _, dir := range []string{"", master.Client("admin"), other.Server(auth.Node)} {
			if _, _, err := dial(kind, dir); err == nil || !bytes.Contains([]byte(err.Error()), []byte("NOAUTH")) {
				t.Errorf("a %s with %q got %v", kind, dir, err)
			}
		}
		c, _, err := dial(kind, master.Server(auth.Node))
		must(t, err)
		c.Close()
	}
	open := newTestNet(t).start("open", "")
	expectRefusal(t, open.addr, ClientOptions{Credentials: authtest.Load(t, master.Client("admin"))}, "no node that uses them")
}

// A connection on loopback stands for one that was diverted.
func TestAGoClientGivesNoTokenToAGatewayBeyondItsHosts(t *testing.T) {
	master := auth.Master(t.TempDir())
	must(t, master.InitFor(auth.Reach{Nodes: auth.Hosts{"nodes.example.com", "10.0.1.0/24"}, Gateways: auth.Hosts{"redis.example.com", "10.0.2.0/24"}}))
	gateway, err := auth.LoadServer(master.Server(auth.Gateway), auth.Gateway, "")
	must(t, err)
	port, err := tls.Listen("tcp", "127.0.0.1:0", gateway.AcceptTLS(false))
	must(t, err)
	defer port.Close()
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	for addr, allowed := range map[string]bool{
		"n1.nodes.example.com:1": false, "10.0.1.7:1": false, "Redis.example.com.:1": true, "10.0.2.7:1": true, "[::1]:1": true, ":1": true,
	} {
		tcp, err := net.Dial("tcp", port.Addr().String())
		must(t, err)
		conn, err := secureDialled(tcp, addr, Hello{Kind: KindClient}, authtest.Load(t, master.Client("admin")), nil)
		if (err == nil) != allowed {
			t.Errorf("a gateway at %s gave %v", addr, err)
		}
		cmp.Or(conn, tcp).Close()
	}
}
