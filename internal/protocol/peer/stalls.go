package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// noteStall follows an answer that was owed since a time. A node that is short of processor
// time reads all answers late. So this one's link stalled if a later ping was answered on time meanwhile.
func (p *Peer) noteStall(owed shard.Instant, late time.Duration) {
	t := p.table
	switch {
	case late < minLateness:
		t.promptPing = max(t.promptPing, owed)
	case late >= stallFrom && t.promptPing > owed:
		p.stalledAt = [...]shard.Instant{p.stalledAt[1], p.stalledAt[2], t.local.Now}
	}
}

// RecentStalls counts the last few stalls, with one that has yet to end.
func (p *Peer) RecentStalls() (count int) {
	now := p.table.local.Now
	for _, at := range p.stalledAt {
		if at != 0 && now.Sub(at) < StallMemory {
			count++
		}
	}
	if p.waitingSince != 0 && now.Sub(p.waitingSince)-p.RoundTrip() >= stallFrom && p.table.promptPing > p.waitingSince {
		count++
	}
	return count
}

// Stalls reports that the link stops again and again while others work, as it does when it loses packets.
func (p *Peer) Stalls() bool {
	return p.stalledAt[0] != 0 && p.table.local.Now.Sub(p.stalledAt[0]) < StallMemory
}
