package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// minQuota is what a throttled shard may still write in a period.
	minQuota = 16 << 10
	// entryBytes is about what an entry costs a follower beyond its keys and values.
	entryBytes = 48
)

// throttle slows a primary's heaviest shards while most of the followers that
// still advance are a second behind. One quota holds for every shard, and comes
// down from above. So it meets a hot shard alone, and an even load everywhere.
// It refuses writes, counts bytes and may go below the usual load, so it is the last resort behind credit.Intake.
type throttle struct {
	periodEndsAt shard.Instant
	excusedUntil shard.Instant
	pinchedUntil shard.Instant
	written      map[shard.ID]int // Bytes in this period.
	// owed is what each shard has written while pinched, less minQuota for each period
	// since. Without it, large writes would pass one a period, whatever their size.
	owed  map[shard.ID]int
	quota int // Bytes a period for each shard, or zero for no limit.
}

// excuse notes that a sync set has been unable to prove anything. That makes every
// follower look late, just when the writes that waited come back.
func (t *throttle) excuse(now shard.Instant) { t.excusedUntil = now.Add(excusedFor) }

// excuseStall does so while the primary's newest proof is itself late, whatever the cause.
func (p *primary) excuseStall() {
	age := p.host.Now.Sub(p.roundEnd)
	p.node.intake.Proved(age, p.host.Now)
	if age > stalledAfter {
		p.node.throttle.excuse(p.host.Now)
		p.node.intake.Stalled(p.host.Now)
	}
}

// pinch holds every shard to minQuota, because a secondary's disk is behind. A quota
// that fell by steps would let it fill several times its share of memory first.
func (t *throttle) pinch(now shard.Instant) { t.pinchedUntil = now.Add(RoundEvery + Tick) }

// admit reports whether a shard may write this many more bytes, and counts them.
func (t *throttle) admit(id shard.ID, bytes int, now shard.Instant) bool {
	pinched := now < t.pinchedUntil
	if t.quota > 0 && t.written[id] >= t.quota || pinched && max(t.written[id], t.owed[id]) >= minQuota {
		return false
	}
	t.count(id, bytes+entryBytes, now)
	return true
}

func (t *throttle) count(id shard.ID, bytes int, now shard.Instant) {
	if t.written == nil {
		t.written, t.owed = make(map[shard.ID]int), make(map[shard.ID]int)
	}
	if t.written[id] += bytes; now < t.pinchedUntil {
		t.owed[id] += bytes
	}
}

// repay ends a period.
func (t *throttle) repay(now shard.Instant) {
	for id := range t.owed {
		if t.owed[id] -= minQuota; t.owed[id] <= 0 || now >= t.pinchedUntil {
			delete(t.owed, id)
		}
	}
	clear(t.written)
}

func (t *throttle) tick(host *replica.Host) {
	if host.Now < t.periodEndsAt || len(t.written)+len(t.owed) == 0 && t.quota == 0 {
		return
	}
	t.periodEndsAt = host.Now.Add(throttlePeriod)
	all := followersOf(host)
	most := 0
	for _, bytes := range t.written {
		most = max(most, bytes)
	}
	switch {
	case 2*all.Lagging > all.Followers && host.Now >= t.excusedUntil:
		t.quota = max(minQuota, most*3/4)
	case most < t.quota/2:
		t.quota = 0
	default:
		t.quota += t.quota / 4
	}
	t.repay(host.Now)
}
