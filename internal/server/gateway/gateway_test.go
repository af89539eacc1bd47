package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

var eventually = wait.Poll{Every: 10 * time.Millisecond, For: 30 * time.Second}.Until

// launch runs a gateway in this process until stop is called, or the test ends.
func launch(t *testing.T, o Options) (ready <-chan Description, stop func()) {
	described, ended := make(chan Description, 1), make(chan struct{})
	if o.Listen == "" {
		o.Listen = "127.0.0.1:0"
	}
	o.Logger, o.Ready = slog.New(slog.DiscardHandler), func(at Description) { described <- at }
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer close(ended)
		defer close(described)
		if err := Run(ctx, o); err != nil {
			t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-ended
	}
	t.Cleanup(stop)
	return described, stop
}

func start(t *testing.T, o Options) Description {
	t.Helper()
	ready, _ := launch(t, o)
	at, serves := <-ready
	if !serves {
		t.FailNow()
	}
	return at
}

// connect returns a client that never sends a command again.
func connect(t testing.TB, o redis.Options) *redis.Client {
	o.MaxRetries, o.ReadTimeout = -1, time.Minute
	client := redis.NewClient(&o)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func fetch(url string) (status int, body string) {
	response, err := http.Get(url) //nolint:noctx // The test's own time limit ends it.
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestIncrementsCountOnceWhicheverNodeFails(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: 4})
	at := start(t, Options{Seeds: cluster.Addrs(), MaxAge: shard.MaxAge, Timeout: 30 * time.Second})
	client, ctx := connect(t, redis.Options{Addr: at.Addr}), t.Context()
	var counted atomic.Int64
	var done atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer done.Store(true)
	for i := range 8 {
		writers.Go(func() {
			own, key := connect(t, redis.Options{Addr: at.Addr, PoolSize: 1}), fmt.Sprint("counter-", i)
			for want := int64(1); !done.Load(); want++ {
				sum, err := own.Incr(ctx, key).Result()
				seen, readErr := client.Get(ctx, key).Int64() // On another connection.
				if sum != want || seen != want {
					t.Errorf("increment %d of %s gave %d, %v; a read gave %d, %v", want, key, sum, err, seen, readErr)
					return
				}
				counted.Add(1)
			}
		})
	}
	for i, n := range cluster.Nodes {
		[]func(){n.Kill, n.Pause, n.Terminate}[i%3]()
		before := counted.Load()
		eventually(t, "the increments went on", func() bool { return counted.Load() > before+100 || t.Failed() })
		if n.Resume(); !n.Alive() {
			if err := n.Restart(); err != nil {
				t.Fatal(err)
			}
		}
		devclustertest.WaitReady(t, cluster)
	}
}

func TestReadsAreNearAndGoOnWithoutThePrimary(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 9, Regions: 3, Shards: 1, Faults: true})
	ctx, far := t.Context(), cluster.Nodes[2]
	// The first seed gives the region, although it does not answer.
	far.Pause()
	quick := start(t, Options{Seeds: []string{far.Addr, cluster.Addr()}, MaxAge: shard.MaxAge, Timeout: 30 * time.Second})
	if far.Resume(); quick.Region != far.Region {
		t.Fatalf("the gateway is in %s, and its first seed in %s", quick.Region, far.Region)
	}
	strict := start(t, Options{Seeds: []string{far.Addr}, Timeout: minTimeout})
	client, linearizable := connect(t, redis.Options{Addr: quick.Addr, PoolSize: 1}), connect(t, redis.Options{Addr: strict.Addr})
	if err := client.Set(ctx, "k", "v", time.Hour).Err(); err != nil {
		t.Fatal(err)
	}
	if left := client.PTTL(ctx, "k").Val(); left > time.Hour || left < 59*time.Minute {
		t.Errorf("a key with an hour to live has %v", left)
	}
	eventually(t, "a linearizable read was served", func() bool { return linearizable.Get(ctx, "k").Val() == "v" })
	var others []*devcluster.Process
	for _, n := range cluster.Nodes {
		if n.Region != far.Region {
			others = append(others, n.Process)
		}
	}
	// A read may need a newer proof than a busy follower has, so one that needs none is enough.
	eventually(t, "a read was served by the region alone", func() bool {
		devclustertest.WaitReady(t, cluster)
		time.Sleep(500 * time.Millisecond) // For a proof from well after the connection was opened.
		devcluster.PauseTogether(others...)
		served := make(chan string, 1)
		go func() { served <- client.Get(ctx, "k").Val() }()
		if err := linearizable.Get(ctx, "k").Err(); err == nil {
			t.Error("a gateway with an age of 0 served a read without the primary")
		}
		alone := len(served) > 0
		for _, p := range others {
			p.Resume()
		}
		return <-served == "v" && alone
	})
}

func TestAPausedGatewayDropsAWriteThatWasGivenUp(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, GatewaysPerRegion: 2, Faults: true})
	ctx, other := t.Context(), connect(t, redis.Options{Addr: cluster.Nodes[0].RESP})
	if err := cluster.Gateways[1].SetFaults(fault.Rules{ClockStops: true}); err != nil {
		t.Fatal(err)
	}
	var leavers []net.Conn
	for _, g := range cluster.Gateways {
		if err := g.Restart(); err != nil { // It has the faults from its start.
			t.Fatal(err)
		}
		devclustertest.WaitReady(t, cluster)
		leaver, err := net.Dial("tcp", g.RESP)
		if err != nil {
			t.Fatal(err)
		}
		defer leaver.Close()
		fmt.Fprint(leaver, "PING\r\n")
		if _, err := io.ReadFull(leaver, make([]byte, len("+PONG\r\n"))); err != nil {
			t.Fatal(err)
		}
		leavers = append(leavers, leaver)
	}
	for _, g := range cluster.Gateways {
		g.Pause()
	}
	time.Sleep(3 * time.Second) // Less than any stock client's timeout.
	for i, g := range cluster.Gateways {
		fmt.Fprintf(leavers[i], "SET %s old\r\n", g.Name)
		_ = leavers[i].(*net.TCPConn).CloseWrite()
		if err := other.Set(ctx, g.Name, "new", 0).Err(); err != nil {
			t.Fatal(err)
		}
		g.Resume()
		reply, _ := io.ReadAll(leavers[i])
		if value := other.Get(ctx, g.Name).Val(); value != "new" || !strings.HasPrefix(string(reply), "-UNAVAILABLE") {
			t.Errorf("%s answered %q, and the key holds %q", g.Name, reply, value)
		}
	}
}

func TestCredentialsAreLentOnlyOnLoopback(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true, GatewaysPerRegion: 1})
	ctx, readOnly := t.Context(), cluster.Master.Client(auth.ReadOnly.String())
	expect := func(who string, o redis.Options, read, write string) {
		t.Helper()
		client := connect(t, o)
		for want, err := range map[*string]error{&read: client.Exists(ctx, "k").Err(), &write: client.Set(ctx, "k", "v", 0).Err()} {
			if !strings.Contains(fmt.Sprint(err), *want) {
				t.Errorf("%s got %v, want %s", who, err, *want)
			}
		}
	}
	lend := func(dir string) redis.Options {
		return redis.Options{Addr: start(t, Options{Seeds: cluster.Addrs(), Credentials: dir}).Addr}
	}
	expect("a borrower of the read-write token", lend(cluster.ClientCredentials()), "<nil>", "<nil>")
	expect("a borrower of the read-only token", lend(readOnly), "<nil>", "NOPERM")
	if got, err := connect(t, lend(readOnly)).Eval(ctx, "return redis.call('get',KEYS[1])", []string{"k"}).Result(); got != "v" {
		t.Errorf("its reading script got %v, %v", got, err)
	}

	own := func(dir string) redis.Options {
		token, _ := os.ReadFile(filepath.Join(dir, auth.TokenFile))
		trust := &tls.Config{RootCAs: cluster.Credentials.DialTLS(auth.Node).RootCAs, ServerName: "localhost"}
		return redis.Options{Addr: cluster.Gateways[0].RESP, TLSConfig: trust, Password: strings.TrimSpace(string(token))}
	}
	plain, err := net.Dial("tcp", cluster.Gateways[0].RESP)
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	fmt.Fprint(plain, "EXISTS k\r\n")
	if reply, _ := io.ReadAll(plain); !strings.HasPrefix(string(reply), "-NOAUTH") {
		t.Errorf("a caller without TLS got %q", reply)
	}
	expect("a caller without a token", own(t.TempDir()), "NOAUTH", "NOAUTH")
	expect("a caller with the read-only token", own(readOnly), "<nil>", "NOPERM")
	expect("a caller with the read-write token", own(cluster.ClientCredentials()), "<nil>", "<nil>")

	for want, o := range map[string]Options{
		"lent only on loopback": {Listen: "0.0.0.0:0", Credentials: readOnly},
		"refusing to listen":    {Listen: "127.0.0.1:0", HTTPListen: ":0"},
		`the folder "gateway"`:  {Listen: "127.0.0.1:0", Credentials: cluster.Credentials.Dir()},
		"NOAUTH":                {Listen: "127.0.0.1:0"},
		"no region":             {Listen: "127.0.0.1:0", Credentials: readOnly, Region: "atlantis"},
		"--max-age":             {Listen: "127.0.0.1:0", MaxAge: time.Minute},
		"--timeout":             {Listen: "127.0.0.1:0", Timeout: time.Hour},
		"Unix socket":           {Listen: "/run/cascade.sock"},
	} {
		o.Seeds = cluster.Addrs()
		if err := Run(ctx, o); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestReadinessFollowsTheCluster(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	addr := devclustertest.FreeAddr(t)
	each := func(do func(*devcluster.Process)) {
		for _, n := range cluster.Nodes {
			do(n.Process)
		}
	}
	expect := func(status int, reason string) {
		t.Helper()
		eventually(t, "/readyz said "+reason, func() bool {
			got, body := fetch("http://" + addr + "/readyz")
			return got == status && strings.Contains(body, reason)
		})
	}
	each((*devcluster.Process).Pause)
	ready, stop := launch(t, Options{Seeds: cluster.Addrs(), HTTPListen: addr, MaxAge: shard.MaxAge, Timeout: 30 * time.Second})
	expect(http.StatusServiceUnavailable, "not reached the cluster")
	each((*devcluster.Process).Resume)
	client := connect(t, redis.Options{Addr: (<-ready).Addr})
	expect(http.StatusOK, "ready")
	if err := client.MSet(t.Context(), "a", 1, "b", 2).Err(); err != nil {
		t.Fatal(err)
	}
	_, metrics := fetch("http://" + addr + "/metrics")
	for _, want := range []string{"cascade_gateway_writes_total 2", "cascade_gateway_clients 1",
		"cascade_gateway_clients_rejected_total 0", "cascade_gateway_certificate_expiring 0", `cascade_gateway_failures_total{word="UNKNOWN"} 0`} {
		if !strings.Contains(metrics, want+"\n") {
			t.Errorf("the metrics lack %q", want)
		}
	}
	each((*devcluster.Process).Pause)
	expect(http.StatusServiceUnavailable, "no node has answered")
	each((*devcluster.Process).Resume)
	expect(http.StatusOK, "ready")
	stop()
}

func TestAGatewaySendsClusterClientsToItsAdvertisedAddress(t *testing.T) {
	t.Parallel()
	seeds := []string{devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}).Addr()}
	for advertise, want := range map[string]string{"": "127.0.0.1:PORT", "cascade.example": "cascade.example:PORT", "10.0.0.7:16379": "10.0.0.7:16379"} {
		at := start(t, Options{Seeds: seeds, Advertise: advertise})
		_, port, _ := net.SplitHostPort(at.Addr)
		nodes, err := connect(t, redis.Options{Addr: at.Addr}).ClusterNodes(t.Context()).Result()
		if !strings.Contains(nodes, " "+strings.Replace(want, "PORT", port, 1)+"@") {
			t.Errorf("with %q the map is %q: %v", advertise, nodes, err)
		}
	}
	for _, advertise := range []string{"0.0.0.0", "host:1,2,3"} {
		if err := Run(t.Context(), Options{Listen: "127.0.0.1:0", Advertise: advertise}); !strings.Contains(fmt.Sprint(err), "--advertise") {
			t.Errorf("%q gave %v", advertise, err)
		}
	}
}
