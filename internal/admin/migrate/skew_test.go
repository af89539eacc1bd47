//go:build compat

package migrate_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/migrate"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// followWithLead starts an import which is told that the cluster's clock is ahead of the machine's, and so of the source's.
func followWithLead(t *testing.T, cluster target, from source, lead *atomic.Int64) (cutOver func() error) {
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	must(t, err)
	t.Cleanup(func() { router.Close() })
	writer := backup.New(router, io.Discard)
	o := migrate.Options{
		Shards: writer.Shards(), Commit: writer.Commit, Progress: io.Discard, Keys: io.Discard, Now: clock.Wall,
		Dial: func(ctx context.Context) (*cascade.Client, error) {
			return cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
		},
		AskTime: func(ctx context.Context) (shard.WallTime, error) {
			now, err := writer.AskTime(ctx)
			return now + shard.WallTime(lead.Load()), err
		},
	}
	ctx, interrupt := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	run(ctx, from, "SET first 1")
	go func() {
		_, err := migrate.FromServer(ctx, migrate.Server{Addr: "127.0.0.1:" + from.port}, migrate.Assurance{IsPrimary: true}, true, o)
		ended <- err
	}()
	for _, key := range []string{"first", "second"} { // The second comes only once the snapshot has been checked.
		run(ctx, from, "SET "+key+" 1")
		eventually(t, key+" is copied", func() bool { return cluster.redis.Exists(ctx, key).Val() == 1 })
	}
	return func() error {
		interrupt()
		return <-ended
	}
}

func TestKeysKeepTheirLivesWhenTheSourcesClockDiffers(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, 0, -time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			cluster, from, ctx, lead := startTarget(t), startSource(t), t.Context(), new(atomic.Int64)
			lead.Store(skew.Milliseconds())
			run(ctx, from, "SET saved v EX 9000", "SADD members a", "EXPIRE members 9000", "SET extended v", "SET lasting v")
			cutOver := followWithLead(t, cluster, from, lead)
			run(ctx, from, "SET streamed v EX 9000", "EXPIRE extended 9000", "COPY saved dumped")
			must(t, cutOver())
			for _, key := range []string{"saved", "members", "streamed", "extended", "dumped"} {
				moved := cluster.redis.PExpireTime(ctx, key).Val() - from.PExpireTime(ctx, key).Val()
				if (moved - skew).Abs() > time.Minute {
					t.Errorf("the deadline of %s has moved by %v", key, moved)
				}
			}
			if life := cluster.redis.TTL(ctx, "lasting").Val(); life != -1 {
				t.Errorf("a key without a deadline has %v left", life)
			}
		})
	}
}

func TestAClockThatIsSetDuringAnImportFailsIt(t *testing.T) {
	t.Parallel()
	lead := new(atomic.Int64)
	cutOver := followWithLead(t, startTarget(t), startSource(t), lead)
	lead.Store(time.Hour.Milliseconds())
	if err := cutOver(); err == nil || !strings.Contains(err.Error(), "do not cut over: its clock") {
		t.Errorf("it ended with %v", err)
	}
}
