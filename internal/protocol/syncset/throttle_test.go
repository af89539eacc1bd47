package syncset

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestBackloggedSecondarySlowsWritesAtOnceAndNotToZero(t *testing.T) {
	var th throttle
	now := shard.Instant(time.Hour)
	th.pinch(now)
	if !th.admit(0, minQuota, now) || !th.admit(1, 1, now) {
		t.Error("a shard's first write was refused")
	}
	if th.admit(0, 1, now.Add(RoundEvery)) {
		t.Error("a shard passed the least quota before the next round could report")
	}
	if !th.admit(0, 1, now.Add(2*RoundEvery)) {
		t.Error("writes stay slow after the secondary has stopped asking")
	}
}

func TestLargeWritesKeepToABackloggedSecondarysQuota(t *testing.T) {
	const periods, size = 100, 10 * minQuota
	var th throttle
	now, admitted := shard.Instant(time.Hour), 0
	for range periods {
		for th.pinch(now); th.admit(0, size-entryBytes, now); {
			admitted += size
		}
		th.repay(now)
		now = now.Add(throttlePeriod)
	}
	if admitted != periods*minQuota {
		t.Errorf("%d bytes were admitted, want %d", admitted, periods*minQuota)
	}
}

func TestTheThrottleCountsWhatAWriteLogs(t *testing.T) {
	host, key := new(replica.Host), []byte("k")
	p := &primary{Set: &Set{node: NewNode(host, writes.Memory{}), host: host, copy: new(replica.Copy)}}
	p.node.throttle.pinch(host.Now)
	p.Logged(&shard.Write{Ops: []shard.Op{{Kind: shard.OpExpire, Key: key}}}, []shard.Effect{{Kind: shard.Put, Key: key, Value: make([]byte, minQuota)}}, 0)
	if p.node.throttle.admit(0, 1, host.Now) {
		t.Error("a new expiry logged its value for free")
	}
}
