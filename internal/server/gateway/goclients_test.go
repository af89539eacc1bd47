package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func addrsOf(gateways []*devcluster.Gateway) string {
	var addrs []string
	for _, g := range gateways {
		addrs = append(addrs, g.RESP)
	}
	return strings.Join(addrs, ",")
}

func dialGo(t testing.TB, addr string, o cascade.Options) *cascade.Client {
	t.Helper()
	client, err := cascade.Dial(t.Context(), addr, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestAgeLeft(t *testing.T) {
	const s = time.Second
	arrival := shard.Instant(time.Hour)
	for name, c := range map[string]struct {
		sent      wire.Sent
		age, want time.Duration
	}{
		"a client on this machine":   {wire.Untold, 5 * s, 5 * s},
		"no pause":                   {wire.Sent{Reading: arrival.Add(-15 * s), Latest: arrival.Add(-s)}, 5 * s, 5 * s},
		"a short pause":              {wire.Sent{Reading: arrival.Add(-15 * s), Latest: arrival.Add(2 * s)}, 5 * s, 3 * s},
		"a long pause":               {wire.Sent{Reading: arrival.Add(-15 * s), Latest: arrival.Add(time.Minute)}, 5 * s, 0},
		"a new connection":           {wire.Sent{Reading: arrival.Add(-s), Latest: arrival}, 5 * s, s},
		"a reading from the future":  {wire.Sent{Reading: arrival.Add(s), Latest: arrival.Add(s)}, 5 * s, 0},
		"a linearizable read is one": {wire.Sent{Reading: arrival.Add(-15 * s), Latest: arrival}, 0, 0},
	} {
		if got := ageLeft(c.age, c.sent, arrival); got > c.want || got < c.want-c.want/100 {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAGoClientDoesEverythingThroughAGateway(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 4, GatewaysPerRegion: 1})
	g, ctx := cluster.Gateways[0], t.Context()
	client := dialGo(t, g.RESP, cascade.Options{})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	large := make([]byte, shard.MaxValueBytes)
	first, err := client.Put(ctx, "{t}a", large, cascade.RequestID("once"))
	must(err)
	at, err := client.Locate(ctx, first.Shard)
	must(err)
	again, err := dialGo(t, cluster.Addr(), cascade.Options{}).Put(ctx, "{t}a", large, cascade.RequestID("once"))
	if must(err); again.Position != first.Position || first.Node != at.Primary {
		t.Errorf("a write gave %+v, and its repeat at a node %+v; the primary is %s", first, again, at.Primary)
	}
	if _, err := client.Put(ctx, "{t}a", nil, cascade.IfVersion(0)); !errors.Is(err, cascade.ErrConflict) {
		t.Errorf("a false condition gave %v", err)
	}
	for _, option := range []cascade.ReadOption{{}, cascade.MaxAge(0), cascade.Local(at.Primary)} {
		item, err := client.Get(ctx, "{t}a", option)
		if must(err); len(item.Value) != len(large) || item.Version != first.Position || cluster.Node(item.Node) == nil {
			t.Errorf("read %d bytes at version %d from %q", len(item.Value), item.Version, item.Node)
		}
	}
	if _, err := client.Get(ctx, "{t}a", cascade.After(first.Position+1000)); !errors.Is(err, cascade.ErrBehind) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a position that does not exist gave %v", err)
	}
	page, err := client.Scan(ctx, cascade.Range{Prefix: "{t}", Limit: 10})
	if must(err); len(page.Rows) != 1 || page.Rows[0].Key != "{t}a" {
		t.Errorf("a scan gave %d rows", len(page.Rows))
	}
	for event, err := range client.Watch(ctx, cascade.Feed{Tag: "t"}) {
		if must(err); event.Position != first.Position {
			t.Errorf("the feed began at %d", event.Position)
		}
		break
	}
	if _, metrics := fetch(g.URL + "/metrics"); !strings.Contains(metrics, "cascade_gateway_writes_total 2\n") {
		t.Error("the writes did not go through the gateway")
	}
	if _, err := dialGo(t, g.RESP+","+cluster.Addr(), cascade.Options{}).Get(ctx, "k"); err != nil && !strings.Contains(err.Error(), "only gateways'") {
		t.Errorf("a node among gateways gave %v", err)
	}
}

func TestGoClientsMoveToAnotherGateway(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 4, GatewaysPerRegion: 2})
	var done atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer done.Store(true)
	counts := make([]atomic.Int64, 12)
	for i := range counts {
		client, key, ctx := dialGo(t, addrsOf(cluster.Gateways), cascade.Options{}), fmt.Sprint("counter-", i), t.Context()
		writes, reads := i%3 != 0, i%3 != 1 // A client that only writes must find the way by itself.
		clients.Go(func() {
			for ; !done.Load(); time.Sleep(5 * time.Millisecond) {
				want := counts[i].Load() + 1
				sum, seen, err := want, fmt.Sprint(want), error(nil)
				if writes {
					sum, _, err = client.Increment(ctx, key, 1)
				}
				if reads && err == nil {
					var item cascade.Item
					if item, err = client.Get(ctx, key); writes {
						seen = string(item.Value)
					}
				}
				if err != nil || sum != want || seen != fmt.Sprint(want) {
					t.Errorf("client %d counted %d and read %q, %v; want %d", i, sum, seen, err, want)
					return
				}
				counts[i].Add(1)
			}
		})
	}
	awaitAll := func() {
		t.Helper()
		for i := range counts {
			before := counts[i].Load()
			eventually(t, "every client went on", func() bool { return counts[i].Load() > before+2 || t.Failed() })
		}
	}
	a, b, node := cluster.Gateways[0].Process, cluster.Gateways[1].Process, cluster.Nodes[0].Process
	for _, fault := range []struct {
		victim *devcluster.Process
		harm   func()
	}{{a, a.Kill}, {b, b.Pause}, {a, a.Pause}, {b, b.Terminate}, {node, node.Kill}} {
		awaitAll()
		fault.harm()
		awaitAll()
		if fault.victim.Resume(); !fault.victim.Alive() {
			if err := fault.victim.Restart(); err != nil {
				t.Fatal(err)
			}
		}
		devclustertest.WaitReady(t, cluster)
	}
}

func TestGoClientsNeedTheirOwnTokens(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true, GatewaysPerRegion: 1})
	ctx, addr, readOnly := t.Context(), cluster.Gateways[0].RESP, auth.ReadOnly.String()
	forged := t.TempDir()
	if err := os.CopyFS(forged, os.DirFS(cluster.ClientCredentials())); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(forged, auth.TokenFile), []byte("a guess"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{"", forged} {
		if _, err := cascade.Dial(ctx, addr, cascade.Options{Credentials: dir}); !errors.Is(err, cascade.ErrNoAuth) {
			t.Errorf("the credentials %q got %v", dir, err)
		}
	}
	writer, reader := dialGo(t, addr, cascade.Options{Credentials: cluster.ClientCredentials()}), dialGo(t, addr, cascade.Options{Credentials: cluster.Master.Client(readOnly)})
	if _, err := writer.Put(ctx, "k", []byte("v")); err != nil {
		t.Fatal(err)
	}
	if _, err := reader.Put(ctx, "k", nil); !errors.Is(err, cascade.ErrNoPerm) {
		t.Errorf("a read-only token's write got %v", err)
	}
	for _, err := range writer.Watch(ctx, cascade.Feed{}) {
		if !errors.Is(err, cascade.ErrNoPerm) {
			t.Errorf("a whole shard's feed without the admin token got %v", err)
		}
		break
	}
	if item, err := reader.Get(ctx, "k"); string(item.Value) != "v" {
		t.Errorf("a read-only token read %q, %v", item.Value, err)
	}
	expectResumption(t, addr, cluster.ClientCredentials())
	if err := cluster.Master.RevokeToken(readOnly); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a revoked token stopped working", func() bool {
		_, err := reader.Get(ctx, "k")
		return errors.Is(err, cascade.ErrNoAuth)
	})
}

func expectResumption(t *testing.T, addr, folder string) {
	credentials, err := auth.Load(folder)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []bool{false, true} {
		conn, err := tls.Dial("tcp", addr, credentials.ResumingDialTLS())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write([]byte("PING\r\n"))
		_, err = conn.Read(make([]byte, 1)) // The ticket comes before the reply.
		if conn.Close(); err != nil || conn.ConnectionState().DidResume != want {
			t.Errorf("a connection was resumed: %t, with %v", conn.ConnectionState().DidResume, err)
		}
	}
}

func TestAGoClientLearnsOfNewNodesFromItsGateway(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Spares: 1, Shards: 2, GatewaysPerRegion: 1})
	client := dialGo(t, cluster.Gateways[0].RESP, cascade.Options{})
	if err := cluster.Grow(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the client knew the new node", func() bool {
		if _, err := client.Put(t.Context(), "k", nil); err != nil {
			t.Fatal(err)
		}
		return slices.ContainsFunc(client.Nodes(), func(n cascade.Node) bool { return n.ID == "n4" })
	})
}
