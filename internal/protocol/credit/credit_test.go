package credit

import (
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// capacity is the most that newModel's primary takes, in full steps and with no frames.
const capacity = int(stepWrites * time.Second / (10*ms + stepWrites*220*time.Microsecond))

// percentKept is what each number of links must keep of the writes that could be in time. Each of a thousand has
// about two credits, so that some writes wait for one while the primary has room.
var percentKept = map[int]int{1: 95, 6: 95, 60: 95, 1000: 80}

func TestUsefulWorkNeverFallsAsTheLoadRises(t *testing.T) {
	const seconds = 60
	for links, kept := range percentKept {
		t.Run(fmt.Sprint(links, " links"), func(t *testing.T) {
			t.Parallel()
			best := 0
			for _, tenths := range []int{5, 8, 10, 11, 20, 100} {
				m := newModel(links)
				m.run(capacity/3, 5)
				from, to := m.run(capacity*tenths/10, seconds)
				calm, end := m.run(capacity/3, 15)
				got, after := m.sum(from, to), m.sum(calm+3, end-2)
				t.Logf("%d links, %d tenths: %d a second in time, %d confirmed", links, tenths, got.inTime/seconds, got.confirmed/seconds)
				if best = max(best, got.inTime); got.inTime < best*kept/100 {
					t.Errorf("at %d tenths of the capacity, %d writes were in time, and %d at less", tenths, got.inTime, best)
				}
				if late := got.offered - got.inTime - got.refused + got.refusedLate; late > got.offered*(100-kept)/100 {
					t.Errorf("at %d tenths, %d writes were neither confirmed nor refused within a second: %+v", tenths, late, got)
				}
				if after.inTime != after.offered {
					t.Errorf("three seconds after %d tenths: %+v", tenths, after)
				}
			}
			if best/seconds < capacity*3/4 {
				t.Errorf("at best %d writes a second were in time, of %d", best/seconds, capacity)
			}
		})
	}
}

// This shows that the test above can fail.
func TestTheModelCollapsesWithoutCredits(t *testing.T) {
	m := newModel(6)
	m.unbounded = true
	from, to := m.run(2*capacity, 30)
	m.run(0, 40)
	if got := m.sum(from+15, to); got.confirmed > 0 {
		t.Errorf("got %+v", got)
	}
}

func TestNewWritesPassThoseThatAnOutageLeft(t *testing.T) {
	const load, outage = capacity / 2, 6
	for links, kept := range map[int]int{6: 99, 60: 99, 1000: 85} {
		m := newModel(links)
		m.now = m.now.Add(outage * time.Second)
		for i := range load * outage {
			m.offer(m.links[i%links], time.Duration(i)*time.Second/time.Duration(load))
		}
		from, to := m.run(load, 20)
		m.run(0, 2)
		old, fresh := m.sum(0, from), m.sum(from+2, to)
		t.Logf("%d links: %+v, then %+v", links, old, fresh)
		if old.confirmed < old.offered*9/10 || old.confirmed+old.refused != old.offered {
			t.Errorf("%d links left the backlog at %+v", links, old)
		}
		if fresh.inTime < fresh.offered*kept/100 {
			t.Errorf("%d links served the new writes at %+v", links, fresh)
		}
	}
}

// A restarted primary is slow for some seconds, while its machine takes its clients back.
func TestNewWritesWaitForAPrimaryThatIsSlowAfterAnOutage(t *testing.T) {
	const load, outage, links = capacity / 3, 4, 6
	m := newModel(links)
	m.now = m.now.Add(outage * time.Second)
	m.changedAt = m.now
	for i := range load * outage {
		m.offer(m.links[i%links], time.Duration(i)*time.Second/time.Duration(load))
	}
	m.perWrite *= 6
	from, _ := m.run(load, 5)
	m.perWrite /= 6
	_, to := m.run(load, 15)
	m.run(0, 2)
	if fresh := m.sum(from, to); fresh.confirmed != fresh.offered {
		t.Errorf("got %+v", fresh)
	}
}

func TestLateWritesDoNotMakeAFloodPassForAnOutage(t *testing.T) {
	const repeats, seconds = 100, 20
	m := newModel(1)
	m.run(capacity/3, 5)
	from := m.second()
	for range seconds {
		m.run(5*capacity, 1)
		for range repeats {
			m.offer(m.links[0], 2*time.Second)
		}
	}
	to, _ := m.run(0, 15)
	if got := m.sum(from+2, to); got.refusedLate+got.timedOut > repeats*seconds {
		t.Errorf("got %+v", got)
	}
}

func TestALoadThatThePrimaryCanTakeIsNeverRefused(t *testing.T) {
	const usual = capacity * 2 / 3
	stopFor := func(d time.Duration) func(*model) {
		return func(m *model) { m.busyUntil = m.now.Add(d) }
	}
	for name, fault := range map[string]func(*model){
		"a stop of 0.7 s": stopFor(700 * ms),
		"a stop of 1 s":   stopFor(time.Second),
		"a stop of 4 s":   stopFor(4 * time.Second),
		"a slow disk": func(m *model) {
			m.sync = 900 * ms
			m.run(usual, 7)
			m.sync = 70 * ms
		},
		"a single burst": func(m *model) {
			for range 2 * capacity {
				m.offer(m.links[0], 0)
			}
			m.run(0, 3)
		},
	} {
		m := newModel(6)
		m.run(usual, 10)
		fault(m)
		m.run(usual, 30)
		m.run(0, 2)
		if got := m.sum(0, m.second()); got.confirmed != got.offered {
			t.Errorf("after %s: %+v", name, got)
		}
	}
}

// A forwarder gets its whole load at once if it takes another's place, or when an import begins.
func TestALoadIsNoFloodWhileItsLinkEarnsCredits(t *testing.T) {
	for name, test := range map[string]struct {
		trip, sync time.Duration
		load       int
	}{
		"a long link":             {450 * ms, 70 * ms, 20_000},
		"a slow disk":             {2 * ms, 400 * ms, 5_000},
		"far and busy processors": {300 * ms, 270 * ms, 10_000},
	} {
		m := newModel(1)
		m.perStep, m.perWrite, m.sync, m.links[0].trip = ms, 10*time.Microsecond, test.sync, test.trip
		m.run(test.load, 20)
		m.run(0, 2)
		if got := m.sum(0, m.second()); got.confirmed != got.offered {
			t.Errorf("with %s: %+v", name, got)
		}
	}
}

func TestCallersThatEachWaitForAnAnswerAreNoFlood(t *testing.T) {
	m := newModel(6)
	m.run(100, 3)
	m.run(0, 1)
	m.ended = func(w *modelWrite, _ bool) { m.offer(w.link, 0) }
	for i := range 3 * capacity {
		m.offer(m.links[i%len(m.links)], 0)
	}
	from, to := m.run(0, 60)
	if got := m.sum(from, to); got.refused+got.timedOut > 0 || got.confirmed < 55*capacity*9/10 {
		t.Errorf("got %+v", got)
	}
}

func TestAFloodedOrHangingShardSparesItsNeighbours(t *testing.T) {
	const hot, others = 0, 500
	for name, hotLoad := range map[string]int{"flooded": 5 * capacity, "hanging": 2000} {
		m := newModel(6)
		m.shardOf = func() int {
			if m.random.IntN(hotLoad+others) < hotLoad {
				return hot
			}
			return 1 + m.random.IntN(85)
		}
		m.hangs = func(id int) bool { return name == "hanging" && id == hot }
		prompt := 0
		m.ended = func(w *modelWrite, inTime bool) {
			if inTime && w.shard != hot && w.came >= shard.Instant(6*time.Second) {
				prompt++
			}
		}
		m.run(hotLoad+others, 25)
		m.run(0, 2)
		if prompt < 20*others*95/100 {
			t.Errorf("beside a %s shard, %d of about %d writes were in time", name, prompt, 20*others)
		}
	}
}

func TestAForwarderKeepsItsLoadBesideACrowdThatFloodsDirectly(t *testing.T) {
	const seconds, forwarded = 20, 500
	m := newModel(1001)
	forwarder := m.links[0]
	forwarder.account.OfServer, forwarder.Window = true, NewWindow(forwarder.trip, true)
	m.linkOf = func() *modelLink {
		if m.random.IntN(3*capacity) < forwarded {
			return forwarder
		}
		return m.links[1+m.random.IntN(1000)]
	}
	prompt := 0
	m.ended = func(w *modelWrite, inTime bool) {
		if inTime && w.link == forwarder {
			prompt++
		}
	}
	m.run(3*capacity, seconds)
	if prompt < seconds*forwarded*3/4 {
		t.Errorf("%d of about %d forwarded writes were in time", prompt, seconds*forwarded)
	}
}

func TestABacklogThatComesInSlowlyIsNoFlood(t *testing.T) {
	m := newModel(6)
	m.run(capacity/2, 5)
	from := m.second()
	for range 4 {
		for i := range capacity {
			m.offer(m.links[i%len(m.links)], 2*time.Second)
		}
		m.run(capacity*9/10, 1)
	}
	m.run(0, 10)
	if got := m.sum(from-2, m.second()); got.confirmed != got.offered {
		t.Errorf("got %+v", got)
	}
}

// After a power loss a crowd leaves its backlog with every follower, and then goes back to the usual forwarders. The
// primary is still slow for other reasons, so that each write waits for about 400 ms however few there are.
func TestNewWritesOnAFewLinksGoBeforeABacklogOnManyAtASlowPrimary(t *testing.T) {
	const load, outage = 2500, 6
	m := newModel(60)
	m.perStep, m.perWrite, m.hidden = 40*ms, 120*time.Microsecond, 400*ms
	m.linkOf = func() *modelLink { return m.links[m.random.IntN(6)] }
	m.now = m.now.Add(outage * time.Second)
	for i := range 2 * load * outage {
		m.offer(m.links[i%len(m.links)], time.Second+time.Duration(i)*time.Second/(2*load))
	}
	from, to := m.run(load, 10)
	m.run(0, 3)
	if got := m.sum(from+3, to); got.confirmed < got.offered*95/100 {
		t.Errorf("got %+v", got)
	}
}

// Much of a crowd stays with other followers for a while. Those links have credits to spare for their backlogs, while the
// usual forwarders have too few for their new writes. The primary takes less than the load for 3 s, and then twice as much.
func TestNewWritesGoBeforeTheBacklogsOfOtherLinks(t *testing.T) {
	const load, outage, usualLinks = 4200, 11, 6
	for _, hidden := range []time.Duration{0, 150 * ms} {
		for _, usualShare := range []float64{1, 0.6, 0.3} {
			m := newModel(60)
			m.perStep, m.perWrite, m.hidden = 20*ms, 230*time.Microsecond, hidden
			m.linkOf = func() *modelLink {
				if m.random.Float64() < usualShare {
					return m.links[m.random.IntN(usualLinks)]
				}
				return m.links[m.random.IntN(len(m.links))]
			}
			m.now = m.now.Add(outage * time.Second)
			m.changedAt = m.now
			for i := range load * outage {
				m.offer(m.linkOf(), time.Duration(i)*time.Second/load)
			}
			_, from := m.run(load, 3)
			m.perWrite = 90 * time.Microsecond
			_, to := m.run(load, 10)
			m.run(0, 2)
			if got := m.sum(from+3, to); got.inTime < got.offered*99/100 {
				t.Errorf("with %v of the writes on the usual links, and %v of delay: %+v", usualShare, hidden, got)
			}
		}
	}
}

// Members that were only stopped go on with the same sync set.
func TestNewWritesWaitForAPrimaryThatIsSlowAfterAStop(t *testing.T) {
	const load, stop = capacity / 3, 4
	m := newModel(6)
	m.run(load, 5)
	m.busyUntil = m.now.Add(stop * time.Second)
	m.run(load, stop)
	m.perWrite *= 6
	from, _ := m.run(load, 5)
	m.perWrite /= 6
	_, to := m.run(load, 15)
	m.run(0, 2)
	if fresh := m.sum(from, to); fresh.confirmed != fresh.offered {
		t.Errorf("got %+v", fresh)
	}
}

// Clients whose forwarder is slow take their late writes, and their share of the flood, to another.
func TestALinkThatJoinsAFloodWithLateWritesRefusesInTime(t *testing.T) {
	m := newModel(12)
	usual := 6
	m.linkOf = func() *modelLink { return m.links[m.random.IntN(usual)] }
	m.run(capacity/3, 5)
	m.run(5*capacity, 3)
	for i := range 600 {
		m.offer(m.links[usual+i%usual], 1200*ms)
	}
	usual = len(m.links)
	from, to := m.run(5*capacity, 12)
	m.run(0, 13)
	if got := m.sum(from+3, to); got.inTime < got.confirmed*9/10 || got.refusedLate+got.timedOut > got.offered/100 {
		t.Errorf("got %+v", got)
	}
}

// A forwarder that has stalled finds late writes, and no recent confirmation.
func TestALinkThatTakesAFloodForAnOutageGetsNoMoreThanItsShare(t *testing.T) {
	const links = 6
	m := newModel(links)
	m.run(capacity/3, 5)
	m.run(5*capacity, 3)
	mistaken := m.links[0]
	mistaken.backlogUntil = m.now.Add(longestBacklog)
	var own, all int
	m.ended = func(w *modelWrite, _ bool) {
		if w.ticket.Issued() {
			all++
		}
		if w.ticket.Issued() && w.link == mistaken {
			own++
		}
	}
	if m.run(5*capacity, 10); own > all/links*3/2 {
		t.Errorf("it sent %d of the %d writes", own, all)
	}
}

// A collection of garbage stops a starved primary for about a second.
func TestAStopInAFloodLeavesNoBacklog(t *testing.T) {
	m := newModel(6)
	m.run(capacity/3, 5)
	from, _ := m.run(5*capacity, 5)
	m.busyUntil = m.now.Add(1500 * ms)
	_, to := m.run(5*capacity, 10)
	m.run(0, 13)
	if got := m.sum(from, to); got.inTime < got.confirmed*9/10 || got.refusedLate+got.timedOut > 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAFloodTakesOnlyTheLateWritesThatAreRepeats(t *testing.T) {
	for _, repeats := range []bool{false, true} {
		m := newModel(1)
		m.run(3*capacity, 3)
		m.repeats = repeats
		for range 100 {
			m.offer(m.links[0], 1200*ms)
		}
		m.repeats = false
		before, second := m.sum(m.second()-2, m.second()-1), m.second()
		m.run(3*capacity, 3)
		if served := m.sum(second-2, second-1).confirmed - before.confirmed; (served == 100) != repeats || (served == 0) == repeats {
			t.Errorf("%d of 100 late writes were confirmed, and they were repeats: %v", served, repeats)
		}
	}
}

// A restarted primary's machine is full, so each write waits for about 400 ms however few there are.
func TestABacklogUsesTheRoomThatASlowPrimaryHas(t *testing.T) {
	const load, outage = 1500, 8
	for _, links := range []int{6, 60} {
		m := newModel(60)
		m.perStep, m.perWrite, m.hidden = 40*ms, 120*time.Microsecond, 400*ms
		m.linkOf = func() *modelLink { return m.links[m.random.IntN(6)] }
		m.now = m.now.Add(outage * time.Second)
		m.changedAt = m.now
		for i := range load * outage {
			m.offer(m.links[i%links], time.Duration(i)*time.Second/load)
		}
		_, to := m.run(load, 13)
		m.run(0, 2)
		if got := m.sum(0, to); got.confirmed < got.offered*95/100 {
			t.Errorf("with the backlog on %d links: %+v", links, got)
		}
	}
}

// liveOnes is a Sender whose writes with odd ids have ended.
type liveOnes struct{ late int }

func (*liveOnes) Waits(id wire.CallID) bool  { return id%2 == 0 }
func (*liveOnes) Refuse(wire.CallID, Reason) {}

func (s *liveOnes) Send(_ wire.CallID, t Ticket) {
	if t.Late() {
		s.late++
	}
}

func TestALateWriteThatHasEndedTakesNoTurn(t *testing.T) {
	now := shard.Instant(time.Hour)
	q := Queue{Window: NewWindow(ms, true)}
	for q.Len() == 0 {
		q.Add(Write{Deadline: now.Add(timeout)}, now)
	}
	for i := range 1000 {
		q.Add(Write{Deadline: now.Add(timeout)}, now)
		q.Add(Write{ID: wire.CallID(i), Deadline: now.Add(timeout + time.Duration(i)), Late: true}, now)
	}
	q.Returned(Ticket{number: 10 * lateOneIn, leftAt: now})
	var sender liveOnes
	if q.Serve(&sender, now); sender.late != 10 {
		t.Errorf("%d of %d writes were late ones", sender.late, 10*lateOneIn)
	}
}

func TestOnlyAShortBacklogLeavesWithALinksFirstNewWrites(t *testing.T) {
	const prompt = 200
	for backlog, allLeave := range map[int]bool{prompt: true, prompt + 1: false} {
		q, sender, now := Queue{Window: NewWindow(200*ms, true)}, new(liveOnes), shard.Instant(time.Second)
		for i := range prompt + backlog {
			q.Add(Write{Deadline: now.Add(10 * time.Second), Late: i >= prompt}, now)
		}
		if q.Serve(sender, now); (sender.late == backlog) != allLeave {
			t.Errorf("%d of %d late writes have left before the first answer", sender.late, backlog)
		}
	}
}

func TestAGreedyCallerIsShedBeforeAModestOne(t *testing.T) {
	const modestLoad, greedyLoad, seconds = capacity / 10, 5 * capacity, 25
	m := newModel(6)
	m.isModest = func() bool { return m.random.IntN(modestLoad+greedyLoad) < modestLoad }
	prompt := 0
	m.ended = func(w *modelWrite, inTime bool) {
		if inTime && w.modest {
			prompt++
		}
	}
	from, to := m.run(modestLoad+greedyLoad, seconds)
	m.run(0, 2)
	all := m.sum(from, to)
	t.Logf("%d of about %d modest writes were in time; all: %+v", prompt, seconds*modestLoad, all)
	if prompt < seconds*modestLoad*95/100 || all.confirmed < seconds*capacity*3/4 {
		t.Error("too few modest writes were in time, or too few others took the rest")
	}
}

// The clients of a dead forwarder come to another one by one, each with the writes of the last second. A full machine delays every write.
func TestClientsThatChangeTheirForwarderAreNoFlood(t *testing.T) {
	const moved, over = 2000, 800
	m := newModel(6)
	m.hidden = 150 * ms
	everyLink := m.linkOf
	m.linkOf = func() *modelLink { return m.links[1+m.random.IntN(5)] }
	m.run(capacity/3, 5)
	m.linkOf = everyLink
	for i := range over {
		for range (i+1)*moved/over - i*moved/over {
			m.offer(m.links[0], 0)
		}
		m.tick(capacity / 3)
	}
	m.run(capacity/3, 10)
	m.run(0, 2)
	if got := m.sum(0, m.second()); got.confirmed != got.offered {
		t.Errorf("got %+v", got)
	}
}

func TestAFloodsFirstWritesAreConfirmedOrRefusedInTime(t *testing.T) {
	bug := knownbug.Always(t, "flood-begins-with-late-answers", "were answered late")
	m := newModel(6)
	m.run(capacity/3, 5)
	from, to := m.run(2*capacity, 10)
	m.run(0, 13)
	late := func(t tally) int { return t.offered - t.inTime - t.refused + t.refusedLate }
	if got := m.sum(from+3, to); late(got) > 0 {
		t.Errorf("after the first three seconds: %+v", got)
	}
	if got := m.sum(from, from+3); late(got) > got.confirmed/10 {
		bug.Errorf("%d writes of the first three seconds were answered late: %+v", late(got), got)
	}
}

// The other shards alone bring more than the primary takes.
func TestAFloodLeavesItsHottestShardSomeWritesOnEveryLink(t *testing.T) {
	const hot, load, seconds = 0, 6 * capacity, 10
	bug := knownbug.Always(t, "flood-starves-its-hot-shard", "had no write of the hot shard confirmed")
	m := newModel(6)
	m.shardOf = func() int {
		if m.random.IntN(3) == 0 {
			return hot
		}
		return 1 + m.random.IntN(85)
	}
	m.run(capacity/3, 5)
	m.run(load, 3)
	var ofOthers, starved int
	for range seconds {
		served := map[*modelLink]bool{}
		m.ended = func(w *modelWrite, inTime bool) {
			if inTime && w.shard == hot {
				served[w.link] = true
			} else if inTime {
				ofOthers++
			}
		}
		m.run(load, 1)
		starved += len(m.links) - len(served)
	}
	if ofOthers < seconds*capacity*9/10 {
		t.Errorf("only %d writes of the other shards were in time", ofOthers)
	}
	if starved > 0 {
		bug.Errorf("%d times, a link had no write of the hot shard confirmed in a second", starved)
	}
}
