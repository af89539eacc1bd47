package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A crowd leaves a node few steps a second. The index has nearly 200 pages, and must not take a step for each.
func TestRestartedMembersOnBusyMachinesSoonHaveTheirRequestIDs(t *testing.T) {
	tell(t, `
		cluster
		incr first               => confirmed 1
		load 1ms
		advance 6s
		incr last                => confirmed 1
		kill a b c
		start a b c
		starve a,b,c 80ms
		within 2s epoch!=1 writable=yes
		starve a,b,c 0s
		advance 1s
		retry first              => confirmed 1
		retry last               => confirmed 1
	`)
}

// Each shard has the ids of three minutes of writes, and the members have a twentieth of a processor to spare.
func TestP5OutlastsTheIndexOfManyRequestIDs(t *testing.T) {
	restartWithRequestIDs(t, t, 200_000)
}

func TestP5OutlastsTheSieveOfFourTimesAsManyRequestIDs(t *testing.T) {
	restartWithRequestIDs(t, knownbug.Always(t, "new-primary-indexes-before-writes", "still reads its request ids"), 800_000)
}

func TestP5HoldsForARepeatOfAnOlderWriteAmongManyRequestIDs(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "new-primary-indexes-before-writes", "still waits for the index")
	c := calmCluster(t, shape{nodes: 5, shards: 4, syncSets: 1})
	writer := c.newClient(world.Regions[0])
	answered := func(w *write, within time.Duration) bool {
		return c.await(within, lookEvery, func() bool { return w.done }) && c.err == nil
	}
	var writes [2]*write
	for i := range writes {
		c.advance(6 * time.Second)
		writes[i] = c.newWrite(0, shard.Op{Kind: shard.OpIncrement, Key: []byte("k"), Number: 1})
		if writer.submit(writes[i]); !answered(writes[i], time.Second) {
			t.Fatalf("a calm cluster took no write: %v", c.err)
		}
	}
	older := writes[0]
	c.restartWithRequestIDs(200_000)
	older.done = false
	if writer.submit(older); !answered(older, writableWithin) {
		bug.Error("the repeat still waits for the index")
	}
	if !answered(older, time.Minute) {
		t.Errorf("the repeat was not answered rightly: %v%s", c.err, c.describe(0))
	}
}

func (c *cluster) restartWithRequestIDs(eachShard int) {
	c.oldReceipts = eachShard
	c.limitProcessors(0.05)
	for _, n := range c.shuffledMembers(c.store.config(0)) {
		n.kill()
		n.start()
	}
}

func restartWithRequestIDs(t *testing.T, verdict testing.TB, eachShard int) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5, shards: 4, syncSets: 1})
	c.restartWithRequestIDs(eachShard)
	says := func(part string) bool {
		return slices.ContainsFunc(c.truths, func(t *truth) bool {
			status := c.byID[c.store.config(t.id).Primary().Node].status(t.id)
			return !status.Writable && strings.Contains(status.Problem, part)
		})
	}
	if c.advance(writableWithin); says("ids of its recent writes") {
		verdict.Error("a primary still reads its request ids")
	}
	if !c.await(time.Minute, lookEvery, func() bool { return !says("") }) || c.err != nil {
		t.Errorf("writes did not resume: %v%s", c.err, c.describe(0))
	}
}

// The whole index takes over 15 s here, unless a write waits for it.
func TestOnlyARepeatOfAnOlderWriteWaitsForTheWholeIndex(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5, shards: 2, syncSets: 1})
	writer := c.newClient(world.Regions[0])
	increment := func(id shard.ID) *write {
		return c.newWrite(id, shard.Op{Kind: shard.OpIncrement, Key: []byte("k"), Number: 1})
	}
	send := func(w *write, within time.Duration) shard.Position {
		t.Helper()
		w.done = false
		if writer.submit(w); !c.await(within, lookEvery, func() bool { return w.done }) || c.err != nil {
			t.Fatalf("%v was not answered rightly within %v: %v", w, within, c.err)
		}
		return w.result.Position
	}
	older := []*write{increment(0), c.newSeries(1, 2, func() *write { return increment(1) })}
	first := []shard.Position{send(older[0], time.Second), send(older[1], time.Second)}
	c.advance(6 * time.Second)
	newer := []*write{increment(0), increment(1)}
	second := []shard.Position{send(newer[0], time.Second), send(newer[1], time.Second)}

	c.oldReceipts = 2_000_000
	c.limitProcessors(1)
	for _, n := range c.shuffledMembers(c.store.config(0)) {
		n.kill()
		n.start()
	}
	c.advance(3 * time.Second)
	for id := range shard.ID(2) {
		if send(increment(id), time.Second); send(newer[id], time.Second) != second[id] {
			t.Errorf("%v was applied twice", newer[id])
		}
	}
	for id := range shard.ID(2) {
		if send(older[id], 6*time.Second) != first[id] {
			t.Errorf("%v was applied twice", older[id])
		}
	}
}
