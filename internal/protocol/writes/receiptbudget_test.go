package writes

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// indebted is the budget of a node that has applied 16 MiB too much for another primary.
func indebted() *receiptBudget {
	b := &receiptBudget{bytes: DefaultReceiptBytes, resting: DefaultReceiptBytes/2 + 1}
	b.tick()
	b.add(0, maxShardBytes, false)
	return b
}

func TestAShardKeepsItsShareOfWritesWhateverOthersHaveSpent(t *testing.T) {
	const ticks, greedy, modest, outcome = 100, 1, 2, 50
	b, taken := indebted(), 0
	for tick := range ticks {
		for ; !b.spent(greedy, 1); taken += outcome {
			b.add(greedy, outcome, true)
		}
		if b.spent(modest, 1) {
			t.Fatalf("a shard with one write in each tick is refused in tick %d", tick)
		}
		b.add(modest, outcome, true)
		b.tick()
	}
	if all := ticks * b.allowance(); taken < all/8 || taken > all/3 {
		t.Errorf("a greedy shard took %d bytes of the %d for all members", taken, all)
	}
}

// seldomWriters is a primary at a hundredth of its size, whose writes each come from a new client.
type seldomWriters struct {
	budget   receiptBudget
	receipts receipts
	now      time.Duration
	position shard.Position
}

const seldomScale = 100

func newSeldomWriters() *seldomWriters {
	return &seldomWriters{budget: receiptBudget{bytes: DefaultReceiptBytes / seldomScale}}
}

// offer brings the whole primary's writes at a rate for a while. It returns the share that is shed.
func (s *seldomWriters) offer(t *testing.T, rate int, lasting time.Duration) (shed float64) {
	offered, refused := 0, 0
	for began := s.now; s.now-began < lasting; s.now += Tick {
		now := shard.Instant(s.now)
		for ; offered < int((s.now-began).Seconds()*float64(rate)/seldomScale); offered++ {
			if s.budget.spent(0, 1) {
				refused++
				continue
			}
			s.position++
			receipt := shard.Receipt{Request: idOf(uint64(s.position), 0), Position: s.position, Time: shard.LogTime(s.now.Milliseconds()), Outcome: []byte{0, 2}}
			s.budget.add(0, s.receipts.add(receipt, now), true)
		}
		s.budget.counting = s.receipts.age(now)
		s.receipts.foresee(now, &s.budget.releases)
		s.budget.tick()
		if s.budget.used > s.budget.bytes*11/10 { // The open bucket's table doubles, and gives the room back when it is closed.
			t.Fatalf("after %v, %d bytes are held, of a budget of %d", s.now, s.budget.used, s.budget.bytes)
		}
	}
	return float64(refused) / float64(offered)
}

func TestFiveTimesThePeakFromSeldomWritersIsNotShed(t *testing.T) {
	s := newSeldomWriters()
	s.offer(t, 4200, 5*time.Minute)
	if shed := s.offer(t, 21_000, 10*time.Minute); shed > 0 {
		t.Errorf("%.1f%% of the writes were shed", 100*shed)
	}
}

func TestAnyRateOfSeldomWritersStaysWithinTheBudget(t *testing.T) {
	for _, rates := range [][]int{{23_000}, {25_000}, {30_000}, {60_000}, {21_000, 400_000, 21_000}} {
		s := newSeldomWriters()
		for _, rate := range rates {
			shed := s.offer(t, rate, 10*time.Minute)
			t.Logf("%d writes a second: %.1f%% shed", rate, 100*shed)
			if taken := float64(rate) * (1 - shed); taken < 10_000 {
				t.Errorf("only %.0f of %d writes a second were taken", taken, rate)
			}
		}
	}
}
