package heap

import (
	"testing"
	"time"
)

const mib = 1 << 20

// smallNode is the budget of a node of 256 MiB, after a minute in which it had little in use.
func smallNode() (b *budget, now time.Time, usual int64) {
	b, now = &budget{bytes: 256 * mib, unmanaged: 80 * mib}, time.Unix(0, 0)
	for range 60 {
		now = now.Add(time.Second)
		usual, _ = b.judge(usage{live: 20 * mib}, now)
	}
	return b, now, usual
}

func TestNoisySamplesRaiseNoLimit(t *testing.T) {
	b, now, usual := smallNode()
	for i := range 1000 {
		now = now.Add(20 * time.Millisecond)
		high := i%10 != 0
		live := map[bool]int64{false: 80 * mib, true: 174 * mib}[high]
		if limit, short := b.judge(usage{live: live}, now); limit != usual || short != (i%10 > 1) {
			t.Fatalf("with %d MiB live, the limit is %d MiB, and short is %v", live/mib, limit/mib, short)
		}
	}
}

func TestABurstBorrowsOnlyWhatTheCachesLeave(t *testing.T) {
	const unmanaged = 60 * mib
	b, now, usual := smallNode()
	burst := usage{live: 174 * mib, unmanaged: unmanaged}
	b.judge(burst, now)
	if limit, short := b.judge(burst, now); limit <= usual || limit+unmanaged > b.bytes || !short {
		t.Errorf("the limit is %d MiB, and short is %v", limit/mib, short)
	}
}

func TestTheLimitGivesWayToWhatLasts(t *testing.T) {
	const live = 200 * mib
	b, now, _ := smallNode()
	for end := now.Add(2 * lastingPeriod); now.Before(end); now = now.Add(recheckAfter) {
		b.judge(usage{live: live}, now)
	}
	if limit, short := b.judge(usage{live: live}, now); limit < live+leastGarbage || short {
		t.Errorf("the limit is %d MiB, and short is %v", limit/mib, short)
	}
}

func TestAFewLargeWritesMakeNoSmallNodeShort(t *testing.T) {
	b, now := &budget{bytes: 128 * mib, unmanaged: 20 * mib}, time.Unix(0, 0)
	for i := range 100 {
		now = now.Add(time.Second)
		if _, short := b.judge(usage{live: 50*mib + int64(min(i%3, 1))*16*mib}, now); short && i > 10 {
			t.Fatal("it is short")
		}
	}
}

func TestWhatIsMeasuredOutsideTheHeapLowersTheLimit(t *testing.T) {
	b, now, usual := smallNode()
	if limit, _ := b.judge(usage{live: 20 * mib, unmanaged: 50 * mib}, now); limit != usual {
		t.Errorf("an empty cache changes the limit from %d MiB to %d", usual/mib, limit/mib)
	}
	const unmanaged = 150 * mib
	if limit, _ := b.judge(usage{live: 20 * mib, unmanaged: unmanaged}, now); limit+unmanaged > b.bytes {
		t.Errorf("the limit is %d MiB", limit/mib)
	}
}
