package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Census counts followers that still advance, and those of them that lag.
type Census struct {
	Followers uint32
	Lagging   uint32 // They are a second behind.
	wire.LateFollowers
}

// Add counts another's followers too.
func (c *Census) Add(other Census) {
	c.Followers += other.Followers
	c.Lagging += other.Lagging
	c.Late += other.Late
	c.Losing += other.Losing
}

// Peer is another node.
type Peer struct {
	ID      shard.NodeID
	Boot    shard.BootID  // Of the last frame heard.
	HeardAt shard.Instant // When that was.
	Below   Census        // What its last ping said of its subtree.
	Report  Census        // What our pings say of ours.
	Lookout freshness.Lookout
	Read    shard.Instant // Its clock, in its last answer to a ping.
	Step    walltime.Step

	table   *Table
	frames  [wire.Lanes]wire.Encoder
	queued  bool
	leaving bool // The boot that was last heard has said that it is shutting down.
	unsent  [wire.Lanes]backlog
	clock   freshness.Clock
	history freshness.History

	timedSince shard.Instant // See TimedSince.
	stoppedAt  shard.Instant // When it last found a stop, on its own clock.

	health
	fellow
	hearing
	padding
}

// backlog is what the network last said of a lane. An empty lane stays empty until
// the next frame, so the shards of one step need not all ask.
type backlog struct {
	bytes int
	at    shard.Instant
}

// Member returns the run of the peer that was last heard.
func (p *Peer) Member() shard.Member { return shard.Member{Node: p.ID, Boot: p.Boot} }

// Send queues a message until the table's Flush. It keeps no reference to m.
func (p *Peer) Send(lane wire.Lane, id shard.ID, m wire.Message) {
	if wire.NeedsOwnFrame(wire.EntriesIn(m)) {
		p.flush(lane)
	}
	p.frames[lane].AddOrRepeat(p.table.local.Self.Boot, id, m)
	if p.frames[lane].Len() >= fullFrameBytes(lane) {
		p.flush(lane)
	}
	if !p.queued {
		p.queued = true
		p.table.unsent = append(p.table.unsent, p)
	}
}

// liveFrameBytes fills a frame of the Live lane. A node acts only on whole frames. So a burst in one frame would
// stand at each hop until all of it had come, and would use only one of a long link's connections.
const liveFrameBytes = 32 << 10

func fullFrameBytes(lane wire.Lane) int {
	if lane == wire.Live {
		return liveFrameBytes
	}
	return wire.FullFrameBytes
}

func (p *Peer) flush(lane wire.Lane) {
	if p.frames[lane].Len() > 0 {
		p.table.network.Send(p.ID, lane, p.frames[lane].Take())
		p.unsent[lane] = backlog{}
	}
}

// Backlog returns the bytes on a lane that have not left this node.
func (p *Peer) Backlog(lane wire.Lane) int {
	b := &p.unsent[lane]
	if now := p.table.local.Now; b.at != now || b.bytes > 0 {
		*b = backlog{p.table.network.Backlog(p.ID, lane), now}
	}
	return p.frames[lane].Len() + b.bytes
}

// Heard notes a frame from a boot of the peer, before its messages are handled.
func (p *Peer) Heard(boot shard.BootID) {
	p.HeardAt, p.pingsSinceHeard = p.table.local.Now, 0
	if boot != p.Boot {
		p.Boot, p.clock, p.leaving, p.downAt = boot, freshness.Clock{}, false, 0
		p.Lookout, p.stoppedAt = freshness.Lookout{}, 0
		p.history, p.said = freshness.History{}, load{}
	}
}

// Translate turns a time in the frame being handled into ours (F2). It returns
// zero until that boot has answered a ping.
func (p *Peer) Translate(t shard.Instant) shard.Instant {
	p.noticeStop(t)
	return p.clock.Translate(t, p.table.local.Now)
}

// Ping sends a ping, unless one already went out in this step.
func (p *Peer) Ping() {
	local := p.table.local
	if p.pingedAt == local.Now {
		return
	}
	p.pingedAt, p.watchedAt = local.Now, local.Awake()
	if len(p.unanswered) < maxUnanswered {
		p.unanswered = append(p.unanswered, local.Now)
	}
	if p.waitingSince == 0 {
		p.waitingSince = local.Now
	}
	p.Send(wire.Control, 0, &wire.Ping{
		Sent: local.Now, Leaving: local.Leaving, Followers: p.Report.Followers, Lagging: p.Report.Lagging,
	})
	if p.Report.Late > 0 {
		p.tellLateFollowers()
	}
	p.tellLoad()
	p.tellSilence()
}

// SetReport sets what our pings say. News of late followers does not wait for a ping, since they fall further behind meanwhile.
func (p *Peer) SetReport(report Census) {
	changed := report.LateFollowers != p.Report.LateFollowers
	p.Report = report
	if changed {
		p.tellLateFollowers()
	}
}

func (p *Peer) tellLateFollowers() {
	late := p.Report.LateFollowers
	p.Send(wire.Control, 0, &late)
}

// Watch keeps pings going at this interval, for as long as it is called.
func (p *Peer) Watch(every time.Duration) {
	if !p.watched() {
		p.waitingSince, p.downAt, p.unanswered = 0, 0, nil
	}
	if p.table.local.Now.Sub(p.pingedAt) >= every-every/4 { // Callers come on ticks, which are not exact.
		p.Ping()
	}
}

// OnPing answers a ping.
func (p *Peer) OnPing(m *wire.Ping) {
	local := p.table.local
	p.noticeStop(m.Sent)
	p.leaving = p.leaving || m.Leaving
	p.Below, p.said = Census{Followers: m.Followers, Lagging: m.Lagging}, load{}
	p.sendPong(wire.Pong{Asker: p.Boot, Sent: m.Sent, Read: local.Now, Leaving: local.Leaving})
	p.tellLoad()
}

// OnPong takes the answer to a ping.
func (p *Peer) OnPong(m *wire.Pong) {
	local := p.table.local
	if m.Asker != local.Self.Boot || m.Sent > local.Now {
		return
	}
	p.leaving, p.said = p.leaving || m.Leaving, load{}
	p.Read, p.unheardUntil = m.Read, 0
	if p.noticeStop(m.Read); !p.clock.Keen(local.Now) {
		p.timedSince = local.Now
	}
	p.history.Add(freshness.Exchange{Sent: m.Sent, Read: m.Read})
	p.clock.Observe(m.Sent, m.Read, local.Now)
	p.answered(m.Sent)
}
