package control

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// front stands before an etcd that runs in the test's process, and serves the metrics of a process of its own.
type front struct {
	addr string

	mu      sync.Mutex
	start   int // Zero serves no metrics.
	behind  time.Duration
	sockets []net.Conn
}

// plainConfig is that of an etcd which Cascade does not run.
func plainConfig(t *testing.T) *embed.Config {
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	skipFsync(config)
	config.TickMs, config.ElectionMs = loneHeartbeatMs, loneElectionMs
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: devclustertest.FreeAddr(t)}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: devclustertest.FreeAddr(t)}}
	return config
}

func startPlain(t *testing.T, config *embed.Config) (server *etcdserver.EtcdServer, addr string) {
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	t.Cleanup(etcd.Close)
	return etcd.Server, config.ListenClientUrls[0].Host
}

// startOutside returns fronts of a plain etcd that holds a cluster with one shard.
func startOutside(t *testing.T, count int) (fronts []*front, addrs []string) {
	_, addr := startPlain(t, plainConfig(t))
	setUp := dial(t, Options{Endpoints: []string{addr}})
	eventually(t, func() error {
		_, err := setUp.pool.commit(t.Context(), txn{then: []clientv3.Op{
			clientv3.OpPut(clusterKey, "test"), clientv3.OpPut(layoutKey, ""),
			clientv3.OpPut(configKey(0), encodeConfig(shard.Config{Epoch: 1, Members: pair})),
		}})
		return err
	})
	for range count {
		l := listen(t)
		f := &front{addr: l.Addr().String(), start: 1}
		go func() {
			for socket, err := l.Accept(); err == nil; socket, err = l.Accept() {
				go f.serve(socket, addr)
			}
		}()
		fronts, addrs = append(fronts, f), append(addrs, f.addr)
	}
	return fronts, addrs
}

func (f *front) serve(socket net.Conn, etcd string) {
	defer socket.Close()
	in := bufio.NewReader(socket)
	verb, _ := in.Peek(len("GET"))
	f.mu.Lock()
	f.sockets = append(f.sockets, socket)
	start, date := f.start, time.Now().Add(-f.behind).UTC().Format(http.TimeFormat)
	f.mu.Unlock()
	if string(verb) == "GET" {
		if _, _ = http.ReadRequest(in); start != 0 {
			fmt.Fprintf(socket, "HTTP/1.0 200 OK\r\nDate: %s\r\n\r\n# TYPE process_start_time_seconds gauge\nprocess_start_time_seconds %d\n", date, start)
		}
		return
	}
	if behind, err := net.Dial("tcp", etcd); err == nil {
		go func() { _, _ = io.Copy(behind, in); _ = behind.Close() }()
		_, _ = io.Copy(socket, behind)
	}
}

// become ends every connection.
func (f *front) become(start int, behind time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.start, f.behind = start, behind
	for _, socket := range f.sockets {
		_ = socket.Close()
	}
}

func lastRestart(t *testing.T, c *Client) (last Restart) {
	eventually(t, func() error {
		reply, err := c.guarded(t.Context(), clientv3.OpGet(restartKey))
		if err == nil {
			last = Restart(valueOf(reply.Responses[0]))
		}
		return err
	})
	return last
}

// swapWins repeats a swap until the store answers it.
func swapWins(t *testing.T, c *Client, last Restart) bool {
	from, to := readAll(t, c, 1), []shard.Config(nil)
	eventually(t, func() (err error) { to, err = c.SwapConfigs(t.Context(), last, successors(from, pair...)); return err })
	return to[0].Epoch > from[0].Epoch
}

// examined returns the last Restart once the client has examined every member.
func examined(t *testing.T, c *Client) Restart {
	for _, e := range c.pool.all() {
		eventually(t, func() error { return e.examine(t.Context()) })
	}
	return lastRestart(t, c)
}

func TestAnOutsideEtcdTakesNoSwapAheadOfItsRestart(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]struct {
		start     int
		behind    time.Duration
		restarted bool
	}{
		"a broken connection":   {start: 1},
		"another process":       {start: 2, restarted: true},
		"a resumed one":         {start: 1, behind: time.Minute, restarted: true},
		"one that says nothing": {restarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fronts, addrs := startOutside(t, 1)
			node := Options{Endpoints: addrs, Cluster: "test", Examines: true}
			c := dial(t, node)
			last := examined(t, c)
			if !swapWins(t, c, last) {
				t.Fatal("a swap lost before anything had happened")
			}
			fronts[0].become(after.start, after.behind)
			if won := swapWins(t, c, last); won == after.restarted {
				t.Fatalf("a swap that knew of no later restart won: %t", won)
			}
			if last = lastRestart(t, c); !swapWins(t, c, last) {
				t.Fatal("a swap that knew of the last restart lost")
			}
			if again := examined(t, dial(t, node)); again != last && after.start != 0 {
				t.Error("the start of a node counted as one of the store")
			}
		})
	}
}

func TestASwapWaitsForMostMembersOfAnOutsideEtcd(t *testing.T) {
	t.Parallel()
	_, addrs := startOutside(t, 2)
	gone := []string{devclustertest.FreeAddr(t), devclustertest.FreeAddr(t)}
	minority := dial(t, Options{Endpoints: append(gone, addrs[0]), Cluster: "test", Examines: true})
	majority := dial(t, Options{Endpoints: append(addrs, gone[0]), Cluster: "test", Examines: true})
	for _, e := range majority.pool.all()[:2] {
		eventually(t, func() error { return e.examine(t.Context()) })
	}
	last := lastRestart(t, minority)
	if got, err := minority.SwapConfigs(t.Context(), last, successors(readAll(t, minority, 1), pair...)); err == nil {
		t.Errorf("one member of three left %+v", got)
	}
	if !swapWins(t, majority, last) {
		t.Error("two members of three took no swap")
	}
}

func TestAMemberThatHasLostTimeRecordsARestart(t *testing.T) {
	t.Parallel()
	m, first, _ := placed(t, 1)
	cluster, err := first.Cluster(t.Context())
	must(t, err)
	// To a member that is resumed from its memory, every node seems ahead.
	nodeAhead := func(by time.Duration) *Client {
		return dialLone(t, Options{Endpoints: []string{m.Listen}, Cluster: cluster, Examines: true, clockAhead: by})
	}
	if !swapWins(t, nodeAhead(0), NoRestart) {
		t.Fatal("a swap lost before anything had happened")
	}
	if swapWins(t, nodeAhead(time.Minute), NoRestart) {
		t.Fatal("a member that had lost a minute took a swap that knew of no restart")
	}
	if last := lastRestart(t, first); !swapWins(t, nodeAhead(time.Minute), last) || !swapWins(t, nodeAhead(0), last) {
		t.Error("the same minute counted twice")
	}
}

func TestAMemberWhoseWallClockIsPutForwardHasLostTime(t *testing.T) {
	r := newResumption(newDebts())
	if r.compare(time.Now().Round(0).Add(-time.Hour), time.Time{}) {
		t.Error("a step back counted")
	}
	if !r.compare(time.Now().Round(0).Add(-time.Hour+time.Minute), time.Time{}) {
		t.Error("a step forward did not count")
	}
}

func TestALateVouchLeavesALaterOneAlone(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	_, err := c.guarded(t.Context(), clientv3.OpPut(restartKey, "second"))
	must(t, errors.Join(err, c.Vouch(t.Context(), "second", "n0"), c.Vouch(t.Context(), "first", "n0")))
	vouchers, err := c.Vouchers(t.Context(), "second", []shard.NodeID{"n0"})
	if must(t, err); len(vouchers.Nodes) != 1 {
		t.Error("the vouch for the last restart is gone")
	}
}
