package cascade_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// shows compares a value with how it prints.
func shows[T any](t *testing.T, got T, want string) {
	t.Helper()
	if text := fmt.Sprint(got); text != want {
		t.Errorf("got %.300s, want %s", text, want)
	}
}

func first[T any](v T, _ cascade.Written, err error) T { return must(v, err) }

func testHashes(t *testing.T, c *cascade.Client) {
	ctx, key := t.Context(), "{h}profile"
	w := must(c.Batch(ctx, cascade.HSetOp(key, map[string][]byte{"name": []byte("Ada"), "empty": nil}), cascade.HSetNXOp(key, "name", nil),
		cascade.HIncrByFloatOp(key, "f", 0.1), cascade.HIncrByFloatOp(key, "f", 0.2), cascade.ExpireOp(key, cascade.TTL(time.Hour))))
	shows(t, w.Results, "[2 0 0 0 1]")
	shows(t, w.Replies[3].Float(), "0.3")
	for range 2 {
		shows(t, first(c.HIncrBy(ctx, key, "n", 5, cascade.RequestID("five"))), "5")
	}
	shows(t, must(c.HDel(ctx, key, []string{"f", "none"})).Results, "[1]")
	all := must(c.HGetAll(ctx, key))
	if shows(t, fmt.Sprintf("%s", all.Value), "map[empty: n:5 name:Ada]"); all.ExpiresAt.IsZero() || all.Version <= w.Position || all.Position < all.Version {
		t.Errorf("found %+v after %+v", all, w)
	}
	if some := must(c.HMGet(ctx, key, []string{"empty", "none"})).Value; some[0] == nil || some[1] != nil {
		t.Errorf("an empty and a missing field are %#v", some)
	}
	shows(t, string(must(c.HGet(ctx, key, "name")).Value), "Ada")
	wantError(t, failure(c.HDel(ctx, key, []string{"n"}, cascade.IfVersion(w.Position))), cascade.ErrConflict)
	wantError(t, failure(c.Batch(ctx, cascade.HDelOp(key, []string{"n"}), cascade.HIncrByOp(key, "name", 1))), cascade.ErrInvalid)
	wantError(t, failure(c.HSet(ctx, key, nil)), cascade.ErrInvalid)
	wantError(t, failure(c.HSet(ctx, key, map[string][]byte{"a": nil, strings.Repeat("n", 64<<10+1): nil})), cascade.ErrTooLarge)
	wantError(t, failure(c.Query(ctx, []string{"HDEL", key, "n"})), cascade.ErrInvalid)
	shows(t, must(c.HLen(ctx, key)).Value, "3")
}

func testSets(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	must(c.SAdd(ctx, "{s}a", []string{"1", "2", "3", "4"}))
	shows(t, must(c.Batch(ctx, cascade.SAddOp("{s}b", []string{"2"}), cascade.SMoveOp("{s}a", "{s}b", "1"))).Results, "[1 1]")
	shows(t, must(c.SInter(ctx, []string{"{s}a", "{s}b"})).Value, "[2]")
	shows(t, must(c.SMIsMember(ctx, "{s}a", []string{"1", "2"})).Value, "[false true]")
	must(c.SRem(ctx, "{s}b", []string{"2"}))
	shows(t, must(c.SMembers(ctx, "{s}b")).Value, "[1]")
	popped := first(c.SPop(ctx, "{s}a", 2, cascade.RequestID("pop")))
	shows(t, first(c.SPop(ctx, "{s}a", 2, cascade.RequestID("pop"))), fmt.Sprint(popped))
	shows(t, must(c.SIsMember(ctx, "{s}a", popped[1])).Value, "false")
	shows(t, must(c.SCard(ctx, "{s}a")).Value, "1")
	elsewhere := "0"
	for c.ShardOf(elsewhere) == c.ShardOf("{s}a") {
		elsewhere += "0"
	}
	wantError(t, failure(c.SInter(ctx, []string{"{s}a", elsewhere})), cascade.ErrInvalid)
	wantError(t, failure(c.Batch(ctx, cascade.SMoveOp("{s}a", elsewhere, "1"))), cascade.ErrInvalid)
}

func testLists(t *testing.T, c *cascade.Client) {
	ctx, key := t.Context(), "{l}queue"
	shows(t, must(c.Push(ctx, key, cascade.Right, [][]byte{[]byte("a"), nil, []byte("c"), []byte("d")})).Results, "[4]")
	for range 2 {
		shows(t, fmt.Sprintf("%q", first(c.Pop(ctx, key, cascade.Left, 2, cascade.RequestID("two")))), `["a" ""]`)
	}
	w := must(c.Batch(ctx, cascade.LMoveOp(key, "{l}active", cascade.Right, cascade.Left), cascade.LTrimOp(key, 1, 0)))
	shows(t, w.Replies[0].Strings(), "[d]")
	shows(t, len(first(c.Pop(ctx, key, cascade.Left, 1))), "0")
	wantError(t, failure(c.Push(ctx, key, "middle", [][]byte{nil})), cascade.ErrInvalid)
	values := make([][]byte, 2500)
	for i := range values {
		values[i] = fmt.Append(nil, i)
	}
	must(c.Push(ctx, key, cascade.Right, values))
	must(c.Batch(ctx, cascade.CommandOp([]string{"LREM", key, "1", "1"})))
	shows(t, fmt.Sprintf("%s", must(c.LRange(ctx, key, 0, 2)).Value), "[0 2 3]")
	shows(t, must(c.LLen(ctx, key)).Value, "2499")
	var scanned [][]byte
	for member, err := range c.Members(ctx, key) {
		scanned = append(scanned, must(member, err).Value)
	}
	shows(t, scanned, fmt.Sprint(slices.Delete(values, 1, 2)))
}

func testSortedSets(t *testing.T, c *cascade.Client) {
	ctx, key := t.Context(), "{z}inbox"
	must(c.ZAdd(ctx, key, []cascade.Scored{
		{Member: "a", Score: math.Inf(-1)}, {Member: "b", Score: 0.1}, {Member: "c", Score: 0.1}, {Member: "d", Score: 1e300}, {Member: "e", Score: 7},
	}))
	shows(t, first(c.ZIncrBy(ctx, key, "e", 1)), "8")
	shows(t, must(c.ZRange(ctx, key, cascade.ByRank(0, 1).Reverse())).Value, "[{d 1e+300} {e 8}]")
	shows(t, must(c.ZRange(ctx, key, cascade.ByScore(math.Inf(-1), 8).Reverse().Limit(2, 5))).Value, "[{b 0.1} {a -Inf}]")
	shows(t, []int{*must(c.ZRank(ctx, key, "b")).Value, *must(c.ZRevRank(ctx, key, "b")).Value, must(c.ZCount(ctx, key, 0, 1)).Value}, "[1 3 2]")
	shows(t, must(c.ZScore(ctx, key, "none")).Value, "<nil>")
	shows(t, *must(c.ZMScore(ctx, key, []string{"none", "e"})).Value[1], "8")
	shows(t, slices.Concat(first(c.ZPopMin(ctx, key, 1)), first(c.ZPopMax(ctx, key, 2))), "[{a -Inf} {d 1e+300} {e 8}]")
	shows(t, must(c.ZRange(ctx, key, cascade.ByName("", "c"))).Value, "[{b 0}]")
	must(c.ZRemRange(ctx, key, cascade.ByName("c", "")))
	shows(t, must(c.ZCard(ctx, key)).Value, "1")
	must(c.ZRem(ctx, key, []string{"b"}))
	shows(t, must(c.Type(ctx, key)).Exists(), "false")
}

func testWrongTypes(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	must(c.Batch(ctx, cascade.SAddOp("{wt}set", []string{"a"}), cascade.PutOp("{wt}string", []byte("text"))))
	wantError(t, failure(c.Get(ctx, "{wt}set")), cascade.ErrWrongType)
	wantError(t, failure(c.Batch(ctx, cascade.IncrementOp("{wt}set", 1))), cascade.ErrWrongType)
	wantError(t, failure(c.HGetAll(ctx, "{wt}set")), cascade.ErrWrongType)
	wantError(t, failure(c.SAdd(ctx, "{wt}string", []string{"a"})), cascade.ErrWrongType)
	for _, row := range []cascade.Row{
		must(c.Scan(ctx, cascade.Range{Prefix: "{wt}"})).Rows[0], must(c.MultiGet(ctx, []string{"{wt}set", "{wt}string"}))[0].Row, must(c.Type(ctx, "{wt}set")).Row,
	} {
		if row.Type != cascade.TypeSet || row.Value != nil || !row.Exists() {
			t.Errorf("a set reads as %+v", row)
		}
	}
}

func testCommandsOnStrings(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	w := must(c.Batch(ctx,
		cascade.CommandOp([]string{"SET", "{text}", "a", "EX", "1000"}),
		cascade.CommandOp([]string{"APPEND", "{text}", "bc"}),
		cascade.CommandOp([]string{"GETEX", "{text}", "EX", "500"})))
	shows(t, w.Results[1], "3")
	shows(t, w.Replies[2].Strings(), "[abc]")
	shows(t, must(c.Query(ctx, []string{"STRLEN", "{text}"})).Value.Int(), "3")
	if left := must(c.Query(ctx, []string{"TTL", "{text}"})).Value.Int(); left <= 0 || left > 500 {
		t.Errorf("TTL gave %d of 500 s", left)
	}
}

func scoredRun(from, to int) (members []cascade.Scored) {
	for n := from; n < to; n++ {
		members = append(members, cascade.Scored{Member: strconv.Itoa(n), Score: float64(n)})
	}
	return members
}

func testLargeCollections(t *testing.T, c *cascade.Client) {
	const key, size = "{large}z", 120_000
	ctx := t.Context()
	for n := 0; n < size; n += 3000 {
		must(c.ZAdd(ctx, key, scoredRun(n, n+3000)))
	}
	seen, yielded := map[string]bool{}, 0
	for member, err := range c.Members(ctx, key) {
		seen[must(member, err).Name], yielded = true, yielded+1
	}
	shows(t, []int{len(seen), yielded, *must(c.ZRank(ctx, key, "70000")).Value}, "[120000 120000 70000]")
	draw := func() string { return fmt.Sprint(must(c.Query(ctx, []string{"ZRANDMEMBER", key, "5"})).Value) }
	if once, again := draw(), draw(); once == again {
		t.Error("a draw was answered from the cache")
	}
	wantError(t, failure(c.ZRemRange(ctx, key, cascade.ByRank(0, -2))), cascade.ErrTooLarge)
	shows(t, must(c.ZRemRange(ctx, key, cascade.ByRank(0, 9999))).Results, "[10000]")
	shows(t, *must(c.ZRank(ctx, key, "70000")).Value, "60000")
	shows(t, must(c.Batch(ctx, cascade.DeleteOp(key), cascade.ZAddOp(key, scoredRun(0, 200)))).Results, "[1 200]")
	shows(t, must(c.ZRange(ctx, key, cascade.ByScore(199, size))).Value, "[{199 199}]")

	for n := range 5 {
		must(c.HSet(ctx, "{large}h", map[string][]byte{strconv.Itoa(n): make([]byte, 1<<20)}))
	}
	wantError(t, failure(c.HGetAll(ctx, "{large}h")), cascade.ErrTooLarge)
	shows(t, []int{len(must(c.HGet(ctx, "{large}h", "4")).Value), len(must(c.Query(ctx, []string{"HKEYS", "{large}h"})).Value)}, "[1048576 5]")
	must(c.DeleteTag(ctx, "large"))
	shows(t, must(c.HLen(ctx, "{large}h")).Value, "0")
}

func TestANewPrimaryRepeatsALargeReply(t *testing.T) { bothWays(t, testANewPrimaryRepeatsALargeReply) }

func testANewPrimaryRepeatsALargeReply(t *testing.T, gateways int) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, GatewaysPerRegion: gateways})
	ctx, c := t.Context(), connect(t, entrance(cluster))
	members := make([]string, 3000)
	for i := range members {
		members[i] = fmt.Sprintf("%01000d", i)
	}
	pop := func() cascade.Written {
		for {
			w, err := c.Batch(ctx, cascade.SAddOp("set", members, cascade.RequestID("pop")), cascade.SPopOp("set", 1000))
			if !errors.Is(err, cascade.ErrUnknown) {
				return must(w, err)
			}
		}
	}
	once := pop()
	cluster.Node(once.Node).Kill()
	if again := pop(); again.Position != once.Position || len(once.Replies[1]) != 1000 || !slices.Equal(again.Replies[1].Strings(), once.Replies[1].Strings()) {
		t.Errorf("%d were popped at %d, and the repeat got other members, or the position %d", len(once.Replies[1]), once.Position, again.Position)
	}
	shows(t, must(c.SCard(ctx, "set")).Value, "2000")
}

func testAFeedMirrorsACollection(t *testing.T, c *cascade.Client) {
	ctx, key := t.Context(), "{mirror}z"
	feed := cascade.Feed{Tag: "mirror", After: must(c.Head(ctx, c.ShardOf(key)))}
	var states []map[string]float64
	for _, batch := range [][]cascade.Op{
		{cascade.ZAddOp(key, scoredRun(0, 3))}, {cascade.ZPopMinOp(key, 1)}, {cascade.ZAddOp(key, scoredRun(3, 200))},
		{cascade.ZIncrByOp(key, "7", 500), cascade.ZRemRangeOp(key, cascade.ByRank(0, 9))}, {cascade.ExpireOp(key, cascade.TTL(time.Hour))},
		{cascade.DeleteOp(key), cascade.ZAddOp(key, scoredRun(300, 500))}, {cascade.ZRemRangeOp(key, cascade.ByRank(0, -1))},
	} {
		must(c.Batch(ctx, batch...))
		state := map[string]float64{}
		for _, m := range must(c.ZRange(ctx, key, cascade.ByRank(0, -1))).Value {
			state[m.Member] = m.Score
		}
		states = append(states, state)
	}
	mirror := map[string]float64{}
	for event, err := range c.Watch(ctx, feed) {
		for _, change := range must(event, err).Changes {
			if change.Kind != cascade.MembersChanged || change.Whole {
				clear(mirror)
			}
			for _, m := range change.Members {
				mirror[m.Name] = m.Score
			}
			maps.DeleteFunc(mirror, func(name string, _ float64) bool { return slices.Contains(change.Removed, name) })
			if change.Key != key || change.Value != nil || change.Size != len(mirror) {
				t.Errorf("the mirror has %d members after %+v", len(mirror), change)
			}
		}
		if !maps.Equal(mirror, states[0]) {
			t.Fatalf("with %d writes to go the mirror has %v, want %v", len(states)-1, mirror, states[0])
		}
		if states = states[1:]; len(states) == 0 {
			return
		}
	}
}
