package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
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
