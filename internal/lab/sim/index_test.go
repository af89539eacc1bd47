package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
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
	t.Parallel()
	bug := knownbug.Always(t, "new-primary-indexes-before-writes", "still reads its request ids")
	c := calmCluster(t, shape{nodes: 5, shards: 4, syncSets: 1})
	c.oldReceipts = 200_000
	c.limitProcessors(0.05)
	for _, n := range c.shuffledMembers(c.store.config(0)) {
		n.kill()
		n.start()
	}
	says := func(part string) bool {
		return slices.ContainsFunc(c.truths, func(t *truth) bool {
			status := c.byID[c.store.config(t.id).Primary().Node].status(t.id)
			return !status.Writable && strings.Contains(status.Problem, part)
		})
	}
	if c.advance(writableWithin); says("ids of its recent writes") {
		bug.Error("a primary still reads its request ids")
	}
	if !c.await(time.Minute, lookEvery, func() bool { return !says("") }) || c.err != nil {
		t.Errorf("writes did not resume: %v%s", c.err, c.describe(0))
	}
}
