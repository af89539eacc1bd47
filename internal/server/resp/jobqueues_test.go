package resp

import (
	"crypto/sha1"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// These tests send what libraries of job queues and caches send in production, cut down to the commands that matter.

// queueClient is a gateway's client of database 1, at the newest level.
func queueClient(t *testing.T, f *fakeCluster) *client {
	_, addr := f.serve(t, Options{Gateway: true, Timeout: time.Minute, Level: atLevel(shard.Level6)})
	c := dial(t, addr)
	c.play("SELECT 1 => +OK")
	return c
}

// ask sends one command, whose words may be long or hold spaces.
func (c *client) ask(words ...string) string {
	c.t.Helper()
	c.send(encode(words...))
	return c.receive()
}

// pushJobs appends the ids from 0 up to a list.
func (c *client) pushJobs(list string, count int) {
	c.t.Helper()
	ids := make([]string, count)
	for i := range ids {
		ids[i] = fmt.Sprint(i)
	}
	for some := range slices.Chunk(ids, 5000) {
		c.expect("RPUSH", c.ask(append([]string{"RPUSH", list}, some...)...), "#")
	}
}

// transact sends encoded commands between MULTI and EXEC, and returns the first error, or else the reply of EXEC.
func (c *client) transact(commands []string) (reply string) {
	c.t.Helper()
	c.play("MULTI => +OK")
	for _, command := range append(commands, encode("EXEC")) {
		c.send(command)
		if got := c.receive(); !strings.HasPrefix(reply, "-") {
			reply = got
		}
	}
	return reply
}

// Libraries retry after a closed connection or LOADING. Any other error ends a Celery worker, and fails a BullMQ job.
func TestAnOutageLooksLikeOneToALibrary(t *testing.T) {
	bug := knownbug.Always(t, "outage-looks-like-a-jobs-fault", "the outage gave -UNAVAILABLE")
	f := newFake()
	f.intercept = func(*wire.Request) *wire.Refusal { return wire.Refuse(wire.Unavailable, "no primary") }
	c := queueClient(t, f)
	c.send(encode("EVAL", "return redis.call('ZADD', KEYS[1], 1, 'job')", "1", "completed"))
	reply, closed := c.replies.ReadString('\n')
	if closed == nil && !strings.HasPrefix(reply, "-LOADING") {
		bug.Errorf("the outage gave %s", strings.TrimSpace(reply))
	}
}

func TestAQueuesUpkeepFitsOneWrite(t *testing.T) {
	t.Run("BullMQ takes back 300 stalled jobs of 1200", func(t *testing.T) {
		bug, c := knownbug.Always(t, "queue-upkeep-passes-a-writes-budget", "gave -TOOLARGE"), queueClient(t, newFake())
		c.pushJobs("active", 1200)
		const takeBack = `for id = 900, 1199 do
			redis.call('LREM', KEYS[1], 1, id)
			redis.call('RPUSH', KEYS[2], id)
		end
		return redis.call('LLEN', KEYS[2])`
		if got := c.ask("EVAL", takeBack, "2", "active", "wait"); got != ":300" {
			bug.Errorf("the script gave %s", got)
		}
	})
	t.Run("RQ cancels the last job of 110000", func(t *testing.T) {
		bug, c := knownbug.Always(t, "queue-upkeep-passes-a-writes-budget", "gave -TOOLARGE"), queueClient(t, newFake())
		c.pushJobs("queue", 110_000)
		if got := c.do("LREM queue 1 109999"); got != ":1" {
			bug.Errorf("LREM gave %s", got)
		}
	})
}

func TestATransactionMayHaveOverAThousandCommandsOrKeys(t *testing.T) {
	t.Run("RQ enqueues 300 due jobs", func(t *testing.T) {
		bug := knownbug.Always(t, "transaction-ends-at-1000-commands", "gave -TOOLARGE")
		var commands []string
		for i := range 300 {
			id := fmt.Sprint(i)
			commands = append(commands, encode("SADD", "queues", "queue"), encode("HSET", "job:"+id, "status", "queued"),
				encode("RPUSH", "queue", id), encode("ZREM", "scheduled", id))
		}
		if got := queueClient(t, newFake()).transact(commands); got[0] != '[' {
			bug.Errorf("the transaction gave %s", got)
		}
	})
	t.Run("keyv sets 1001 keys", func(t *testing.T) {
		bug := knownbug.Always(t, "transaction-ends-at-1000-commands", "gave -TOOLARGE")
		var commands []string
		for i := range 1001 {
			commands = append(commands, encode("SET", fmt.Sprint("keyv:", i), "v"))
		}
		if got := queueClient(t, newFake()).transact(commands); got[0] != '[' {
			bug.Errorf("the transaction gave %s", got)
		}
	})
}

// BullMQ adds a flow with one call of a 27 kB script for each job.
func TestATransactionPaysOnceForAKnownScript(t *testing.T) {
	bug, c := knownbug.Always(t, "transaction-counts-a-script-for-each-call", "gave -TOOLARGE"), queueClient(t, newFake())
	source := "return redis.call('RPUSH', KEYS[1], 'job') --" + strings.Repeat("x", 27_000)
	digest := fmt.Sprintf("%x", sha1.Sum([]byte(source)))
	c.expect("SCRIPT LOAD", c.ask("SCRIPT", "LOAD", source), "'"+digest+"'")
	if got := c.transact(slices.Repeat([]string{encode("EVALSHA", digest, "1", "wait")}, 200)); got[0] != '[' {
		bug.Errorf("the transaction gave %s", got)
	}
}

func TestAReadMayReturnAHundredValuesOf50kB(t *testing.T) {
	const listTasks = `local found = {}
	for _, key in ipairs(KEYS) do table.insert(found, redis.call('HGET', key, 'msg')) end
	return found`
	keys, value := manyKeys(100), strings.Repeat("v", 50_000)
	for name, words := range map[string]struct{ write, read []string }{
		"asynq lists a dead worker's tasks": {[]string{"HSET", "", "msg", value}, []string{"EVAL", listTasks, "100"}},
		"keyv gets many":                    {[]string{"SET", "", value}, []string{"MGET"}},
	} {
		t.Run(name, func(t *testing.T) {
			bug, c := knownbug.Always(t, "large-read-strands-tasks", "gave -TOOLARGE"), queueClient(t, newFake())
			for _, key := range keys {
				words.write[1] = key
				if got := c.ask(words.write...); got[0] == '-' {
					t.Fatal(got)
				}
			}
			if got := c.ask(slices.Concat(words.read, keys)...); strings.Count(got, "v") != len(keys)*len(value) {
				bug.Errorf("the read gave %.200s", got)
			}
		})
	}
}

func TestATrimCostsWhatItRemoves(t *testing.T) {
	bug, c := knownbug.Always(t, "ltrim-refuses-to-keep-4-mib", "LTRIM gave -TOOLARGE"), queueClient(t, newFake())
	hundred := slices.Repeat([]string{strings.Repeat("v", 10_000)}, 100)
	for range 16 {
		c.expect("RPUSH", c.ask(append([]string{"RPUSH", "log"}, hundred...)...), "#")
	}
	if got := c.do("LTRIM log 0 499"); got != "+OK" {
		bug.Errorf("LTRIM gave %s", got)
	}
}

func TestAScriptThatIsRefusedForItsSizeIsCounted(t *testing.T) {
	bug := knownbug.Always(t, "refusals-for-size-are-not-counted", "was not counted")
	s, addr := newFake().serve(t, Options{Gateway: true, Timeout: time.Minute})
	c, before := dial(t, addr), s.Refused()
	c.expect("an endless script", c.ask("EVAL", "while true do redis.call('INCR', KEYS[1]) end", "1", "n"), "-TOOLARGE...")
	if maps.Equal(s.Refused(), before) {
		bug.Error("the refusal was not counted")
	}
}
