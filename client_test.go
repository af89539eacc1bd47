package cascade_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// bothWays runs a test on a cluster without a gateway, and again on one with.
func bothWays(t *testing.T, test func(t *testing.T, gateways int)) {
	t.Run("Straight", func(t *testing.T) { test(t, 0) })
	t.Run("ThroughAGateway", func(t *testing.T) { test(t, 1) })
}

// entrance returns the address of the cluster's gateway, or else of a node.
func entrance(cluster *devcluster.Cluster) string {
	if len(cluster.Gateways) > 0 {
		return cluster.Gateways[0].RESP
	}
	return cluster.Addr()
}

func connect(t *testing.T, addr string) *cascade.Client {
	t.Helper()
	client := must(cascade.Dial(t.Context(), addr, cascade.Options{}))
	t.Cleanup(func() { client.Close() })
	return client
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func failure[T any](_ T, err error) error { return err }

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if _, typed := errors.AsType[*cascade.Error](got); !typed || !errors.Is(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCluster(t *testing.T) { bothWays(t, testCluster) }

func testCluster(t *testing.T, gateways int) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: 4, GatewaysPerRegion: gateways})
	client := connect(t, entrance(cluster))
	t.Setenv("CASCADE_ADDR", entrance(cluster))
	t.Run("Examples", testExamples)
	if level := must(client.Level(t.Context())); level != shard.NewestLevel {
		t.Errorf("a new cluster is at level %d", level)
	}
	for name, test := range map[string]func(*testing.T, *cascade.Client){
		"Values": testValues, "Conditions": testConditions, "RequestID": testRequestID, "Expiry": testExpiry,
		"Hashes": testHashes, "Lists": testLists, "Sets": testSets, "SortedSets": testSortedSets, "WrongTypes": testWrongTypes, "LargeCollections": testLargeCollections,
		"CommandsOnStrings": testCommandsOnStrings,
		"Databases":         testDatabases, "Scripts": testScripts,
		"AFeedMirrorsACollection": testAFeedMirrorsACollection, "ACursorIsInItsSession": testACursorIsInItsSession,
		"MultiGet": testMultiGet, "Scan": testScan, "ReadRule": testReadRule, "BadInput": testBadInput, "Async": testAsync,
		"NoOptionCancelsAnother": testNoOptionCancelsAnother, "ExpirySurvivesBeingWrittenBack": testExpirySurvivesBeingWrittenBack,
	} {
		t.Run(name, func(t *testing.T) { test(t, client) })
	}
	t.Run("RepeatStaysUnknown", func(t *testing.T) { testRepeatStaysUnknown(t, cluster) })
	t.Run("ANewClientsTokenCoversItsStart", func(t *testing.T) { testANewClientsTokenCoversItsStart(t, cluster) })
	t.Run("Failover", func(t *testing.T) { testFailover(t, cluster) })
}

func testExamples(t *testing.T) {
	out, stdout := must(os.Create(filepath.Join(t.TempDir(), "out"))), os.Stdout
	defer out.Close()
	func() {
		os.Stdout = out
		defer func() { os.Stdout = stdout }()
		Example()
		ExampleSession_Token()
		ExampleIfVersion()
		ExampleSession_Batch()
		ExampleSession_Watch()
	}()
	want := "Ada true\ndark\n<nil>\n{di}:inbox:0002 again\n{di}:inbox:0001 hello\n{ed}:status online\n"
	if got := string(must(os.ReadFile(out.Name()))); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func testValues(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	for key, value := range map[string][]byte{"empty": {}, "\x00\xff": {0, '\n', 255}, strings.Repeat("k", 1024): bytes.Repeat([]byte{7}, 1<<20)} {
		written := must(c.Put(ctx, key, value))
		item := must(c.Get(ctx, key))
		if !bytes.Equal(item.Value, value) || item.Version != written.Position || item.Shard != c.ShardOf(key) {
			t.Errorf("%.10q: got %d bytes at version %d, want %d at %d", key, len(item.Value), item.Version, len(value), written.Position)
		}
		if must(c.Delete(ctx, key)).Results[0] != 1 || must(c.Get(ctx, key)).Exists() {
			t.Errorf("%.10q was not deleted", key)
		}
	}
}

func testACursorIsInItsSession(t *testing.T, c *cascade.Client) {
	written, indexer := must(c.Put(t.Context(), "indexed", nil)), c.NewSession()
	must(indexer.Cursor(t.Context()))
	if got := indexer.Position(written.Shard); got < written.Position {
		t.Errorf("its reads may be at position %d, and its cursor is past %d", got, written.Position)
	}
}

func testConditions(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	first := must(c.Put(ctx, "{c}a", []byte("text"), cascade.IfVersion(0)))
	wantError(t, failure(c.Put(ctx, "{c}a", nil, cascade.IfVersion(0))), cascade.ErrConflict)
	wantError(t, failure(c.Batch(ctx, cascade.PutOp("{c}b", nil), cascade.CheckOp("{c}c", cascade.IfExists()))), cascade.ErrConflict)
	wantError(t, failure(c.Batch(ctx, cascade.PutOp("{c}b", nil), cascade.IncrementOp("{c}a", 1))), cascade.ErrInvalid)
	if must(c.Get(ctx, "{c}b", cascade.MaxAge(0))).Exists() {
		t.Error("half of a failed batch was applied")
	}
	must(c.Delete(ctx, "{c}a", cascade.IfVersion(first.Position)))
}

func testRequestID(t *testing.T, c *cascade.Client) {
	_, first, err := c.Increment(t.Context(), "once", -5, cascade.RequestID("r1"))
	check(err)
	sum, again, err := c.Increment(t.Context(), "once", -5, cascade.RequestID("r1"))
	if err != nil || sum != -5 || again.Position != first.Position {
		t.Errorf("the repeat gave %d at %d, %v; want -5 at %d", sum, again.Position, err, first.Position)
	}
}

func testExpiry(t *testing.T, c *cascade.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	at := time.Now().Add(time.Hour).Truncate(time.Millisecond)
	must(c.Put(ctx, "{x}", nil, cascade.ExpiresAt(at)))
	must(c.Put(ctx, "{x}", nil, cascade.KeepTTL()))
	if got := must(c.Get(ctx, "{x}")).ExpiresAt; !got.Equal(at) {
		t.Errorf("expires at %v, want %v", got, at)
	}
	written := must(c.Expire(ctx, "{x}", cascade.TTL(50*time.Millisecond)))
	for event, err := range c.Watch(ctx, cascade.Feed{Tag: "x", After: written.Position}) {
		if err != nil || event.Changes[0].Kind != cascade.KeyDeleted || must(c.Get(ctx, "{x}")).Exists() {
			t.Errorf("got %v, %v; want a logged delete", event, err)
		}
		break
	}
}

func testMultiGet(t *testing.T, c *cascade.Client) {
	keys := []string{"absent", "m0"}
	for i := range 30 {
		keys = append(keys, fmt.Sprint("m", i))
		must(c.Put(t.Context(), keys[i+2], []byte(keys[i+2])))
	}
	positions := map[cascade.ShardID]cascade.Position{}
	for i, item := range must(c.MultiGet(t.Context(), keys)) {
		if item.Key != keys[i] || item.Exists() != (i > 0) || i > 0 && string(item.Value) != keys[i] {
			t.Errorf("%s: got %v", keys[i], item)
		}
		if at, seen := positions[item.Shard]; seen && at != item.Position {
			t.Errorf("shard %d was read at %d and at %d", item.Shard, at, item.Position)
		}
		positions[item.Shard] = item.Position
	}
}

func testScan(t *testing.T, c *cascade.Client) {
	var want []string
	var ops []cascade.Op
	for i := range 25 {
		want = append(want, fmt.Sprintf("{s}:%02d", i))
		ops = append(ops, cascade.PutOp(want[i], nil))
	}
	must(c.Batch(t.Context(), append(ops, cascade.PutOp("{s}other", nil))...))
	for _, reverse := range []bool{false, true} {
		var got []string
		for item, err := range c.ScanAll(t.Context(), cascade.Range{Prefix: "{s}:", Limit: 10, Reverse: reverse}) {
			got = append(got, must(item, err).Key)
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		slices.Reverse(want)
	}
	must(c.DeleteTag(t.Context(), "s"))
	if rows := must(c.Scan(t.Context(), cascade.Range{Prefix: "{s}"})).Rows; len(rows) > 0 {
		t.Errorf("after DeleteTag, got %v", rows)
	}
}

func testReadRule(t *testing.T, c *cascade.Client) {
	ctx, other := t.Context(), c.NewSession()
	for _, node := range c.Nodes() {
		written := must(c.Put(ctx, "rule", nil))
		item := must(other.Get(ctx, "rule", cascade.Local(node.ID), cascade.MaxAge(0), cascade.NoSession()))
		if item.Version != written.Position || item.Node != node.ID || other.Position(item.Shard) != 0 {
			t.Errorf("%s: got %v after a write at %d", node.ID, item, written.Position)
		}
	}
	id := c.ShardOf("rule")
	must(c.Batch(ctx, cascade.SAddOp(string(shard.KeyIn(id, c.Shards())), []string{"under the key that Head reads"})))
	if must(other.Head(ctx, id)) < c.Position(id) {
		t.Error("the head is behind a confirmed write")
	}
	wantError(t, failure(c.Get(ctx, "rule", cascade.After(1<<50))), cascade.ErrBehind)
}

func testBadInput(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	wantError(t, failure(c.Put(ctx, "k", make([]byte, 1<<20+1))), cascade.ErrTooLarge)
	wantError(t, failure(c.MultiGet(ctx, []string{"k", strings.Repeat("k", 1025)})), cascade.ErrTooLarge)
	for _, err := range []error{
		failure(c.Get(ctx, "k", cascade.MaxAge(time.Minute))),
		failure(c.Get(ctx, "k", cascade.MaxAge(-1))),
		failure(c.Scan(ctx, cascade.Range{Prefix: "no tag"})),
		failure(c.Batch(ctx)),
		failure(c.Batch(ctx, cascade.PutOp("a", nil), cascade.PutOp("b", nil))),
		failure(c.Delete(ctx, "k", cascade.TTL(time.Second))),
		failure(c.DeleteTag(ctx, "{braces}")),
		failure(c.Put(ctx, "k", nil, cascade.RequestID(""))),
		failure(c.Locate(ctx, 99)),
		c.Resume("nonsense"),
	} {
		wantError(t, err, cascade.ErrInvalid)
	}
}

func testAsync(t *testing.T, c *cascade.Client) {
	const keys = 500
	done := make(chan error, keys)
	var putAndGet func(key string, tries int)
	putAndGet = func(key string, tries int) {
		c.PutAsync(key, []byte(key), func(_ cascade.Written, putErr error) {
			c.GetAsync(key, func(item cascade.Item, err error) {
				// A busy machine answers so slowly that part of such a burst is rightly shed.
				if err = errors.Join(putErr, err); errors.Is(err, cascade.ErrOverloaded) && tries > 1 {
					time.AfterFunc(time.Second, func() { putAndGet(key, tries-1) })
					return
				}
				if string(item.Value) != key {
					err = errors.Join(err, fmt.Errorf("%s has %q", key, item.Value))
				}
				done <- err
			})
		})
	}
	for i := range keys {
		putAndGet(fmt.Sprint("async", i), 10)
	}
	for range keys {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
}

// testFailover counts, reads and watches while a follower and then the primary die.
func testFailover(t *testing.T, cluster *devcluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const key, steps = "{f}count", 90
	c := connect(t, entrance(cluster))
	feed := cascade.Feed{Tag: "f", After: must(c.Head(ctx, c.ShardOf(key)))}
	watched := make(chan error, 1)
	go func() {
		next := 1
		for event, err := range c.Watch(ctx, feed) {
			if err == nil && string(event.Changes[0].Value) != fmt.Sprint(next) {
				err = fmt.Errorf("the feed has %s, want %d", event.Changes[0].Value, next)
			}
			if next++; err != nil || next > steps {
				watched <- err
				return
			}
		}
	}()
	for step := int64(1); step <= steps; step++ {
		sum, written, err := c.Increment(ctx, key, 1)
		item := must(c.Get(ctx, key))
		if err != nil || sum != step || string(item.Value) != fmt.Sprint(step) {
			t.Fatalf("step %d: counted %d, read %s: %v", step, sum, item.Value, err)
		}
		switch step {
		case steps / 3:
			cluster.Node(item.Node).Kill()
		case steps * 2 / 3:
			cluster.Node(written.Node).Kill()
		}
	}
	if err := <-watched; err != nil {
		t.Fatal(err)
	}
	if at := must(c.Locate(ctx, c.ShardOf(key))); at.Epoch < 2 || len(at.Secondaries)+len(at.Followers) != 5 {
		t.Errorf("after a failover, the shard is at %v", at)
	}
}
