package gateway

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// patience is a gateway's timeout that no stall of a busy machine uses up.
const patience = 30 * time.Second

func TestGoAndRedisClientsOfAGatewayReadEachOthersWrites(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 7, Shards: 1})
	at, ctx := start(t, Options{Seeds: cluster.Addrs(), MaxAge: shard.MaxAge, Timeout: patience}), t.Context()
	native, stock := dialGo(t, at.Addr, cascade.Options{}), connect(t, redis.Options{Addr: at.Addr, PoolSize: 1})
	for i := range 500 {
		want := strconv.Itoa(i)
		if _, err := native.Put(ctx, "from-go", []byte(want)); err != nil {
			t.Fatal(err)
		}
		if got, err := stock.Get(ctx, "from-go").Result(); got != want {
			t.Fatalf("a Redis client read %q, %v after a Go client had written %s", got, err, want)
		}
		if err := stock.Set(ctx, "from-redis", want, 0).Err(); err != nil {
			t.Fatal(err)
		}
		if got, err := native.Get(ctx, "from-redis"); string(got.Value) != want {
			t.Fatalf("a Go client read %q, %v after a Redis client had written %s", got.Value, err, want)
		}
	}
}

func TestAPoolOverGatewaysBeyondLoopbackReadsItsOwnWrites(t *testing.T) {
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Nodes: 7, Shards: 1, Secure: true}), t.Context()
	token, _ := os.ReadFile(filepath.Join(cluster.ClientCredentials(), auth.TokenFile))
	trust := &tls.Config{RootCAs: cluster.Credentials.DialTLS(auth.Node).RootCAs, ServerName: "localhost"}
	var pool [2]*redis.Client
	for i := range pool {
		folder := filepath.Join(cluster.Credentials.Dir(), "..", "gateway")
		at := start(t, Options{Seeds: cluster.Addrs(), Listen: "0.0.0.0:0", Credentials: folder, MaxAge: shard.MaxAge, Timeout: patience})
		_, port, _ := net.SplitHostPort(at.Addr)
		pool[i] = connect(t, redis.Options{Addr: "127.0.0.1:" + port, TLSConfig: trust, Password: strings.TrimSpace(string(token)), PoolSize: 1})
	}
	for i := range 500 {
		if err := pool[0].Set(ctx, "k", i, 0).Err(); err != nil {
			t.Fatal(err)
		}
		if got, err := pool[1].Get(ctx, "k").Int(); got != i || err != nil {
			t.Fatalf("it read %d, %v after it had written %d", got, err, i)
		}
	}
}

func TestAGatewaysReadsShowWhatItsFeedsHaveShownAGoClient(t *testing.T) {
	t.Parallel()
	var shown, asked atomic.Uint64
	router := dialRouter(t, startScripted(t, func(_ shard.NodeID, req *wire.Request, out *wire.Response) bool {
		if out.Position = shard.Position(shown.Load()); req.Verb == wire.Get {
			asked.Store(uint64(req.After))
		} else {
			out.Position = max(out.Position, req.After)
		}
		return true
	}))
	for _, test := range []struct {
		verb               wire.Verb
		after, shown, want shard.Position
	}{
		{wire.Follow, 3, 5, 5},
		{wire.Listen, 0, 8, 8},    // The end of the log, which confirms a subscription.
		{wire.Follow, 1000, 8, 8}, // The answer only echoes the client.
	} {
		shown.Store(uint64(test.shown))
		feed := request(test.verb, troubled)
		feed.After = test.after
		for _, req := range []*wire.Request{feed, request(wire.Get, troubled)} {
			if result := router.Do(t.Context(), req, route.Plan{Timeout: patience}); result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		if got := shard.Position(asked.Load()); got != test.want {
			t.Errorf("after %+v, a read asked for position %d", test, got)
		}
	}
}
