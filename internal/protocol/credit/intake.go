package credit

import (
	"cmp"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Rate is in operations a second. As a limit, zero means none.
type Rate float64

const (
	// A limit is never under leastRate, nor under usualRoom times the usual load.
	leastRate = 1000
	usualRoom = 1.25
	// A load counts toward the usual one as no more than mostUsualStep times that, so a flood's first seconds add little.
	mostUsualStep = 2

	// A cut keeps the share keptByCut of what was taken. The first keeps less, since a flood may begin at any height.
	keptByCut, keptByFirstCut = 0.75, 0.6
	// In its nth period after that, the limit rises by the share n times firstRise, so it soon ends if the followers' trouble had another cause.
	// It rises more slowly each time that it has risen too far, down to leastRise, and so stays near their capacity.
	firstRise, leastRise = 0.002, 0.001
	// Further cuts only let the followers catch up, so the limit then rises by quickRise until it has undone them.
	quickRise = 0.05
	// A limit is needed, and may rise, while the share filledShare of it is taken. The usual load alone must not do that.
	// For late followers usedShare keeps it, since senders back off after a cut.
	filledShare, usedShare = 0.9, 0.7

	// The usual age of a primary's own proofs is an average over about proofAgePeriods.
	proofAgePeriods = 16

	// A primary slows down for one follower in lateOneOf, and for leastLate or most of them, whichever is fewer.
	lateOneOf = 8
	leastLate = 3
)

// Followers is what a primary hears of those that advance.
type Followers struct {
	Count uint32
	wire.LateFollowers
}

// many reports that so many of the followers are more than a few sick ones.
func (f Followers) many(some uint32) bool {
	return some >= max(min(leastLate, f.Count/2+1), f.Count/lateOneOf)
}

// Intake finds the rate of writes that a primary's followers can apply. It never limits the usual load.
type Intake struct {
	limit Rate
	borne Rate // What a cut has left of the last limit under which the followers kept up, or zero.
	rise  Rate
	rises int // Since the last cut.

	taken  int  // Operations in this period.
	recent Rate // Over about two periods.
	usual  Rate
	// unlearned is what earlier periods had beyond mostUsualStep. It counts in later ones, so a load that comes in bursts is learned whole.
	unlearned Rate
	// usedSince is the operations since usedAt, and limitThen the limit at that time or at a later cut.
	usedSince int
	limitThen Rate
	learned   time.Duration // For how long the followers have kept up with no limit.

	proofAge      time.Duration // The primary's own, at worst in this period.
	usualProofAge time.Duration

	periodFrom   shard.Instant
	lateSince    shard.Instant // Of the followers, or zero.
	hiccupAt     shard.Instant // When the primary's own proof last was much older than usual.
	freshAt      shard.Instant // When the followers last kept up.
	limitedFrom  shard.Instant
	usedAt       shard.Instant
	cutAt        shard.Instant
	stalledFrom  shard.Instant
	excusedUntil shard.Instant
}

// Limit returns how many operations the primary may take.
func (i *Intake) Limit() Rate { return i.limit }

// Took counts the operations of a write.
func (i *Intake) Took(ops int) { i.taken, i.usedSince = i.taken+ops, i.usedSince+ops }

// TookOver notes that the node leads another shard, so its usual load is no longer known.
func (i *Intake) TookOver() {
	if i.limit == 0 {
		*i = Intake{}
	}
}

// Stalled notes that the primary's own proofs are late, which makes every follower look so. A limit that has only
// just begun may have had no other cause. After a long stall, none begins until the followers have worked off its backlog.
func (i *Intake) Stalled(now shard.Instant) {
	if now.Sub(i.limitedFrom) < youngLimit {
		i.limit = 0
	}
	if now >= i.excusedUntil {
		i.stalledFrom = now
	}
	if i.limit == 0 && now.Sub(i.stalledFrom) > longStall {
		i.learned = 0
	}
	i.excusedUntil = now.Add(stallExcuse)
}

// Proved notes how old one of the primary's own newest proofs is. It is called for each shard in each tick.
func (i *Intake) Proved(age time.Duration, now shard.Instant) {
	i.proofAge = max(i.proofAge, age)
	if age > i.usualProofAge+hiccup {
		i.hiccupAt = now
	}
}

// Review must be called several times in each intakePeriod, while the node is a primary.
func (i *Intake) Review(followers Followers, now shard.Instant) {
	excused := now < i.excusedUntil
	if lasted := now.Sub(i.periodFrom); lasted >= intakePeriod {
		rate := Rate(float64(i.taken) / lasted.Seconds())
		i.recent = (i.recent + rate) / 2
		i.usualProofAge += (min(i.proofAge, i.usualProofAge+hiccup) - i.usualProofAge) / proofAgePeriods
		i.taken, i.proofAge, i.periodFrom = 0, 0, now
		if !excused && !followers.many(followers.Late) {
			i.keptUp(rate, now)
		} else if i.recent >= i.limit*usedShare {
			i.noteUse(now)
		}
	}
	i.endIfUnused(now)
	if excused || !followers.many(followers.Late) {
		i.lateSince = 0
		return
	}
	i.lateSince = cmp.Or(i.lateSince, now)
	if followers.many(followers.Losing) && i.latenessLasts(now) && i.mayCut(now) {
		i.cut(now)
	}
}

func (i *Intake) noteUse(now shard.Instant) { i.usedAt, i.usedSince, i.limitThen = now, 0, i.limit }

// endIfUnused ends a limit that the load has not filled for unusedLimit. A burst fills any limit for a moment, so only the sum counts.
func (i *Intake) endIfUnused(now shard.Instant) {
	lasted := now.Sub(i.usedAt)
	if lasted <= unusedLimit {
		return
	}
	if Rate(float64(i.usedSince)/lasted.Seconds()) < i.limitThen*filledShare {
		i.limit = 0
	}
	i.noteUse(now)
}

// latenessLasts reports that no short stop explains the followers' lag, be it their own or a member's.
func (i *Intake) latenessLasts(now shard.Instant) bool {
	if now.Sub(i.hiccupAt) < hiccupShowsFor {
		return now.Sub(i.lateSince) > hiccupShowsFor
	}
	return now.Sub(i.lateSince) > oneReport
}

// keptUp ends a period in which the followers were fresh.
func (i *Intake) keptUp(rate Rate, now shard.Instant) {
	i.freshAt = now
	if i.limit == 0 {
		i.learn(rate)
		return
	}
	if i.recent < i.limit*filledShare {
		return
	}
	if i.limit < i.borne {
		i.limit *= 1 + quickRise
	} else {
		i.rises++
		i.limit *= 1 + i.rise*Rate(i.rises)
	}
}

// learn averages the usual load.
func (i *Intake) learn(rate Rate) {
	if i.learned >= leastLearned {
		most, all := mostUsualStep*i.usual+leastRate, rate+i.unlearned
		rate = min(all, most)
		i.unlearned = min(all-rate, most*Rate(usualOver/intakePeriod))
	}
	i.learned += intakePeriod
	i.usual += (rate - i.usual) * Rate(intakePeriod) / Rate(min(i.learned, usualOver))
}

// mayCut reports that the last cut has had time to show. A first one needs followers that kept up until lately.
// Others are still recovering from an outage, or are late whatever the load.
func (i *Intake) mayCut(now shard.Instant) bool {
	if i.limit > 0 {
		return now.Sub(i.cutAt) >= cutGap
	}
	return i.learned >= leastLearned && now.Sub(i.freshAt) < lateFor
}

func (i *Intake) cut(now shard.Instant) {
	kept := min(i.recent, i.limit) * keptByCut
	if i.limit == 0 {
		kept = i.recent * keptByFirstCut
		i.borne, i.rise, i.limitedFrom, i.unlearned = 0, firstRise, now, 0
		i.noteUse(now)
	} else if i.freshAt > i.cutAt {
		i.borne, i.rise = kept, max(i.rise/2, leastRise)
	}
	i.limit = max(kept, i.usual*usualRoom, leastRate)
	i.cutAt, i.rises, i.limitThen = now, 0, i.limit
}
