package pubsub_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var eventually = wait.Poll{Every: 20 * time.Millisecond, For: 2 * time.Minute}.Until

func dial(t *testing.T, addr string) *cascade.Client {
	client, err := cascade.Dial(t.Context(), addr, cascade.Options{Timeout: time.Minute})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// receiver returns a subscriber's next message.
type receiver func() (channel, payload string, _ error)

// goReceiver also checks that the write which came with each message can be read.
func goReceiver(t *testing.T, addr string, channels []string) receiver {
	client, ctx := dial(t, addr), t.Context()
	sub, err := client.Subscribe(ctx, channels...)
	must(t, err)
	return func() (string, string, error) {
		m, err := sub.Receive(ctx)
		if err != nil {
			return "", "", err
		}
		item, err := client.Get(ctx, m.Channel)
		if err == nil && item.Version < m.Position {
			err = fmt.Errorf("read version %d after a message at %d", item.Version, m.Position)
		}
		return m.Channel, string(m.Payload), err
	}
}

// redisReceiver fails if its connection closes.
func redisReceiver(t *testing.T, addr string, channels []string) receiver {
	client, ctx := redis.NewClient(&redis.Options{Addr: addr}), t.Context()
	sub := client.Subscribe(ctx, channels...)
	context.AfterFunc(ctx, func() { _ = errors.Join(sub.Close(), client.Close()) })
	for range channels {
		_, err := sub.Receive(ctx)
		must(t, err)
	}
	return func() (string, string, error) {
		m, err := sub.ReceiveMessage(ctx)
		if err != nil {
			return "", "", err
		}
		return m.Channel, m.Payload, nil
	}
}

func TestEachMessageComesOnceThroughFaultsAndAMove(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Spares: 5, Followers: 2, Shards: 4, GatewaysPerRegion: 1})
	ctx, channels, gateway := t.Context(), []string{"a", "b", "c", "d"}, cluster.Gateways[0].RESP
	receivers := map[string]receiver{
		"Go": goReceiver(t, cluster.Addr(), channels), "Go through a gateway": goReceiver(t, gateway, channels),
		"Redis through a gateway": redisReceiver(t, gateway, channels), "Redis on a node": redisReceiver(t, cluster.Nodes[4].RESP, channels),
	}
	publisher := dial(t, cluster.Addr())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var counts []*atomic.Int64
	for name, receive := range receivers {
		heard, next := new(atomic.Int64), map[string]int{}
		counts = append(counts, heard)
		running.Go(func() {
			for channel, payload, err := receive(); ctx.Err() == nil; channel, payload, err = receive() {
				if err != nil || payload != strconv.Itoa(next[channel]) {
					t.Errorf("%s got %q, %v on %q; want %d", name, payload, err, channel, next[channel])
					return
				}
				next[channel]++
				heard.Add(1)
			}
		})
	}
	var published atomic.Int64
	running.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			channel, payload := channels[i%len(channels)], fmt.Append(nil, i/len(channels))
			if _, err := publisher.Batch(ctx, cascade.PutOp(channel, payload), cascade.PublishOp(channel, payload)); err != nil && ctx.Err() == nil {
				t.Error(err)
				return
			}
			published.Add(1)
			time.Sleep(2 * time.Millisecond)
		}
	})
	awaitMessages := func() {
		want := published.Load() + 40
		for _, heard := range counts {
			eventually(t, "every subscriber heard more", func() bool { return heard.Load() >= want })
		}
	}
	for _, n := range cluster.Nodes[:4] {
		n.Kill()
		awaitMessages()
		must(t, n.Restart())
		devclustertest.WaitReady(t, cluster)
	}
	at, err := publisher.Locate(ctx, 0)
	must(t, err)
	if frozen := cluster.Node(at.Primary); frozen != cluster.Nodes[4] {
		frozen.Pause()
		awaitMessages()
		frozen.Resume()
	}
	must(t, cluster.Grow())
	eventually(t, "a shard has moved", func() bool {
		router, err := route.Dial(ctx, cluster.Addrs(), route.Options{})
		must(t, err)
		defer router.Close()
		return slices.ContainsFunc(router.Layout().Homes, func(h placement.Home) bool { return h.Group > 0 && h.Move.Stage == "" })
	})
	awaitMessages()

	sub, err := publisher.Subscribe(ctx, "idle")
	must(t, err)
	sub.Close()
	if _, err := sub.Receive(ctx); !errors.Is(err, cascade.ErrClosed) {
		t.Errorf("a closed subscription gave %v", err)
	}
}

// A feed that catches up takes its pace from these times.
func TestMessagesComeWithTheirTimesInTheLog(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	publisher := dial(t, cluster.Addr())
	for range 2 {
		_, err := publisher.Batch(t.Context(), cascade.PublishOp("a", nil))
		must(t, err)
		time.Sleep(20 * time.Millisecond)
	}
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	must(t, err)
	defer router.Close()
	var entries []shard.Entry
	eventually(t, "both messages were read", func() bool {
		interest := &wire.Interest{Listener: 1, Version: 1, Add: []shard.ChannelHash{shard.Channel{Name: "a"}.Hash()}}
		entries = router.Do(t.Context(), &wire.Request{Verb: wire.Listen, Interest: interest}, route.Plan{}).Response.Entries
		return len(entries) == 2
	})
	if first, second := entries[0].Receipt().Time, entries[1].Receipt().Time; first >= second {
		t.Errorf("their times are %d and %d", first, second)
	}
}
