package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/wan"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// TestMain lets the test binary stand in for cascade, so that these tests are
// about processes, ports and folders alone.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "found") {
		return
	}
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		fmt.Println("stand-in failed:", standIn())
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// standIn fails if its folder is a file, and otherwise answers /readyz.
func standIn() error {
	flag := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	if os.Args[1] == "gateway" {
		return http.ListenAndServe(flag("--http"), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}
	if err := os.MkdirAll(flag("--dir"), 0o750); err != nil {
		return err
	}
	addr := flag("--listen")
	if os.Args[1] == "node" {
		addr = flag("--http")
	}
	return http.ListenAndServe(addr, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, o Options) *Cluster {
	t.Helper()
	c, err := Start(t.Context(), o)
	must(t, err)
	t.Cleanup(c.Stop)
	must(t, c.WaitReady(t.Context()))
	return c
}

func profile(t *testing.T) string {
	data, err := os.ReadFile("../../../deploy/regions.json")
	must(t, err)
	path := filepath.Join(t.TempDir(), "regions.json")
	must(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestDefaults(t *testing.T) {
	for _, c := range []struct {
		o                Options
		nodes, followers int
	}{
		{Options{}, 6, 3},
		{Options{Nodes: 100}, 100, 60},
		{Options{Followers: 9}, 12, 9},
		{Options{Followers: NoFollowers}, 3, 0},
		{Options{Nodes: 9, Followers: NoFollowers}, 9, 0},
		{Options{Regions: 4}, 12, 9},
	} {
		if spec := newSettings(c.o, (*wan.Profile)(nil).Distances()).Spec; spec.Nodes != c.nodes || spec.Followers != c.followers {
			t.Errorf("%+v gave %+v", c.o, spec)
		}
	}
}

func TestGatewaysTakeOnlySparePortsOfTheRange(t *testing.T) {
	for _, shape := range []struct{ nodes, controls, gateways, ports int }{{6, 1, 1, 2}, {3, MaxControls, 3, 4}, {63, 5, 6, 12}, {40, 1, 40, 51}} {
		r := portRange{7000, shape.nodes}
		ports := r.gatewayPorts(shape.controls, shape.gateways)
		if len(slices.Compact(slices.Sorted(slices.Values(ports)))) != shape.ports {
			t.Errorf("%+v: got the ports %v", shape, ports)
		}
		for _, port := range ports {
			offset := port - r.base
			ofNode := offset >= controlPorts && offset%portsPerNode < portsPerNode-1
			if offset < 2*shape.controls || port > r.last() || ofNode || offset%blockPorts == claimOffset {
				t.Errorf("%+v: port %d is not free", shape, port)
			}
		}
	}
}

func TestSameFolderBringsTheSameClusterBack(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "new")
	manifest := func(o Options) (m Manifest) {
		c := start(t, o)
		defer c.Stop()
		data, err := os.ReadFile(filepath.Join(dir, manifestFile))
		must(t, errors.Join(err, json.Unmarshal(data, &m)))
		if !reflect.DeepEqual(m, c.Manifest()) || c.Copied {
			t.Fatalf("cluster.json holds %+v", m)
		}
		m.Control[0].PID = 0
		for i := range m.Nodes {
			m.Nodes[i].PID = 0
		}
		for i := range m.Gateways {
			m.Gateways[i].PID = 0
		}
		return m
	}
	first := manifest(Options{Dir: dir, Nodes: 4, Regions: 2, Shards: 3, WAN: profile(t), Memory: 1 << 28, GatewaysPerRegion: 1})
	again := manifest(Options{Dir: dir, GatewaysPerRegion: 1})
	if !reflect.DeepEqual(first, again) || first.Nodes[3].Region != "us-west" || first.Gateways[1].Region != "us-west" {
		t.Errorf("first %+v\nagain %+v", first, again)
	}
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	if c := start(t, Options{Dir: copied}); !c.Copied || !strings.HasPrefix(c.Nodes[0].Dir, copied) {
		t.Errorf("the copy went unnoticed: %+v", c)
	}
}

func listing(t *testing.T, dir string) (files []string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			files = append(files, fmt.Sprint(path, info.ModTime()))
		}
		return err
	}))
	return files
}

func TestRefusalsTouchNothing(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	in := func(name string) string { return filepath.Join(root, name) }
	running := start(t, Options{Dir: t.TempDir(), Nodes: 3})
	start(t, Options{Dir: in("stopped"), Nodes: 3}).Stop()
	must(t, os.CopyFS(in("copy"), os.DirFS(running.Dir)))
	must(t, os.MkdirAll(in("foreign/nodes"), 0o750))
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer busy.Close()
	before := listing(t, root)
	for want, o := range map[string]Options{
		"at least 3 nodes":       {Dir: in("new"), Nodes: 2},
		"0 to 2 followers":       {Dir: in("new"), Nodes: 5, Followers: 3},
		"names only 6":           {Dir: in("new"), Regions: 7, WAN: profile(t)},
		"no such file":           {Dir: in("new"), WAN: in("missing.json")},
		"do not fit":             {Dir: in("new"), BasePort: 65530},
		"address already in use": {Dir: in("new"), BasePort: busy.Addr().(*net.TCPAddr).Port},
		"in use by a running":    {Dir: running.Dir},
		"still running":          {Dir: in("copy")},
		"another cluster":        {Dir: in("foreign")},
		"--shards 16, not 4":     {Dir: in("stopped"), Shards: 4},
	} {
		c, err := Start(t.Context(), o)
		if err == nil {
			c.Stop()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if after := listing(t, root); !slices.Equal(before, after) {
		t.Errorf("before %v\nafter %v", before, after)
	}
}

func TestOnlyUnaskedEndsAreCrashes(t *testing.T) {
	t.Parallel()
	c := start(t, Options{Dir: t.TempDir(), Nodes: 3})
	c.Nodes[0].Kill()
	c.Nodes[1].Pause()
	must(t, c.WaitReady(t.Context()))
	if c.Nodes[1].Terminate(); c.Nodes[0].Alive() || c.Nodes[1].Outcome() != "signal: terminated" {
		t.Errorf("the nodes are %s and %s", c.Nodes[0].Outcome(), c.Nodes[1].Outcome())
	}
	n := c.Nodes[0]
	must(t, errors.Join(os.Remove(n.Dir), os.WriteFile(n.Dir, nil, 0o600), n.Restart()))
	if err := c.WaitReady(t.Context()); err == nil || !strings.Contains(err.Error(), "stand-in failed: mkdir") {
		t.Errorf("got %v, want the end of the log", err)
	}
}

func TestSuperviseRestartsANode(t *testing.T) {
	t.Parallel()
	base, ports, err := claimFree(1, 0)
	must(t, err)
	defer ports.release()
	m := Machine{Dir: t.TempDir(), Nodes: 1, Host: "h", Region: "r", Bind: loopback, BasePort: base}
	n := m.node("h-0", portRange{base, 1}, 0)
	must(t, errors.Join(os.MkdirAll(filepath.Dir(n.Dir), 0o750), os.WriteFile(n.Dir, nil, 0o600)))

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	done := make(chan error)
	go func() { done <- Supervise(ctx, m, slog.New(slog.DiscardHandler)) }()
	ready := func() bool { ok, _ := (server{url: n.URL}).ready(t.Context(), http.DefaultClient, ""); return ok }
	await := func(reached func() bool) {
		for !reached() {
			_ = clock.Sleep(ctx, readyPoll)
			must(t, ctx.Err())
		}
	}
	await(func() bool { return strings.Count(n.LogTail(), "stand-in failed") >= 2 })
	must(t, os.Remove(n.Dir))
	await(ready)
	cancel()
	if must(t, <-done); ready() {
		t.Error("the node outlived its supervisor")
	}
}

func TestMachinesOnOneHostNameTheirNodesApart(t *testing.T) {
	t.Parallel()
	m := Machine{Dir: t.TempDir(), Nodes: 1, Host: "rack", Name: "guest", Region: "r", Bind: loopback}
	if line := strings.Join(m.supervised(portRange{1, 1}, 0).Argv, " "); !strings.Contains(line, "--id guest-0 ") || !strings.Contains(line, "--host rack ") {
		t.Errorf("the node gets %s", line)
	}
}

func TestSuperviseRefusesANameThatIsAPath(t *testing.T) {
	for _, m := range []Machine{{Host: "h", Name: "../x"}, {Host: "h", Name: "a/b"}, {Host: "h", Name: "/x"}, {Host: "../x"}} {
		m.Dir, m.Nodes, m.Region, m.Bind, m.BasePort = t.TempDir(), 1, "r", loopback, 2000
		if err := m.check(portRange{m.BasePort, 1}); err == nil || !strings.Contains(err.Error(), "no slash") {
			t.Errorf("the name %q on the host %q gave %v", m.Name, m.Host, err)
		}
	}
}
