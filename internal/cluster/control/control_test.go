package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const patience = 30 * time.Second

var quiet = slog.New(slog.DiscardHandler)

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var eventually = wait.Poll{Every: 5 * time.Millisecond, For: patience}.UntilNil

// skipFsync keeps other programs' use of the disk out of a test. None here loses power, and hangDisk stands for a slow disk.
func skipFsync(config *embed.Config) { config.UnsafeNoFsync = true }

// newMember has a peer certificate that nobody checks. etcd would make one with a P-521 key,
// whose handshakes take most of a test's time under the race detector.
func newMember(t testing.TB, spec placement.Spec) Member {
	identity := filepath.Join(authtest.Init(t).Server(auth.Control), auth.IdentityFile)
	adjust := func(config *embed.Config) {
		skipFsync(config)
		config.PeerTLSInfo = transport.TLSInfo{CertFile: identity, KeyFile: identity, InsecureSkipVerify: true}
	}
	return Member{Dir: t.TempDir(), Listen: devclustertest.FreeAddr(t), PeerListen: devclustertest.FreeAddr(t), Spec: &spec, Logger: quiet, adjust: adjust,
		allRun: func(*survey.Scout, shard.Level) bool { return true }}
}

// background runs work until stop is called or the test ends.
func background(t testing.TB, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { work(ctx) })
	stop = func() { cancel(); wg.Wait() }
	t.Cleanup(stop)
	return stop
}

func serve(t testing.TB, m Member) (stop func()) {
	return background(t, func(ctx context.Context) {
		if err := Serve(ctx, m); err != nil {
			t.Error(err)
		}
	})
}

func dial(t testing.TB, o Options) *Client {
	c, err := Dial(o)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// dialLone is for tests of what a lone member answers. A client of the product gives up after a second, and leaves retrying to its caller.
func dialLone(t testing.TB, o Options) *Client {
	o.extraTime = patience
	return dial(t, o)
}

func testNode(i int) placement.Node {
	name := fmt.Sprint("n", i)
	return placement.Node{ID: shard.NodeID(name), Region: shard.Region(fmt.Sprint("r", i%6)), Host: name, Addr: "no-port-so-never-dialled-" + name}
}

// join founds the cluster if from is zero, and registers nodes from up to to.
func join(t testing.TB, c *Client, from, to int) {
	if from == 0 {
		if _, err := c.Found(t.Context()); !errors.Is(err, errFounded) {
			must(t, err)
		}
	}
	register(t, c, from, to)
}

func clusterOf(t testing.TB, c *Client) (cluster shard.ClusterID) {
	eventually(t, func() (err error) { cluster, err = c.Cluster(t.Context()); return err })
	return cluster
}

// register gives each node its number plus one as its boot.
func register(t testing.TB, c *Client, from, to int) {
	cluster := clusterOf(t, c)
	for i := from; i < to; i++ {
		eventually(t, func() error { return c.Register(t.Context(), cluster, testNode(i), shard.BootID(i+1)) })
	}
}

// watch returns a function that waits for a layout with this many nodes. Later ones get no group, since they never answer.
func watch(t testing.TB, c *Client) func(nodes int) *placement.Layout {
	var latest atomic.Pointer[placement.Layout]
	background(t, func(ctx context.Context) { c.WatchLayout(ctx, nil, latest.Store) })
	return func(nodes int) *placement.Layout {
		t.Helper()
		eventually(t, func() error {
			if l := latest.Load(); l == nil || len(l.Nodes) != nodes {
				return fmt.Errorf("no layout has %d nodes", nodes)
			}
			return nil
		})
		return latest.Load()
	}
}

func readAll(t testing.TB, c *Client, shards int) (configs []shard.Config) {
	ids := make([]shard.ID, shards)
	for i := range ids {
		ids[i] = shard.ID(i)
	}
	eventually(t, func() (err error) { configs, err = c.ReadConfigs(t.Context(), ids); return err })
	return configs
}

// placed starts a store and waits until it has placed the shards on three nodes.
func placed(t testing.TB, shards int) (m Member, c *Client, stop func()) {
	m = newMember(t, placement.Spec{Nodes: 3, Shards: shards})
	stop = serve(t, m)
	c = dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 3)
	watch(t, c)(3)
	return m, c, stop
}

func successors(configs []shard.Config, members ...shard.Member) []Swap {
	next := make([]Swap, len(configs))
	for i, c := range configs {
		next[i] = Swap{From: c, Next: c.Next(members), Tentative: true}
	}
	return next
}

var pair = []shard.Member{{Node: "x", Boot: 1}, {Node: "y", Boot: 2}}

func TestEachSwapHasItsOwnCompare(t *testing.T) {
	t.Parallel()
	const shards = 2*maxTxnShards + 5
	_, c, _ := placed(t, shards)
	first := readAll(t, c, shards+1)
	if want := (shard.Config{Epoch: 1, Members: []shard.Member{{Node: "n0", Boot: 1}, {Node: "n1", Boot: 2}, {Node: "n2", Boot: 3}}}); !reflect.DeepEqual(first[0], want) {
		t.Fatalf("the first config is %+v", first[0])
	}
	next := successors(first, pair...)
	var want []shard.Config
	for _, swap := range next {
		want = append(want, swap.Next)
	}
	next[1].From.Epoch, next[2].From.Epoch, next[3].From.Members = 0, 2, pair
	want[1], want[2], want[3], want[shards] = first[1], first[2], first[3], shard.Config{Shard: shards}
	got, err := c.SwapConfigs(t.Context(), NoRestart, next)
	if must(t, err); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(readAll(t, c, shards+1), want) {
		t.Fatalf("got %+v", got)
	}

	far := shard.Config{Epoch: 100, Generation: 1, Members: pair}
	for _, o := range []struct{ stored, want shard.Epoch }{{1, 2}, {2, 100}} {
		got, err = c.OverrideConfigs(t.Context(), []Override{{Stored: o.stored, Next: far}})
		if must(t, err); got[0].Epoch != o.want {
			t.Errorf("an override of epoch %d left epoch %d", o.stored, got[0].Epoch)
		}
	}
}

func TestOneSwapWinsEachEpoch(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	for epoch := shard.Epoch(2); epoch < 12; epoch++ {
		var rivals []Swap
		from := readAll(t, c, 1)
		for boot := range shard.BootID(6) {
			rivals = append(rivals, successors(from, shard.Member{Node: "x", Boot: boot}, pair[1])...)
		}
		got, err := c.SwapConfigs(t.Context(), NoRestart, rivals) // Repeats of a shard race in separate transactions.
		must(t, err)
		for _, config := range got {
			if config.Epoch != epoch || !reflect.DeepEqual(config, got[0]) {
				t.Fatalf("rivals were told %+v", got)
			}
		}
	}
}

func TestForeignAndEmptiedStoresAcceptNothing(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	before := readAll(t, c, 1)
	refused := func(c *Client, want error) {
		t.Helper()
		_, swapErr := c.SwapConfigs(t.Context(), NoRestart, successors(before, pair...))
		_, readErr := c.ReadConfigs(t.Context(), []shard.ID{0})
		if !errors.Is(swapErr, want) || !errors.Is(readErr, want) {
			t.Errorf("got %v and %v, want %v", swapErr, readErr, want)
		}
	}
	stranger := dialLone(t, Options{Endpoints: []string{m.Listen}})
	refused(stranger, ErrUnbound)
	if err := stranger.Register(t.Context(), "other", testNode(9), 1); !errors.Is(err, ErrWrongCluster) {
		t.Errorf("a stranger registered: %v", err)
	}
	refused(stranger, ErrWrongCluster)
	if after := readAll(t, c, 1); !reflect.DeepEqual(before, after) {
		t.Errorf("the config became %+v", after)
	}
	_, err := c.guarded(t.Context(), clientv3.OpDelete(clusterKey))
	must(t, err)
	refused(c, ErrNoCluster)
}

func TestWatchOutlastsCompactionAndRestart(t *testing.T) {
	t.Parallel()
	m, c, stop := placed(t, 4)
	await := watch(t, c)
	cluster := await(3).Cluster
	configs, err := c.SwapConfigs(t.Context(), NoRestart, successors(readAll(t, c, 4), pair...))
	must(t, errors.Join(err, c.Settle(t.Context(), configs)))
	reply, err := c.guarded(t.Context())
	must(t, err)
	_, err = etcdserverpb.NewKVClient(c.pool.current().conn).Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: reply.Header.Revision})
	must(t, err)
	stop()

	m.Spec.Shards = 5
	if err := Serve(t.Context(), m); !errors.Is(err, ErrSpec) || !strings.Contains(err.Error(), "--shards 4, not 5") {
		t.Fatalf("a contradicting restart gave %v", err)
	}
	m.Spec.AnyShards = true // As after an upgrade that has changed the default.
	stop = serve(t, m)
	readAll(t, c, 4)
	stop()
	m.Spec = nil
	serve(t, m)
	join(t, c, 3, 5)
	if l := await(5); l.Cluster != cluster || len(l.Holders(0)) != 3 || !reflect.DeepEqual(readAll(t, c, 4), configs) {
		t.Errorf("the restart changed the cluster: %+v", l)
	}
}

func TestPlannerResumesItsDraft(t *testing.T) {
	t.Parallel()
	m, c, stop := placed(t, 4)
	first, err := c.Layout(t.Context())
	must(t, err)
	want := readAll(t, c, 4)
	swapped, err := c.SwapConfigs(t.Context(), NoRestart, successors(want[:1], pair...))
	must(t, errors.Join(err, c.Settle(t.Context(), swapped)))
	want[0] = swapped[0]
	// This is what a crash among the configs leaves, with a node that came
	// meanwhile and that a new plan would make the primary.
	early := registration{Node: placement.Node{ID: "a", Region: "r0", Host: "a", Addr: "no-port"}, Boot: 9, Supports: shard.NewestLevel}
	_, err = c.guarded(t.Context(), clientv3.OpDelete(layoutKey), clientv3.OpPut(draftKey, encodeLayout(first)),
		clientv3.OpDelete(configKey(3)), clientv3.OpPut(nodePrefix+"a", marshal(early)))
	must(t, err)
	stop()
	serve(t, m)
	c = dialLone(t, Options{Endpoints: []string{m.Listen}, Cluster: first.Cluster}) // The last one has seen that layout.
	if l := watch(t, c)(4); !reflect.DeepEqual(l.Homes, first.Homes) || !reflect.DeepEqual(readAll(t, c, 4), want) {
		t.Errorf("got homes %+v and configs %+v", l.Homes, readAll(t, c, 4))
	}
}

func TestSilentEndpointFailsNoCall(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	paused := listen(t).Addr().String() // It takes connections, and never answers.
	c = dial(t, Options{Endpoints: []string{paused, m.Listen}, Cluster: *c.cluster.Load()})
	if _, err := c.ReadConfigs(t.Context(), []shard.ID{0}); err != nil || c.pool.current().addr() != m.Listen {
		t.Errorf("got %v, and the client prefers %s", err, c.pool.current().addr())
	}
}

func TestAnyOfThreeMembersMayStop(t *testing.T) {
	t.Parallel()
	var members []Member
	var peers, endpoints []string
	for i := range 3 {
		m := newMember(t, placement.Spec{Nodes: 3, Shards: 2})
		m.Name = fmt.Sprint("c", i)
		members, peers, endpoints = append(members, m), append(peers, m.Name+"="+m.PeerListen), append(endpoints, m.Listen)
	}
	var stops []func()
	for i := range members {
		members[i].Members = peers
		stops = append(stops, serve(t, members[i]))
	}
	c := dial(t, Options{Endpoints: endpoints})
	join(t, c, 0, 3)
	await := watch(t, c)
	await(3)
	for i, stop := range stops {
		stop()
		join(t, c, 3+i, 4+i)
		await(4 + i)
		serve(t, members[i])
		join(t, dial(t, Options{Endpoints: endpoints[i : i+1]}), 0, 0)
	}
}

func TestRefusedStartsTouchNothing(t *testing.T) {
	t.Parallel()
	running, _, _ := placed(t, 1)
	foreign := t.TempDir()
	must(t, os.WriteFile(filepath.Join(foreign, "notes"), nil, 0o600))
	for want, change := range map[string]func(*Member){
		"address already in use": func(m *Member) { m.Listen = running.Listen },
		"in use by a running":    func(m *Member) { m.Dir = running.Dir },
		"is not empty":           func(m *Member) { m.Dir = foreign },
		"at least --nodes":       func(m *Member) { m.Spec = nil },
		"number of shards":       func(m *Member) { m.Spec.Shards = 0 },
		"do not include":         func(m *Member) { m.Members = []string{"other=127.0.0.1:1"} },
	} {
		m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
		fresh := m.Dir
		change(&m)
		err := Serve(t.Context(), m)
		if left, _ := os.ReadDir(fresh); err == nil || !strings.Contains(err.Error(), want) || len(left) > 0 {
			t.Errorf("got %v and files %v, want %q", err, left, want)
		}
	}
}

// BenchmarkSwap changes the sync set of one group's shards.
func BenchmarkSwap(b *testing.B) {
	const shards = 86
	_, c, _ := placed(b, shards)
	for _, batch := range []int{1, shards} {
		b.Run(fmt.Sprint("batch=", batch), func(b *testing.B) {
			configs := readAll(b, c, shards)
			for b.Loop() {
				swaps := successors(configs, pair...)
				for i, swap := range swaps {
					configs[i] = swap.Next
				}
				var wg sync.WaitGroup
				for i := 0; i < shards; i += batch {
					wg.Go(func() {
						if _, err := c.SwapConfigs(b.Context(), NoRestart, swaps[i:i+batch]); err != nil {
							b.Error(err)
						}
					})
				}
				wg.Wait()
			}
		})
	}
}

// BenchmarkFirstLayout times the last of 3,000 registrations, until a watcher has the layout.
func BenchmarkFirstLayout(b *testing.B) {
	for range b.N {
		b.StopTimer()
		m := newMember(b, placement.Spec{Nodes: 3000, Shards: 4096, Followers: 60})
		stop := serve(b, m)
		c := dial(b, Options{Endpoints: []string{m.Listen}})
		join(b, c, 0, 2999)
		await := watch(b, c)
		b.StartTimer()
		join(b, c, 2999, 3000)
		l := await(3000)
		b.StopTimer()
		b.ReportMetric(float64(len(marshal(l))), "json-bytes")
		b.ReportMetric(float64(len(encodeLayout(l))), "stored-bytes")
		stop()
	}
}
