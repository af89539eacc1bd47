package migrate_test

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

var patiently = wait.Poll{Every: 100 * time.Millisecond, For: 2 * time.Minute}

// typeUses has, for each type, a command that adds the member N, and then every sort of change. K stands for the key.
var typeUses = map[shard.Type][]string{
	shard.TypeString:    {"APPEND K N", "SETRANGE K 1 x"},
	shard.TypeHash:      {"HSET K N vN", "HSET K 1 other new 2", "HDEL K 2", "HINCRBY K count 3", "HEXPIRE K 9000 FIELDS 2 1 3", "HPERSIST K FIELDS 1 3", "HPEXPIRE K 1 FIELDS 1 0"},
	shard.TypeList:      {"RPUSH K N", "LPUSH K new", "LREM K 1 2", "LINSERT K AFTER 3 mid", "LSET K 1 other", "RPOP K", "LPOP K", "LTRIM K 1 -1"},
	shard.TypeStream:    {"XADD K * f vN", "XGROUP CREATE K g 0", "XREADGROUP GROUP g c COUNT 3 STREAMS K >", "XTRIM K MAXLEN 2", "XAUTOCLAIM K g d 0 0", "XADD K * new 1", "XGROUP DELCONSUMER K g c"},
	shard.TypeSet:       {"SADD K N", "SADD K new", "SREM K 2", "SPOP K"},
	shard.TypeSortedSet: {"ZADD K N N", "ZINCRBY K 0.5 1", "ZREM K 2", "ZADD K -inf new", "ZPOPMAX K"},
}

// A stream of changes and a live copy must carry all that a key can hold. Whoever adds to that must add it to them, and to this test.
func TestTheTestOfChangesKnowsAllThatAKeyCanHold(t *testing.T) {
	for kind := shard.Type(1); kind < shard.Large; kind++ {
		if kind.IsCollection() && typeUses[kind] == nil {
			t.Errorf("typeUses lacks the type %s", kind)
		}
	}
	fields := func(of reflect.Type) (names []string) {
		for i := range of.NumField() {
			names = append(names, of.Field(i).Name)
		}
		return names
	}
	got := slices.Concat(fields(reflect.TypeFor[command.Change]()), fields(reflect.TypeFor[command.Member]()))
	if want := strings.Fields("Effect Size Whole Members Removed Name Value Score ExpiresAt"); !slices.Equal(got, want) {
		t.Errorf("a change has the fields %v, and backup.appendChange, backup.OpsFor and typeUses are known to cover %v", got, want)
	}
}

// script returns commands that make a small and a large key of each type under a prefix, and those that then change them.
func script(prefix string) (makes, changes []string) {
	for kind, uses := range typeUses {
		for _, size := range []int{4, 700} {
			key := fmt.Sprintf("%s:%s:%d", prefix, kind, size)
			for n := range size {
				makes = append(makes, strings.NewReplacer(" K", " "+key, " N", fmt.Sprint(" ", n), "vN", fmt.Sprint("v", n)).Replace(uses[0]))
			}
			for _, use := range slices.Concat([]string{"EXPIRE K 9000"}, uses[1:], []string{"PERSIST K", "EXPIRE K 8000"}) {
				changes = append(changes, strings.Replace(use, " K", " "+key, 1))
			}
		}
	}
	return makes, changes
}

func (c target) run(t testing.TB, database int, commands ...string) {
	conn := c.redis.Conn()
	defer conn.Close()
	pipe := conn.Pipeline()
	pipe.Select(t.Context(), database)
	for _, line := range commands {
		var words []any
		for word := range strings.FieldsSeq(line) {
			words = append(words, word)
		}
		pipe.Do(t.Context(), words...)
	}
	pipe.Select(t.Context(), 0)
	_, err := pipe.Exec(t.Context())
	must(t, err)
}

func (r importRun) await(phrase string) {
	r.t.Helper()
	patiently.UntilNil(r.t, func() error {
		if !strings.Contains(r.output(), phrase) {
			return fmt.Errorf("the import has not said %q:\n%.2000s", phrase, r.output())
		}
		return nil
	})
}

func TestAStreamAndALiveCopyCarryEveryTypeThroughFaults(t *testing.T) {
	t.Parallel()
	source, copied, ctx := startTarget(t), startTargetOf(t, 7), t.Context()
	early, earlyChanges := script("early")
	late, lateChanges := script("late")
	source.run(t, 0, append(early, "SET {gone}:a 1", "SET {gone}:b 2", "SET deleted 1")...)
	source.run(t, 3, early...)
	source.run(t, 4, "SET flushed 1")

	stream := &consumer{t: t, cluster: source, dir: t.TempDir()}
	stream.start()
	defer stream.kill()
	copying := copied.startImport(t, "--from", "cascade://"+source.Addr(), "--follow")
	copying.await("following: lag")
	client, err := cascade.Dial(ctx, source.Addr(), cascade.Options{})
	must(t, err)
	defer client.Close()
	cursor, err := client.Cursor(ctx)
	must(t, err)
	began := time.Now()

	source.run(t, 0, slices.Concat(earlyChanges, late)...)
	stream.kill()
	location, err := client.Locate(ctx, 0)
	must(t, err)
	source.Node(location.Primary).Kill()
	must(t, source.Node(location.Primary).Restart())
	source.run(t, 0, append(lateChanges, "CS.DELTAG gone", "SET {gone}:b 3", "DEL deleted", "SET brief 1 PX 1", "PUBLISH news 1")...)
	stream.start()
	source.run(t, 3, earlyChanges...)
	source.run(t, 4, "FLUSHDB")

	// These expire in the copy while the import is paused, and live on in the source.
	doomed := []string{"late:string:700", "late:hash:700"}
	source.run(t, 0, "PEXPIRE "+doomed[0]+" 1500", "PEXPIRE "+doomed[1]+" 1500")
	patiently.Until(t, "the deadlines are copied", func() bool {
		return !slices.ContainsFunc(doomed, func(key string) bool {
			life := copied.redis.PTTL(ctx, key).Val()
			return (life <= 0 || life > time.Minute) && source.redis.Exists(ctx, key).Val() == 1
		})
	})
	must(t, copying.Process.Signal(syscall.SIGSTOP))
	source.run(t, 0, "PERSIST "+doomed[0], "PERSIST "+doomed[1])
	patiently.Until(t, "the copies expire", func() bool { return copied.redis.Exists(ctx, doomed...).Val() == 0 })
	must(t, copying.Process.Signal(syscall.SIGCONT))
	source.run(t, 0, "SET last 1")

	must(t, copying.Process.Signal(os.Interrupt))
	want := source.export(t)
	patiently.UntilNil(t, func() error { return dataOf(t, stream.lines()).differenceFrom(want) })
	checkOrigins(t, stream.lines(), client, began)
	checkIterator(t, client, cursor, stream.lines())
	copying.expect(0, "imported and checked")
	must(t, copied.export(t).differenceFrom(want))
}

func checkOrigins(t *testing.T, lines []changeLine, client *cascade.Client, began time.Time) {
	ends := map[string]bool{}
	for _, line := range lines {
		if line.Op == "del" {
			ends[line.Key] = line.Expired
		}
		misplaced := line.Op != "deltag" && line.Shard != client.In(cascade.Database(line.Database)).ShardOf(line.Key)
		if misplaced || line.Position == 0 || time.UnixMilli(line.TimeMS).Sub(began).Abs() > 2*patiently.For {
			t.Fatalf("a line is %+v", line)
		}
	}
	if expired, ended := ends["deleted"]; expired || !ended || !ends["brief"] {
		t.Errorf("these deletes are said to be expiries, or not: %v", ends)
	}
}

// checkIterator expects the stream's changes after a cursor, once each and in order. It goes on from the cursor's JSON after each hundred.
func checkIterator(t *testing.T, client *cascade.Client, cursor *cascade.Cursor, lines []changeLine) {
	type place struct {
		shard    shard.ID
		position shard.Position
	}
	expired, last := map[place]bool{}, map[shard.ID]shard.Position{}
	for _, line := range lines {
		if !line.Initial {
			expired[place{line.Shard, line.Position}] = line.Expired
		}
	}
	for len(expired) > 0 {
		count := 0
		for event, err := range client.Changes(t.Context(), cursor) {
			must(t, err)
			at := place{event.Shard, event.Position}
			if was, known := expired[at]; !known || was != event.Expired || event.Position <= last[event.Shard] || event.Time.IsZero() {
				t.Fatalf("after position %d came %.200v", last[event.Shard], event)
			}
			delete(expired, at)
			last[event.Shard] = event.Position
			if count++; count == 100 || len(expired) == 0 {
				break
			}
		}
		text, err := cursor.MarshalJSON()
		must(t, err)
		cursor = new(cascade.Cursor)
		must(t, cursor.UnmarshalJSON(text))
	}
}

func TestACutOverFromACascadeFailsWhileThatIsWritten(t *testing.T) {
	t.Parallel()
	source, copied := startTarget(t), startTargetOf(t, 2)
	copying := copied.startImport(t, "--from", "cascade://"+source.Addr(), "--follow")
	source.startImport(t, "--from", "cascade://"+source.Addrs()[1]).expect(1, "the same cluster")
	source.startImport(t, "--from", "cascade://secret@host:1").expect(1, "goes in --from-credentials")
	source.startImport(t, "--from", "cascade://host:1", "--into", "2").expect(1, "only for a Redis")
	copying.await("following: lag")
	must(t, copying.Process.Signal(os.Interrupt))
	patiently.Until(t, "the import ends", func() bool {
		source.run(t, 0, "INCR busy")
		return strings.Contains(copying.output(), "cascade:") || strings.Contains(copying.output(), "imported")
	})
	copying.expect(1, "do not cut over", `"busy"`)
}
