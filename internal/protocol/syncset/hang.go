package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A slow disk is found by comparing it with the others. A hung one is found by the clock
// alone, since the others may be hung too, or lost, or new to this term.

// hang is what any shard has seen of a node's disk, if that has synced no entry since.
type hang struct {
	hungAt    shard.Instant // When it was last found hung.
	unsavedAt shard.Instant // When it was last overdue with an intent.
}

// noteDebts starts the clock of each disk that lacks something that was sent to it.
// Any progress stops it.
func (p *primary) noteDebts() {
	p.ownDisk.owe(p.flushed, p.host.Now)
	for _, o := range p.others {
		if o.round == 0 || o.fault == silent || o.fault == closed {
			o.owedSince = 0 // The entries may not have arrived.
		} else {
			o.owe(o.sent.Position, p.host.Now)
		}
	}
}

func (d *progress) owe(sent shard.Position, now shard.Instant) {
	if d.synced >= sent {
		d.owedSince = 0
	} else if d.owedSince == 0 {
		d.owedSince = now
	}
}

// owesFor reports that a node has answered a round from this long after entries that it has
// still not synced. Rounds travel behind entries, so a slow link does not look like that.
func (o *other) owesFor(d time.Duration) bool {
	return o.owedSince != 0 && o.round.Sub(o.owedSince) > d+o.peer.Slack()
}

// diskHangs judges a node's disk, which all its shards share. So once one of them has timed a hang, the
// others need not time it again, unless the disk has synced something since.
func (p *primary) diskHangs(o *other) bool {
	known := o.delay.hungAt != 0 && p.host.Now.Sub(o.delay.hungAt) < slowCooldown
	if o.owesFor(blockedAfter) {
		o.delay.hungAt = p.host.Now
		return true
	}
	return known && o.owesFor(choiceWait)
}

// holdsUpItsSuccessor reports that a member gave the shard up for its slow disk, and has yet to sync this term's first entry.
func (p *primary) holdsUpItsSuccessor(o *other) bool {
	return p.inheritedLoss && o.stage == listed && o.Member == p.term.predecessor && o.synced < p.start.Position && o.owesFor(choiceWait)
}

// diskMayHang reports that a secondary has lately not saved this node's intent, of any shard, within a time.
func (s *Set) diskMayHang(node shard.NodeID, within time.Duration) bool {
	disk, d, now := s.node.delayOf(node), &s.declaration, s.host.Now
	if d.intent.Epoch == s.copy.Config().Epoch && !d.withdrawn && now.Sub(d.since) > within && !s.witnesses(node) {
		disk.unsavedAt = now
	}
	return disk.unsavedAt != 0 && now.Sub(disk.unsavedAt) < slowCooldown
}

func (p *primary) ownDiskHangs() bool {
	since := p.ownDisk.owedSince
	return p.readsHang() || since != 0 && p.host.Now.Sub(max(since, p.host.AwokeAt)) > blockedAfter+p.host.Peers.Slack()
}

// readsHang reports that this node's disk has long ended no read, so a write that needs a row from it would wait for good.
// Such a node also takes over from no slow primary, so reads that hang everywhere do not pass a shard around for ever.
func (s *Set) readsHang() bool {
	return min(s.host.Disk.Unread, s.host.Now.Sub(s.host.AwokeAt)) > DiskHangsAfter+s.host.Peers.Slack()
}

// replacesHungFirst reports that a primary whose disk hangs has a member whose disk may hang too.
// A successor would take as long again to find that out, and would make no proof meanwhile.
func (p *primary) replacesHungFirst() bool {
	return !p.search.failed && slices.ContainsFunc(p.others, func(o *other) bool {
		return o.stage == listed && o.owesFor(choiceWait)
	})
}

// waitsOutHungDisks reports that two sound members wait for a third disk (S12),
// and that every other holder takes entries and does not sync them.
func (p *primary) waitsOutHungDisks() bool {
	s := &p.search
	mayHelp := func(option *peer.Peer) bool {
		o := p.find(option.Member())
		return !slices.Contains(s.unsynced, option) && (o == nil || !o.owesFor(choiceWait))
	}
	return len(s.options) > 0 && s.conceded < forWrites && p.canCommit() && !slices.ContainsFunc(s.options, mayHelp) && p.hearsStore()
}
