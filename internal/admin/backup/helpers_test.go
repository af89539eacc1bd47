package backup

import (
	"bytes"
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want an error with %q", err, words)
	}
}

// connect uses the named token if the cluster is secure.
func connect(t testing.TB, cluster *devcluster.Cluster, token string) *Cluster {
	var opts route.Options
	if cluster.Credentials != nil {
		opts.Credentials = authtest.Load(t, cluster.Master.Client(token))
	}
	router, err := route.Dial(t.Context(), cluster.Addrs(), opts)
	must(t, err)
	t.Cleanup(router.Close)
	return New(router, t.Output())
}

type cell struct {
	value     string
	expiresAt shard.WallTime
}

// table is a whole data set.
type table map[string]cell

func (tab table) add(row item, _ Line) error {
	tab[string(row.Key)] = cell{string(row.Value), row.ExpiresAt}
	return nil
}

func (tab table) lines() *bytes.Reader {
	var text []byte
	for key, c := range tab {
		text = appendLine(text, item{Row: shard.Row{Key: []byte(key), Value: []byte(c.value), ExpiresAt: c.expiresAt}})
	}
	return bytes.NewReader(text)
}

func (tab table) mustEqual(t testing.TB, want table) {
	t.Helper()
	for key, c := range want {
		if got, ok := tab[key]; !ok || got != c {
			t.Fatalf("%q is %.30q until %d (there: %v), want %.30q until %d", key, got.value, got.expiresAt, ok, c.value, c.expiresAt)
		}
	}
	if len(tab) != len(want) {
		t.Fatalf("%d rows, want %d", len(tab), len(want))
	}
}

func parsed(t testing.TB, text []byte) table {
	t.Helper()
	tab := table{}
	lines, err := readLines(bytes.NewReader(text), 1, tab.add)
	if err != nil || int(lines) != len(tab) {
		t.Fatalf("%d lines for %d keys: %v", lines, len(tab), err)
	}
	return tab
}

func exported(t testing.TB, c *Cluster) table {
	t.Helper()
	var text bytes.Buffer
	_, err := c.Export(t.Context(), &text)
	must(t, err)
	if line, rows, _ := bytes.Cut(text.Bytes(), []byte("\n")); parseHomes(line) != nil {
		return parsed(t, rows)
	}
	return parsed(t, text.Bytes())
}

func saved(t testing.TB, dir string) table {
	t.Helper()
	s, err := folder(dir).open(t.Context(), noCut)
	must(t, err)
	must(t, s.check(t.Context(), firstShards(len(s.manifest.Shards)), io.Discard))
	tab := table{}
	for _, p := range s.manifest.Shards {
		must(t, s.read(t.Context(), p.Shard, 1, tab.add))
	}
	return tab
}

func folder(dir string) Origin                { return Origin{Store: depot.Folder(dir)} }
func manifestIn(dir string) manifestFile      { return manifestFile{depot.Folder(dir), manifestName} }
func partPath(dir string, id shard.ID) string { return filepath.Join(dir, partName(id)) }

// midway returns a Cluster that calls act once, when one donor's stream has passed a
// number of bytes. The small socket buffer keeps the rest at the donor.
func midway(c *Cluster, bytes int, act func(donor shard.NodeID)) *Cluster {
	watched, once := New(c.router, c.progress), new(sync.Once)
	watched.dial = func(ctx context.Context, donor shard.NodeID) (net.Conn, error) {
		conn, err := c.dial(ctx, donor)
		if tcp, ok := conn.(*net.TCPConn); ok {
			err = tcp.SetReadBuffer(ioBufferBytes)
		}
		return &countedConn{conn, bytes, func() { once.Do(func() { act(donor) }) }}, err
	}
	return watched
}

type countedConn struct {
	net.Conn
	left   int
	passed func()
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.left -= n; c.left < 0 {
		c.passed()
	}
	return n, err
}
