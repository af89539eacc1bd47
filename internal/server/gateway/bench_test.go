package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

const benchKeys = 1000

// compare times two ways in turn, and reports each one's median and 99th percentile in milliseconds.
func compare(b *testing.B, ways map[string]func() error) {
	times := map[string][]time.Duration{}
	for b.Loop() {
		for name, do := range ways {
			began := time.Now()
			if err := do(); err != nil {
				b.Fatalf("%s: %v", name, err)
			}
			times[name] = append(times[name], time.Since(began))
		}
	}
	b.ReportMetric(0, "ns/op")
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(all[len(all)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}

// BenchmarkFromEachRegion compares go-redis through a gateway with the Go client, in six emulated regions.
func BenchmarkFromEachRegion(b *testing.B) {
	cluster := devclustertest.Start(b, devcluster.Options{WAN: "../../../deploy/regions.json", GatewaysPerRegion: 1})
	ctx, zipf := b.Context(), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, benchKeys-1)
	key := func(n uint64) string { return fmt.Sprint("user:", n, ":profile") }
	value := func(n uint64) string { return fmt.Sprintf("%0100d", n) }
	check := func(n uint64, got string, err error) error {
		if err == nil && got != value(n) {
			return fmt.Errorf("%s holds %q", key(n), got)
		}
		return err
	}
	write := func(client *redis.Client, first, count uint64) error {
		_, err := client.Pipelined(ctx, func(p redis.Pipeliner) error {
			for n := first; n < first+count; n++ {
				p.Set(ctx, key(n), value(n), 0)
			}
			return nil
		})
		return err
	}
	var stock []*redis.Client
	var own []*cascade.Client
	for _, g := range cluster.Gateways {
		client, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{Region: g.Region})
		if err != nil {
			b.Fatal(err)
		}
		defer client.Close()
		stock, own = append(stock, connect(b, redis.Options{Addr: g.RESP, PoolSize: 1})), append(own, client)
		if err := write(stock[len(stock)-1], 0, benchKeys); err != nil {
			b.Fatal(err)
		}
	}
	time.Sleep(shard.MaxAge) // A new client's reads are stricter.
	for i, g := range cluster.Gateways {
		b.Run("GET/"+string(g.Region), func(b *testing.B) {
			compare(b, map[string]func() error{
				"gateway": func() error {
					n := zipf.Uint64()
					got, err := stock[i].Get(ctx, key(n)).Result()
					return check(n, got, err)
				},
				"go": func() error {
					n := zipf.Uint64()
					item, err := own[i].Get(ctx, key(n))
					return check(n, string(item.Value), err)
				},
			})
		})
		b.Run("200 writes/"+string(g.Region), func(b *testing.B) {
			compare(b, map[string]func() error{
				"gateway": func() error { return write(stock[i], benchKeys+rand.Uint64N(1<<40), 200) },
				"one-go-put": func() error {
					n := benchKeys + rand.Uint64N(1<<40)
					_, err := own[i].Put(ctx, key(n), []byte(value(n)))
					return err
				},
			})
		})
	}
}
