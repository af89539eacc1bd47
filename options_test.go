package cascade_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

func testNoOptionCancelsAnother(t *testing.T, c *cascade.Client) {
	ctx, exists := t.Context(), cascade.IfExists()
	old := must(c.Put(ctx, "two", nil)).Position
	must(c.Put(ctx, "two", nil, cascade.IfVersion(old), exists, exists))
	for _, err := range []error{
		failure(c.Put(ctx, "two", nil, cascade.IfVersion(old), exists)),
		failure(c.Put(ctx, "two", nil, exists, cascade.IfVersion(old))),
		failure(c.Put(ctx, "two", nil, cascade.IfVersion(0), exists)),
		failure(c.Put(ctx, "two: absent", nil, exists, cascade.IfVersion(0))),
	} {
		wantError(t, err, cascade.ErrConflict)
	}
	nodes := c.Nodes()
	here, there := cascade.Local(nodes[0].ID), cascade.Local(nodes[1].ID)
	for _, err := range []error{
		failure(c.Put(ctx, "two", nil, cascade.IfVersion(1), cascade.IfVersion(2))),
		failure(c.Put(ctx, "two", nil, cascade.TTL(time.Hour), cascade.KeepTTL())),
		failure(c.Put(ctx, "two", nil, cascade.ExpiresAt(time.Time{}), cascade.TTL(time.Hour))),
		failure(c.Put(ctx, "two", nil, cascade.RequestID("a"), cascade.RequestID("b"))),
		failure(c.Get(ctx, "two", cascade.MaxAge(-1), cascade.MaxAge(time.Second))),
		failure(c.Get(ctx, "two", here, there)),
		failure(c.MultiGet(ctx, []string{"two"}, here, there)),
		failure(c.Scan(ctx, cascade.Range{Prefix: "{two}"}, here, there)),
	} {
		wantError(t, err, cascade.ErrInvalid)
	}
}

func testExpirySurvivesBeingWrittenBack(t *testing.T, c *cascade.Client) {
	ctx, last := t.Context(), time.UnixMilli(math.MaxInt64)
	for _, test := range []struct{ given, want time.Time }{{}, {last, last}, {time.Unix(1<<62, 0), last}} {
		must(c.Put(ctx, "back", nil, cascade.TTL(time.Hour)))
		must(c.Expire(ctx, "back", cascade.ExpiresAt(test.given)))
		must(c.Put(ctx, "back", nil, cascade.ExpiresAt(must(c.Get(ctx, "back")).ExpiresAt)))
		if item := must(c.Get(ctx, "back")); !item.Exists() || !item.ExpiresAt.Equal(test.want) {
			t.Errorf("given %v: got %+v, want a key that expires at %v", test.given, item.Row, test.want)
		}
	}
	if must(c.Put(ctx, "back", nil, cascade.ExpiresAt(time.Unix(-1<<62, 0)))); must(c.Get(ctx, "back")).Exists() {
		t.Error("a time long past left the key")
	}
}

// A new client reads nothing from before its start, and neither does whoever takes over its token.
func testANewClientsTokenCoversItsStart(t *testing.T, cluster *devcluster.Cluster) {
	ctx, before, id := t.Context(), connect(t, entrance(cluster)), cascade.RequestID("start")
	first := must(before.Put(ctx, "{start}", nil, id))
	last := must(before.Put(ctx, "{start}", nil))
	for name, export := range map[string]func(*cascade.Client) string{
		"of a key":      func(c *cascade.Client) string { return c.Token("{start}") },
		"of all shards": func(c *cascade.Client) string { return c.Token() },
		"after a repeat": func(c *cascade.Client) string {
			must(c.Put(ctx, "{start}", nil, id))
			return c.Token("{start}")
		},
		"after an old event": func(c *cascade.Client) string {
			for _, err := range c.Watch(ctx, cascade.Feed{Tag: "start", After: first.Position - 1}) {
				check(err)
				break
			}
			return c.Token("{start}")
		},
		"of a closed client": func(c *cascade.Client) string {
			c.Close()
			return c.Token("{start}")
		},
	} {
		began, heir := time.Now(), before.NewSession()
		check(heir.Resume(export(connect(t, entrance(cluster)))))
		if got := heir.Position(last.Shard); got < last.Position && time.Since(began) < shard.MaxAge {
			t.Errorf("the token %s lets its bearer read position %d, from before %d", name, got, last.Position)
		}
	}
}

// testRepeatStaysUnknown repeats a write that waits in its primary's log, in ways that are each refused.
func testRepeatStaysUnknown(t *testing.T, cluster *devcluster.Cluster) {
	c, id := connect(t, entrance(cluster)), cascade.RequestID("payment")
	must(c.Put(t.Context(), "balance", []byte("0")))
	secondaries := must(c.Locate(t.Context(), c.ShardOf("balance"))).Secondaries
	for _, node := range secondaries {
		cluster.Node(node).Pause()
	}
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	closed := connect(t, entrance(cluster))
	closed.Close()
	pay := cascade.IncrementOp("balance", 100, id)
	failures := []error{failure(c.Batch(brief, pay)), failure(c.Batch(brief, pay)), failure(closed.Batch(t.Context(), pay))}
	closed.BatchAsync(func(_ cascade.Written, err error) { failures = append(failures, err) }, pay)
	for _, node := range secondaries {
		cluster.Node(node).Resume()
	}
	for _, err := range failures {
		if wantError(t, err, cascade.ErrUnknown); errors.Is(err, cascade.ErrUnavailable) {
			t.Errorf("%v says that nothing will be written", err)
		}
	}
	wantError(t, failures[2], cascade.ErrClosed)
	wantError(t, failure(closed.Put(t.Context(), "balance", nil)), cascade.ErrUnavailable)
	if sum := must(c.Batch(t.Context(), pay)).Results[0]; sum != 100 {
		t.Errorf("the balance is %d, want 100", sum)
	}
}

// A write is repeated by another client, whose token may not write.
func TestARefusedTokenDoesNotSpeakForAnotherClientsWrite(t *testing.T) {
	bothWays(t, testARefusedTokenDoesNotSpeakForAnotherClientsWrite)
}

func testARefusedTokenDoesNotSpeakForAnotherClientsWrite(t *testing.T, gateways int) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true, GatewaysPerRegion: gateways})
	dial := func(access auth.Access) *cascade.Client {
		c := must(cascade.Dial(t.Context(), entrance(cluster), cascade.Options{Credentials: cluster.Master.Client(access.String())}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	first, second := dial(auth.ReadWrite), dial(auth.ReadOnly)
	pay := cascade.IncrementOp("balance", 100, cascade.RequestID("payment"))
	must(first.Batch(t.Context(), pay))
	_, err := second.Batch(t.Context(), pay)
	if wantError(t, err, cascade.ErrUnknown); errors.Is(err, cascade.ErrNoPerm) || !strings.Contains(fmt.Sprint(err), "NOPERM") {
		t.Errorf("the repeat of a committed write got %v", err)
	}
	wantError(t, failure(second.Put(t.Context(), "balance", nil)), cascade.ErrNoPerm)
}
