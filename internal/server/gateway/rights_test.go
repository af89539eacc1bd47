package gateway

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// After a deletion of its tag, only the log tells whether an absent key has existed.
func TestASecureGatewayJudgesAWatchAsANodeDoes(t *testing.T) {
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true}), t.Context()
	lend := func(dir string) *redis.Client {
		return connect(t, redis.Options{Addr: start(t, Options{Seeds: cluster.Addrs(), Credentials: dir, Timeout: patience}).Addr})
	}
	writer, reader := lend(cluster.ClientCredentials()), lend(cluster.Master.Client(auth.ReadOnly.String()))
	for client, body := range map[*redis.Client][]any{writer: {"SET", "{t}other", 1}, reader: {"HGET", "{t}k", "f"}} {
		for written, want := range map[string]error{"{t}other": nil, "{t}k": redis.TxFailedErr} {
			err := client.Watch(ctx, func(tx *redis.Tx) error {
				if err := errors.Join(writer.Set(ctx, written, 1, 0).Err(), writer.Do(ctx, "CS.DELTAG", "t").Err()); err != nil {
					return err
				}
				_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Do(ctx, body...).Err() })
				if errors.Is(err, redis.Nil) {
					return nil
				}
				return err
			}, "{t}k")
			if !errors.Is(err, want) {
				t.Errorf("after %s was written and its tag deleted, a watched %s gave %v, want %v", written, body[0], err, want)
			}
		}
	}
}

// From the far region a round takes longer than both commits, so only a cut gives one moment.
func TestASecureGatewayReadsBusyKeysFromAfar(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Regions: 3, Shards: 8, Secure: true, WAN: "../../../deploy/regions.json"})
	beside := func(n *devcluster.Node) *redis.Client {
		return connect(t, redis.Options{Addr: start(t, Options{Seeds: []string{n.Addr}, Credentials: cluster.ClientCredentials(), Timeout: patience}).Addr})
	}
	writer, reader := beside(cluster.Nodes[0]), beside(cluster.Nodes[5])
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	raise := func() error { return errors.Join(writer.Incr(ctx, "a").Err(), writer.Incr(ctx, "b").Err()) }
	if err := raise(); err != nil {
		t.Fatal(err)
	}
	writing.Go(func() {
		for err := error(nil); err == nil; {
			err = raise()
		}
	})
	for range 3 {
		got, err := reader.MGet(ctx, "a", "b", "absent").Result()
		if err != nil {
			t.Fatal(err)
		}
		a, _ := strconv.Atoi(got[0].(string))
		if b, _ := strconv.Atoi(got[1].(string)); a != b && a != b+1 || got[2] != nil {
			t.Errorf("MGET gave %v, which never held", got)
		}
	}
}
