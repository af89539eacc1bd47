package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// In shards 1 to 3, each member is ahead of the next one twice. The logs of shard 0 are equal.
func TestS9ThreeMembersDoNotEachDeferToTheNext(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 8, shards: 4, syncSets: 1})
	write := func(ids ...shard.ID) {
		for _, id := range ids {
			c.writeOnce(id, "a", shard.Op{})
		}
		c.advance(20 * time.Millisecond)
	}
	c.dropInto("b", "Append@3")
	c.dropInto("c", "Append@1")
	write(1, 3)
	c.dropInto("b", "Append@3", "Append@1")
	write(1)
	c.byID["a"].disk.syncTime, c.byID["a"].disk.syncsEvenly = time.Minute, true
	write(2, 3)
	c.dropInto("c", "Append@1", "Append@2")
	write(2)
	for _, n := range c.nodes {
		n.cutPower(false)
	}
	c.endFaults(false)
	if c.advance(2 * time.Second); c.err != nil || c.store.config(0).Epoch == 1 {
		t.Errorf("nobody has taken shard 0: %v%s", c.err, c.describe(0))
	}
}
