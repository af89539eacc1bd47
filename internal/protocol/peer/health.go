package peer

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// maxUnanswered is how many pings are remembered, which covers MaxWait.
const maxUnanswered = 64

// health is what pings have shown. It decides only timing, never safety. Only
// answers count, since a peer that we hear may still not hear us.
type health struct {
	pingedAt     shard.Instant
	watchedAt    shard.Instant   // The same, on the Awake clock.
	waitingSince shard.Instant   // The first ping since the last answer.
	unanswered   []shard.Instant // The oldest pings after the newest answered one.
	downAt       shard.Instant   // When a connection closed, if nothing was answered since.
	answeredAt   shard.Instant
	resumedAt    shard.Instant // When an answer last ended an outage.
	answeredPing shard.Instant // When the newest answered ping was sent.
	answeredBoot shard.BootID
	repeatedAt   shard.Instant // When questions were last asked again.

	shortest     [2]time.Duration // In this period and the one before.
	periodEndsAt shard.Instant
	jitter       time.Duration
	lastTrip     time.Duration
	late         lateness
	live         liveLane
	leading      liveLane
	stalledAt    [habit]shard.Instant // The last delays that were the link's alone, oldest first.
	overdueSince shard.Instant        // Every answer from then on was sluggishBy late.
}

func (p *Peer) answered(sent shard.Instant) {
	now := p.table.local.Now
	if p.waitingSince != 0 && p.answeredBoot == p.Boot {
		if p.silent(outageAfter) {
			p.resumedAt = now
		}
		late := now.Sub(p.waitingSince) - p.RoundTrip()
		p.late.observe(now, late)
		p.table.stall.delayed(now, min(late, now.Sub(sent)-p.RoundTrip())) // A ping that was lost shows no backlog.
		p.noteStall(p.waitingSince, late)
	}
	if now.Sub(sent)-p.RoundTrip() < sluggishBy {
		p.overdueSince = 0
	} else if p.overdueSince == 0 || now.Sub(p.answeredAt) > sluggishBy {
		p.overdueSince = now
	}
	p.live.pingAnswered(sent, now)
	p.leading.pingAnswered(sent, now)
	p.waitingSince, p.answeredAt, p.lastTrip = 0, now, now.Sub(sent)
	p.unanswered = slices.DeleteFunc(p.unanswered, func(at shard.Instant) bool { return at <= sent })
	if sent >= p.answeredPing {
		p.answeredPing, p.answeredBoot = sent, p.Boot
	}
	if sent >= p.downAt {
		p.downAt = 0
	}
	trip := p.lastTrip
	switch {
	case p.periodEndsAt == 0:
		p.shortest, p.periodEndsAt = [2]time.Duration{trip, trip}, now.Add(usualPeriod)
	case now >= p.periodEndsAt:
		p.shortest, p.periodEndsAt = [2]time.Duration{trip, p.shortest[0]}, now.Add(usualPeriod)
	default:
		p.shortest[0] = min(p.shortest[0], trip)
	}
	p.jitter += (min(trip-p.RoundTrip(), maxJitter) - p.jitter) / 8
}

// Closed notes that a connection to the peer was closed or refused.
func (p *Peer) Closed() { p.downAt = p.table.local.Now }

// RoundTrip returns the link's usual round trip.
func (p *Peer) RoundTrip() time.Duration { return min(p.shortest[0], p.shortest[1]) }

// Allowance returns how long an answer may take on a healthy link.
func (p *Peer) Allowance() time.Duration { return p.RoundTrip() + 4*p.jitter }

// Queueing returns how much longer than usual the last answer took, or the next is taking.
func (p *Peer) Queueing() time.Duration {
	trip := p.lastTrip
	if p.waitingSince != 0 {
		trip = max(trip, p.table.local.Now.Sub(p.waitingSince))
	}
	return trip - p.RoundTrip()
}

// Sluggish reports that answers keep coming, and have all been very late since a time.
// Such a peer is never Lost. What waited out a stall comes at once, and does not count.
func (p *Peer) Sluggish(since shard.Instant) bool {
	return p.overdueSince != 0 && p.answeredAt.Sub(max(p.overdueSince, since)) > sluggishAfter
}

// Prompt reports that the last answer was not that late.
func (p *Peer) Prompt() bool { return p.overdueSince == 0 && p.RoundTrip() < sluggishBy }

// Down reports that a connection closed, and that nothing was answered since.
func (p *Peer) Down() bool { return p.downAt != 0 && !p.excused() }

// Lost reports that a watched peer is down, or that a ping has waited for longer
// than patience, the link's allowance and the slack.
func (p *Peer) Lost(patience time.Duration) bool {
	return (p.silent(patience) || p.downAt != 0) && p.watched() && !p.excused()
}

// watched reports that the peer was pinged lately, so that its failures are still news.
func (p *Peer) watched() bool { return p.table.local.Awake().Sub(p.watchedAt) <= forgetAfter }

// Leaving reports that the peer is shutting down. One that has long been quiet may have started again.
func (p *Peer) Leaving() bool { return p.leaving && p.table.local.Now.Sub(p.HeardAt) <= forgetAfter }

func (p *Peer) silent(patience time.Duration) bool {
	return p.waitingSince != 0 && p.overdue(p.waitingSince, patience)
}

// Behind reports that some ping is overdue, even if older ones have been answered meanwhile.
func (p *Peer) Behind(patience time.Duration) bool {
	return len(p.unanswered) > 0 && p.overdue(p.unanswered[0], patience)
}

// overdue reports that the peer has owed something for longer than patience, the link's allowance and the slack.
func (p *Peer) overdue(owed shard.Instant, patience time.Duration) bool {
	local := p.table.local
	return local.Now.Sub(max(owed, local.AwokeAt)) > patience+p.allowanceWith(p.Slack())
}

// allowanceWith adds the time that load has earned to the link's allowance. The delays that earn it
// show as jitter too, so that counts only until the two reach maxSlack.
func (p *Peer) allowanceWith(earned time.Duration) time.Duration {
	return min(p.Allowance()+earned, p.RoundTrip()+max(earned, maxSlack))
}

// Healing reports that pings have just come back after an outage. The other lanes are
// other connections, and may not have yet. A link that keeps failing gets slack instead.
func (p *Peer) Healing() bool {
	return p.resumedAt != 0 && p.table.local.Now.Sub(p.resumedAt) < HealWait
}

func (p *Peer) excused() bool {
	return p.answeredAt == 0 && p.table.local.Now.Sub(p.table.startedAt) < startGrace
}

// Answers reports that the peer's current boot answered within this time, and
// means to stay.
func (p *Peer) Answers(within time.Duration) bool {
	return p.answeredAt != 0 && p.table.local.Now.Sub(p.answeredAt) <= within &&
		p.answeredBoot == p.Boot && p.downAt == 0 && !p.leaving
}

// Lively reports that the peer answers the pings of one who watches it closely, as soon as the load on both allows.
func (p *Peer) Lively() bool { return p.Answers(AnswerLife + p.Slack()) }

// Replaced reports that boot, which existed by since, has ended: another one
// answered a ping sent after that.
func (p *Peer) Replaced(boot shard.BootID, since shard.Instant) bool {
	return p.answeredPing >= since && p.answeredBoot != boot
}
