//go:build compat

package resp

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestStockClientsScanAndSubscribe(t *testing.T) {
	t.Parallel()
	cluster, valkey := startWithGateway(t), startValkey(t)
	node, gateway := cluster.Nodes[0].RESP, cluster.Gateways[0].RESP
	keys := fillKeys(t, gateway, 1000)
	for _, port := range []string{portOf(node), portOf(gateway)} {
		if got := strings.Fields(runTool(t, "", "redis-cli", "-p", port, "--scan")); len(got) != len(keys) {
			t.Errorf("redis-cli --scan printed %d words", len(got))
		}
		if got := runTool(t, "", "redis-cli", "-p", port, "--bigkeys"); !strings.Contains(got, "1000 strings with 1000 bytes") {
			t.Errorf("redis-cli --bigkeys printed %s", got)
		}
	}
	for mode, addr := range map[string]string{"node": node, "gateway": gateway, "cluster": node} {
		runTool(t, "", *python, "channels.py", portOf(addr), mode)
		runTool(t, "", "node", "channels.js", portOf(addr), mode)
	}
	t.Run("Valkey agrees", func(t *testing.T) {
		for _, script := range subscriberScripts {
			dial(t, valkey).playAtOnce(script)
		}
		other := startValkey(t)
		playDialogues(t, dialogues, other, other, "")
		fillKeys(t, valkey, len(keys))
		random, pieces := rand.New(rand.NewPCG(1, 1)), strings.Fields(`* * * * ? [ [^ ] - \ 1 2 9 : { {u1} plain`)
		ours, theirs := goRedisAt(t, gateway), goRedisAt(t, valkey)
		for range 300 {
			var pattern strings.Builder
			for range 1 + random.IntN(6) {
				pattern.WriteString(pieces[random.IntN(len(pieces))])
			}
			want, _ := scanAll(t.Context(), theirs, pattern.String(), "")
			if got, err := scanAll(t.Context(), ours, pattern.String(), ""); !slices.Equal(got, want) {
				t.Errorf("%s gave %d keys, %v; want %d", &pattern, len(got), err, len(want))
			}
		}
	})
	// This comes after the scans, since the adapter of streams leaves a key.
	rounds, stop := count(t, "node", "sockets.js", portOf(node), portOf(gateway))
	eventually(t, "socket.io has joined two servers", func() bool { return rounds.Load() > 2 || t.Failed() })
	stop()
}

// besideValkey runs a benchmark on Valkey, a follower and a gateway, each with some keys.
func besideValkey(b *testing.B, keys int, bench func(b *testing.B, addr string)) {
	cluster, valkey := devclustertest.Start(b, devcluster.Options{Nodes: 4, GatewaysPerRegion: 1}), startValkey(b)
	fillKeys(b, cluster.Gateways[0].RESP, keys)
	fillKeys(b, valkey, keys)
	b.Run("valkey", func(b *testing.B) { bench(b, valkey) })
	b.Run("node", func(b *testing.B) { bench(b, cluster.Nodes[3].RESP) })
	b.Run("gateway", func(b *testing.B) { bench(b, cluster.Gateways[0].RESP) })
}

func BenchmarkKeyspace(b *testing.B) {
	for _, keys := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) { besideValkey(b, keys, benchmarkKeyspace) })
	}
}

func benchmarkKeyspace(b *testing.B, addr string) {
	client, ctx := goRedisAt(b, addr), b.Context()
	b.Run("DBSIZE", func(b *testing.B) {
		for b.Loop() {
			noError(b, client.DBSize(ctx).Err())
		}
	})
	for _, pattern := range []string{"*", "*:777"} {
		b.Run("all of "+pattern, func(b *testing.B) {
			for b.Loop() {
				it := client.Scan(ctx, 0, pattern, 1000).Iterator()
				for range it.Vals(ctx) {
				}
				noError(b, it.Err())
			}
		})
	}
	b.Run("a page of 10", func(b *testing.B) {
		var cursor uint64
		for b.Loop() {
			_, next, err := client.Scan(ctx, cursor, "", 0).Result()
			noError(b, err)
			cursor = next
		}
	})
}

func BenchmarkNotifications(b *testing.B) {
	besideValkey(b, 0, func(b *testing.B, addr string) {
		b.Run("subscribing to 1", func(b *testing.B) { benchmarkSubscribing(b, addr, 1) })
		b.Run("subscribing to 100000", func(b *testing.B) { benchmarkSubscribing(b, addr, 100_000) })
		for _, d := range []delivery{{1, 1, 1, 100}, {100_000, 1, 1, 100}, {1, 1, 10_000, 100}, {1, 1000, 1, 100}, {1, 100, 1000, 100}, {1, 1, 1, 1 << 20}} {
			b.Run(fmt.Sprintf("%+v", d), func(b *testing.B) { d.benchmark(b, addr) })
		}
	})
}

func (c *client) subscribeTo(channels int) {
	commands := make([]string, channels)
	for i := range commands {
		commands[i] = fmt.Sprint("SUBSCRIBE c", i)
	}
	c.pipeline(commands...)
}

func benchmarkSubscribing(b *testing.B, addr string, channels int) {
	c := dial(b, addr)
	for b.Loop() {
		c.subscribeTo(channels)
		c.do("RESET")
	}
}

// delivery is timed from a pipeline of messages until every subscriber has them all.
type delivery struct{ channels, subscribers, messages, bytes int }

func (d delivery) benchmark(b *testing.B, addr string) {
	publisher, subscribers, payload := dial(b, addr), make([]*client, d.subscribers), strings.Repeat("x", d.bytes)
	for i := range subscribers {
		subscribers[i] = dial(b, addr)
		subscribers[i].subscribeTo(d.channels)
	}
	commands, size := strings.Repeat(encode("PUBLISH", "c0", payload), d.messages), d.messages*len(encode("message", "c0", payload))
	for b.Loop() {
		var readers sync.WaitGroup
		for _, c := range subscribers {
			readers.Go(func() {
				if _, err := io.CopyN(io.Discard, c.replies, int64(size)); err != nil {
					b.Error(err)
				}
			})
		}
		publisher.send(commands)
		publisher.receiveMany(d.messages)
		readers.Wait()
	}
}
