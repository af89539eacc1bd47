package backup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// shop changes keys of every type and size at random, through a stock Redis client.
type shop struct {
	t *testing.T
	*redis.Client
	random *rand.Rand
}

// The last keys hold lists, and then streams.
const firstShopList, firstShopStream, shopKeys = 36, 48, 54

func newShop(t *testing.T, cluster *devcluster.Cluster) shop {
	client := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = client.Close() })
	return shop{t, client, rand.New(rand.NewPCG(1, 2))}
}

func shopKey(n int) string { return fmt.Sprintf("{u%d}:\xff%d", n%5, n) }

// do repeats a command that a busy cluster has refused. The test reads back whatever comes of that.
func (s shop) do(args ...any) (reply any) {
	s.t.Helper()
	await(s.t, func() (err error) {
		if reply, err = s.Do(s.t.Context(), args...).Result(); redis.HasErrorPrefix(err, "WRONGTYPE") {
			return nil
		}
		return err
	})
	return reply
}

func (s shop) change(times int) {
	for range times {
		n := s.random.IntN(shopKeys)
		switch key, roll := shopKey(n), s.random.IntN(100); {
		case roll < 1:
			s.do("CS.DELTAG", fmt.Sprint("u", n%5))
		case roll < 7:
			s.do("DEL", key)
		case roll < 10:
			s.do("SET", key, roll)
		case roll < 20:
			s.do("PEXPIREAT", key, 1<<42+roll)
		case roll < 25:
			s.do("PERSIST", key)
		case n >= firstShopStream:
			s.changeStream(key, roll)
		case n >= firstShopList:
			s.changeList(key, roll)
		case roll < 32 && n%3 == 0:
			s.do("HSETEX", key, "PXAT", 1<<41+roll, "FIELDS", 2, s.random.IntN(8), roll, s.random.IntN(8), "")
		case roll < 35 && n%3 == 0:
			s.do("HPERSIST", key, "FIELDS", 2, s.random.IntN(8), s.random.IntN(8))
		case roll < 45:
			s.withMembers([]any{[...]string{"HDEL", "SREM", "ZREM"}[n%3], key}, func(name string) []any { return []any{name} })
		default:
			s.withMembers([]any{[...]string{"HSET", "SADD", "ZADD"}[n%3], key}, func(name string) []any {
				number := [...]any{"-inf", "inf", 1e300, s.random.Float64(), roll}[s.random.IntN(5)]
				return [...][]any{{name, number}, {name}, {number, name}}[n%3]
			})
		}
	}
}

func (s shop) changeStream(key string, roll int) {
	const script = `redis.pcall('xgroup', 'create', KEYS[1], 'a \255', 0, 'mkstream')
		for i = 1, ARGV[1] do redis.call('xadd', KEYS[1], 'maxlen', 700, '1-*', i, '\0') end
		local got = redis.call('xreadgroup', 'group', 'a \255', 'c ' .. ARGV[2] % 3, 'count', ARGV[2], 'streams', KEYS[1], '>')
		if got then redis.call('xack', KEYS[1], 'a \255', got[1][2][1][1]) end
		return redis.call('xdel', KEYS[1], '1-' .. ARGV[2])`
	s.do("EVAL", script, 1, key, [...]int{0, 1, 20, 450}[roll%4], roll)
}

func (s shop) changeList(key string, roll int) {
	value := func(name string) []any { return []any{name} }
	switch {
	case roll < 35:
		s.do("LREM", key, 0, s.random.IntN(8))
	case roll < 45:
		s.do("LINSERT", key, "BEFORE", s.random.IntN(8), "")
	case roll < 55:
		s.do("LTRIM", key, 1, -3)
	default:
		s.withMembers([]any{[...]string{"LPUSH", "RPUSH"}[roll%2], key}, value)
	}
}

func (s shop) withMembers(args []any, member func(name string) []any) {
	count := [...]int{1, 2, 5, 20, 450}[s.random.IntN(5)]
	for range count {
		args = append(args, member(fmt.Sprint("\xfe"[:count%2], s.random.IntN(4*count)))...)
	}
	s.do(args...)
}

// contents reads every key as an application would.
func (s shop) contents() table {
	tab := table{}
	for n := range shopKeys {
		key := shopKey(n)
		var value any
		kind := s.do("TYPE", key)
		switch kind {
		case "string":
			value = s.do("GET", key)
		case "hash":
			value = []any{s.do("HGETALL", key), s.do("HPEXPIRETIME", key, "FIELDS", 8, 0, 1, 2, 3, 4, 5, 6, 7)}
		case "list":
			value = s.do("LRANGE", key, 0, -1)
		case "stream":
			value = s.do("XINFO", "STREAM", key, "FULL", "COUNT", 0)
		case "zset":
			value = s.do("ZRANGE", key, 0, -1, "WITHSCORES")
		case "set":
			value = slices.SortedFunc(slices.Values(s.do("SMEMBERS", key).([]any)), func(a, b any) int { return strings.Compare(a.(string), b.(string)) })
		}
		tab[key] = cell{fmt.Sprint(kind, value), shard.WallTime(s.do("PEXPIRETIME", key).(int64))}
	}
	return tab
}

func (s shop) empty() {
	for n := range shopKeys {
		s.do("DEL", shopKey(n))
	}
}

func longMember(i int) string {
	return strings.Repeat("\x00", shard.MaxMemberBytes-1) + string(rune('a'+i))
}

// addLargeMembers makes the first three keys anew, with names and values of the greatest length. Each field takes a line of its own.
func (s shop) addLargeMembers() {
	s.do("DEL", shopKey(0), shopKey(1), shopKey(2))
	for i := range 3 {
		s.do("HSET", shopKey(0), longMember(i), strings.Repeat("\x00", shard.MaxValueBytes))
		s.do("SADD", shopKey(1), longMember(i))
		s.do("ZADD", shopKey(2), 0, longMember(i))
	}
}

func TestCollectionsAreCarriedWhole(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2})
	c, from, backedUp, archive := connect(t, cluster, ""), newShop(t, cluster), depot.Folder(t.TempDir()), depot.Folder(t.TempDir())
	from.change(400)
	from.addLargeMembers()
	for range 20 {
		from.withMembers([]any{"ZADD", shopKey(2)}, func(name string) []any { return []any{len(name), name} })
	}
	queue := shopKey(firstShopList) // It has several lines, and the archive has changes at both ends and in the middle.
	from.do("DEL", queue)
	for range 20 {
		from.changeList(queue, 99)
	}
	from.do("DEL", shopKey(firstShopStream))
	for roll := range 8 {
		from.changeStream(shopKey(firstShopStream), roll)
	}
	first := from.contents()
	_, err := c.Backup(t.Context(), backedUp, false)
	must(t, err)
	var lines bytes.Buffer
	if _, err = c.Export(t.Context(), &lines); err != nil || !bytes.Contains(lines.Bytes(), []byte(`"type":"zset","continues":true`)) {
		t.Fatalf("the export has no sorted set of several lines: %v", err)
	}
	_, stop := follow(t, c, archive, FollowOptions{})
	from.change(150)
	for roll := range 4 {
		from.changeStream(shopKey(firstShopStream), roll)
	}
	for roll := 25; roll < 65; roll += 5 {
		from.changeList(queue, roll)
	}
	from.do("SREM", shopKey(1), longMember(0))
	from.do("ZADD", shopKey(2), 1, longMember(1), 1, longMember(3))
	from.do("HSET", "ordered", "b", 1, "c", 2, "a", 3)
	from.do("PUBLISH", shopKey(0), "a message, which is no value")
	second, moment := from.contents(), quietMoment()
	from.change(50)
	must(t, stop())
	cluster.Stop()

	cluster = devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	c, to := connect(t, cluster, ""), newShop(t, cluster)
	_, err = c.Restore(t.Context(), Origin{Store: backedUp}, false)
	must(t, err)
	to.contents().mustEqual(t, first)
	to.empty()
	_, err = c.Restore(t.Context(), Origin{archive, moment}, false)
	must(t, err)
	to.contents().mustEqual(t, second)
	if fields := fmt.Sprint(to.do("HKEYS", "ordered")); fields != "[b c a]" {
		t.Errorf("a small hash has lost its order: %s", fields)
	}

	for user := range 5 {
		plan, err := c.PlanTag(t.Context(), Origin{Store: backedUp}, fmt.Sprint("u", user))
		must(t, err)
		must(t, plan.Apply(t.Context()))
	}
	to.contents().mustEqual(t, first)

	to.change(100) // An import replaces what a key holds, and leaves other keys alone.
	for key, now := range to.contents() {
		if strings.HasPrefix(first[key].value, "none") {
			first[key] = now
		}
	}
	_, err = c.Import(t.Context(), &lines, 1)
	must(t, err)
	to.contents().mustEqual(t, first)
}
