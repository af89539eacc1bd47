package route

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// modelPrimary answers a window's writes in order, in simulated time. Its rates are for each millisecond.
type modelPrimary struct {
	window
	client   flood
	capacity int
	sync     time.Duration // No write takes less.
	trip     time.Duration // The part of that which distance explains.
	now      shard.Instant
	waiting  []shard.Instant
	queue    []modelWrite
}

type modelWrite struct{ began, left shard.Instant }

func (m *modelPrimary) run(offered int, d time.Duration) (inTime, late, shed int) {
	refuse := func() { m.client.refused(ErrFlood, m.now); shed++ }
	for range d / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		for range offered {
			switch {
			case m.client.takeShed(m.now):
				shed++
			case m.sheds(len(m.waiting), 0, m.now):
				refuse()
			default:
				m.waiting = append(m.waiting, m.now)
			}
		}
		for ; len(m.waiting) > 0 && m.displaces(m.now.Sub(m.waiting[0]), m.now); m.waiting = m.waiting[1:] {
			refuse()
		}
		for ; len(m.waiting) > 0 && len(m.queue) < m.size(m.now); m.waiting = m.waiting[1:] {
			m.queue = append(m.queue, modelWrite{m.waiting[0], m.now})
		}
		for i := 0; i < m.capacity && len(m.queue) > 0 && m.now.Sub(m.queue[0].left) >= m.sync; i++ {
			d := delay{m.now.Sub(m.queue[0].began) - m.trip, m.now.Sub(m.queue[0].left) - m.trip}
			m.answered(d, m.trip, len(m.waiting)+len(m.queue), m.now)
			if m.queue = m.queue[1:]; d.inAll < time.Second {
				inTime++
			} else {
				late++
			}
		}
	}
	return inTime, late, shed
}

func TestAFloodSettlesWithinThreeSeconds(t *testing.T) {
	m := &modelPrimary{capacity: 2}
	m.run(1, time.Minute)
	m.run(10, 3*time.Second)
	if inTime, late, _ := m.run(10, 5*time.Second); late > 0 || inTime < 2*5000*99/100 {
		t.Errorf("%d writes were in time and %d late", inTime, late)
	}
}

func TestFewWritesAreNoFloodHoweverSlow(t *testing.T) {
	var w window
	for now := shard.Instant(0); now < shard.Instant(time.Minute); now = now.Add(10 * time.Millisecond) {
		w.sample.offers += 5 // Retries of the same few.
		if w.answered(delay{time.Second, time.Second}, 0, openWindow/2, now); w.flooded(now) {
			t.Fatal("it is taken for a flood")
		}
	}
}

func TestASingleBurstIsNoFlood(t *testing.T) {
	m := &modelPrimary{capacity: 2}
	m.run(1, time.Minute)
	_, _, during := m.run(100, 100*time.Millisecond)
	if _, _, after := m.run(0, time.Minute); during+after > 0 {
		t.Errorf("%d writes were shed during it, and %d after it", during, after)
	}
}

func TestAFloodIsCutToWhatIsAnsweredInTime(t *testing.T) {
	for _, before := range []int{0, 1, 2} {
		m := &modelPrimary{capacity: 2}
		m.run(before, time.Minute)
		m.run(10, 10*time.Second)
		if inTime, late, _ := m.run(10, time.Minute); late > 0 || inTime < 2*60_000*99/100 {
			t.Errorf("after a load of %d, %d writes were in time and %d late", before, inTime, late)
		}
		m.run(1, time.Second)
		if _, _, shed := m.run(1, time.Minute); shed > 0 {
			t.Errorf("%d writes were shed after the flood", shed)
		}
	}
}

func TestTheUsualLoadIsNoFlood(t *testing.T) {
	for name, fault := range map[string]modelPrimary{"a stop": {}, "a slow disk": {capacity: 3, sync: 900 * time.Millisecond}} {
		m := &modelPrimary{capacity: 3}
		m.run(2, time.Minute)
		m.capacity, m.sync = fault.capacity, fault.sync
		_, _, during := m.run(2, 7*time.Second)
		m.capacity, m.sync = 3, 0
		if _, _, after := m.run(2, time.Minute); during+after > 0 {
			t.Errorf("%d writes were shed during %s, and %d after it", during, name, after)
		}
	}
}

// A forwarder gets its whole load at once if it takes another's place, or when an import begins.
func TestALoadThatThePrimaryCanTakeIsNoFloodWhileTheWindowGrows(t *testing.T) {
	const ms = time.Millisecond
	for name, m := range map[string]modelPrimary{
		"a long link":             {capacity: 40, trip: 450 * ms, sync: 455 * ms},
		"a slow disk":             {capacity: 10, sync: 400 * ms},
		"far and busy processors": {capacity: 20, trip: 300 * ms, sync: 500 * ms},
	} {
		if _, _, shed := m.run(m.capacity/2, 20*time.Second); shed > 0 || len(m.waiting) > 0 {
			t.Errorf("with %s, %d writes were shed, and %d still wait", name, shed, len(m.waiting))
		}
	}
}

func TestTheUsualLoadIsNoFloodForANewPrimaryThatBeginsSlowly(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r, m := f.nodes[3].forwarder, &modelPrimary{capacity: 3}
	m.run(2, time.Minute)
	r.peers["n0"].window = m.window
	f.elect(2, "n1", "n2")
	m.window, m.capacity = r.peers["n1"].window, 1
	if _, _, shed := m.run(2, 2*time.Second); shed > 0 {
		t.Errorf("%d writes were shed", shed)
	}
}

func TestAForwarderShedsOnlyTheShardThatFloodsIt(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.nodes[3].forwarder
	must(t, r, putIn(0))
	f.nodes[0].behave(silent)
	r.mu.Lock()
	defer r.unlock()
	p, now := r.primary(0), r.now()
	for range 2 * openWindow {
		r.start(r.newCall(putIn(0), Plan{}, make(waiter, 1), now), now)
	}
	neighbour := r.newCall(putIn(1), Plan{}, make(waiter, 1), now)
	r.start(neighbour, now)
	p.window = window{floodEndsAt: now.Add(limitLife), sample: windowSample{endsAt: now}}
	r.noteConfirmed(&call{began: now}, p, 0, now)
	if r.meter(p, now); p.inWindow != 1 || !neighbour.released {
		t.Errorf("%d writes went past a closed window; want only the neighbour's", p.inWindow)
	}
	if hot, other := r.floodRefusal(0, now), r.floodRefusal(1, now); hot != errLongQueue || other != nil {
		t.Errorf("the hot shard got %v, and its neighbour %v", hot, other)
	}
}

func TestAClientShedsMostOfAFloodItself(t *testing.T) {
	t.Parallel()
	const writes = 400
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	var arrived atomic.Int32
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		if req.Verb == wire.Change && !isProbe(req) {
			arrived.Add(1)
			response.Refusal = *ErrFlood
		}
		return true
	})
	for range writes {
		wantCode(t, r.Do(t.Context(), put("k"), Plan{}), wire.Overloaded)
	}
	if n := arrived.Load(); n > writes/2 {
		t.Errorf("%d writes made %d attempts", writes, n)
	}
	f.nodes[0].heal()
	time.Sleep(keptQueue + time.Millisecond)
	must(t, r, put("k"))
}

// Shedding makes such writes no quicker. A limit that followed their rate would fall for ever.
func TestALimitEndsWithItsFloodAlthoughWritesStaySlow(t *testing.T) {
	m := &modelPrimary{capacity: 3}
	m.run(2, time.Minute)
	m.sync = 800 * time.Millisecond
	m.run(10, 20*time.Second)
	m.run(2, 5*time.Second)
	if _, _, shed := m.run(2, time.Minute); shed > 0 {
		t.Errorf("%d writes of the usual load were shed", shed)
	}
}
