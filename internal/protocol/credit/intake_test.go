package credit

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	allFollowers = 60
	usualLoad    = 4000
	// The model's followers report every reportGap, and a report takes reportDelay to the primary.
	reportGap   = 200 * ms
	reportDelay = 300 * ms
)

// modelFollowers are a model's Intake, and those of its followers that apply writes more slowly than the rest.
type modelFollowers struct {
	slow       uint32
	perSecond  float64       // What they can apply.
	extraLag   time.Duration // Whatever the load.
	unreported bool

	intake        Intake
	schedule      Schedule
	backlog       float64
	lag, worstLag time.Duration
	reports       map[shard.Instant]wire.LateFollowers
	heard         wire.LateFollowers
}

// newFollowedModel returns a primary that takes 20,000 writes a second, and has had its usual load for a minute.
func newFollowedModel(slow uint32, perSecond float64) *model {
	m := newModel(6)
	m.perStep, m.perWrite = 2*ms, 45*time.Microsecond
	m.followers = &modelFollowers{slow: slow, perSecond: perSecond, reports: map[shard.Instant]wire.LateFollowers{}}
	m.run(usualLoad, 60)
	return m
}

// admit returns how many of the writes that wait may have a step.
func (f *modelFollowers) admit(writes int, now shard.Instant) int {
	limit := f.intake.Limit()
	if f.schedule.Wait(limit, now) > 0 {
		return 0
	}
	f.schedule.Book(writes, limit, now)
	f.intake.Took(writes)
	f.backlog += float64(writes)
	return writes
}

// follow is one millisecond of the followers.
func (m *model) follow() {
	f := m.followers
	if f == nil {
		return
	}
	f.backlog = max(f.backlog-f.perSecond/1000, 0)
	if time.Duration(m.now)%reportGap == 0 {
		lag := f.extraLag + time.Duration(f.backlog/f.perSecond*float64(time.Second))
		var report wire.LateFollowers
		if lag > 250*ms && !f.unreported {
			report.Late = f.slow
		}
		if lag > f.lag-reportGap/10 {
			report.Losing = report.Late
		}
		f.lag, f.worstLag = lag, max(f.worstLag, lag)
		f.reports[m.now.Add(reportDelay)] = report
	}
	if report, due := f.reports[m.now]; due {
		f.heard = report
	}
	f.intake.Review(Followers{Count: allFollowers, LateFollowers: f.heard}, m.now)
	m.issuer.Limit = f.intake.Limit()
}

func TestAFloodIsHeldToWhatOneRegionsFollowersCanApply(t *testing.T) {
	const seconds, bearable = 60, 9000
	for _, load := range []int{12_000, 30_000, 100_000} {
		m := newFollowedModel(allFollowers/6, bearable)
		from, to := m.run(load, seconds)
		calm, end := m.run(usualLoad, 10)
		got, after := m.sum(from, to), m.sum(calm+3, end-2)
		t.Logf("at %d: %+v, with a lag of up to %v", load, got, m.followers.worstLag)
		if m.followers.worstLag > 2*time.Second {
			t.Errorf("at %d, the followers fell %v behind", load, m.followers.worstLag)
		}
		if got.inTime < got.confirmed*9/10 || got.inTime < seconds*bearable*3/4 || got.refusedLate+got.timedOut > got.offered/100 {
			t.Errorf("at %d: %+v", load, got)
		}
		if after.inTime != after.offered || m.followers.intake.Limit() != 0 {
			t.Errorf("after %d: %+v, with a limit of %.0f", load, after, m.followers.intake.Limit())
		}
	}
}

// This shows that the test above can fail.
func TestTheModelsFollowersCollapseWithoutTheirReports(t *testing.T) {
	m := newFollowedModel(allFollowers/6, 9000)
	m.followers.unreported = true
	if m.run(30_000, 20); m.followers.worstLag < 10*time.Second {
		t.Errorf("they fell only %v behind", m.followers.worstLag)
	}
}

func TestAFewSickFollowersSlowNobody(t *testing.T) {
	m := newFollowedModel(3, 5000)
	from, to := m.run(15_000, 20)
	m.run(0, 2)
	if got := m.sum(from, to); got.inTime != got.offered {
		t.Errorf("got %+v", got)
	}
}

func TestLateFollowersNeverCostTheUsualLoadAWrite(t *testing.T) {
	m := newFollowedModel(allFollowers/3, 9000)
	m.followers.perSecond = usualLoad / 2
	from, to := m.run(usualLoad, 60)
	m.run(0, 2)
	if got := m.sum(from, to); got.inTime != got.offered {
		t.Errorf("got %+v", got)
	}
}

func TestFollowersThatWereLateBeforeALoadDoNotLimitIt(t *testing.T) {
	m := newFollowedModel(allFollowers/6, 100_000)
	m.followers.extraLag = time.Second
	m.run(usualLoad/4, 10)
	from, to := m.run(15_000, 20)
	m.run(0, 2)
	if got := m.sum(from, to); got.inTime != got.offered {
		t.Errorf("got %+v", got)
	}
}

func TestCallersThatWaitForTheirAnswersAreSlowedAndNotRefused(t *testing.T) {
	m := newFollowedModel(allFollowers/6, 9000)
	m.run(0, 1)
	m.ended = func(w *modelWrite, _ bool) { m.offer(w.link, 0) }
	for i := range 6000 {
		m.offer(m.links[i%len(m.links)], 0)
	}
	from, to := m.run(0, 60)
	if got := m.sum(from, to); got.refused+got.timedOut > 0 || m.followers.worstLag > 2*time.Second {
		t.Errorf("got %+v, with a lag of up to %v", got, m.followers.worstLag)
	}
}

// The followers are late during the outage, and then for as long as they apply its backlog.
func TestAnOutagesBacklogMeetsNoLimit(t *testing.T) {
	const outage = 5
	for name, newPrimary := range map[string]bool{"a stall": false, "a takeover": true} {
		m := newFollowedModel(allFollowers, 9000)
		f, from := m.followers, m.now
		for ; m.now < from.Add(outage*time.Second); m.now = m.now.Add(ms) {
			f.extraLag = m.now.Sub(from)
			if m.follow(); f.extraLag > 700*ms && !newPrimary {
				f.intake.Stalled(m.now)
			}
		}
		if f.extraLag = 0; newPrimary {
			f.intake = Intake{}
		}
		m.changedAt = m.now
		for i := range usualLoad * outage {
			m.offer(m.linkOf(), time.Duration(i)*time.Second/usualLoad)
		}
		for second := range 10 {
			if m.run(usualLoad, 1); f.intake.Limit() != 0 {
				t.Errorf("%d s after %s there is a limit", second+1, name)
			}
		}
	}
}

func TestALimitEndsAfterAHiccupAtTheUsualLoad(t *testing.T) {
	m := newFollowedModel(allFollowers/6, 100_000)
	m.followers.extraLag = 400 * ms
	if m.run(usualLoad, 1); m.followers.intake.Limit() == 0 {
		t.Fatal("no limit has begun")
	}
	m.followers.extraLag = 0
	if m.run(usualLoad, 5); m.followers.intake.Limit() != 0 {
		t.Errorf("the limit is still %.0f", m.followers.intake.Limit())
	}
}

func TestALoadIsUsualAMinuteAfterItBeganOnAnIdlePrimary(t *testing.T) {
	m := newFollowedModel(allFollowers/3, 9000)
	m.run(0, 120)
	m.run(usualLoad, 70)
	m.followers.perSecond = usualLoad / 2
	from, to := m.run(usualLoad, 20)
	m.run(0, 2)
	if got := m.sum(from, to); got.inTime != got.offered {
		t.Errorf("got %+v", got)
	}
}

func TestALinkThatHasFallenBehindGetsMoreOfALimitThanItUses(t *testing.T) {
	const limit, busyWrites = 5000, 100
	issuer, now := Issuer{Limit: limit}, shard.Instant(time.Hour)
	var busy, starved Account
	for range busyWrites {
		issuer.Grant(&busy, false, 0, now)
	}
	if credits, _ := issuer.Grant(&starved, false, 0, now); credits.Rate < 5*limit/busyWrites {
		t.Errorf("it gets %d of %d", credits.Rate, limit)
	}
}

// Every follower is late while a member stops, and a follower that has stopped is late for one report.
func TestShortStopsBeginNoLimit(t *testing.T) {
	for name, stop := range map[string]struct {
		late     time.Duration
		ofMember bool
	}{"of a member": {600 * ms, true}, "of the followers": {reportGap, false}} {
		m := newFollowedModel(allFollowers, 100_000)
		f := m.followers
		for range 3 {
			f.extraLag = 400 * ms
			for end := m.now.Add(stop.late); m.now < end; m.tick(3 * usualLoad) {
				if stop.ofMember {
					f.intake.Proved(500*ms, m.now)
				}
			}
			f.extraLag = 0
			if m.run(3*usualLoad, 3); f.intake.Limit() != 0 {
				t.Errorf("a stop %s has left a limit of %.0f", name, f.intake.Limit())
			}
		}
	}
}

// The same load comes in one period of eight, before, during and after the followers' trouble.
func TestALoadThatComesInBurstsIsUsualToo(t *testing.T) {
	const burst, gap = 12_000, 2 * time.Second
	var intake Intake
	now := shard.Instant(time.Hour)
	run := func(lasts time.Duration, late uint32) (least Rate) {
		for end := now.Add(lasts); now < end; now = now.Add(50 * ms) {
			if time.Duration(now)%gap == 0 {
				intake.Took(burst)
			}
			intake.Review(Followers{allFollowers, wire.LateFollowers{Late: late, Losing: late}}, now)
			if limit := intake.Limit(); limit > 0 && (least == 0 || limit < least) {
				least = limit
			}
		}
		return least
	}
	run(2*time.Minute, 0)
	if least := run(6*time.Second, allFollowers/3); least < Rate(burst/gap.Seconds()) {
		t.Errorf("the limit fell to %.0f", least)
	}
	if run(3*unusedLimit, 0); intake.Limit() != 0 {
		t.Errorf("the limit is still %.0f", intake.Limit())
	}
}
