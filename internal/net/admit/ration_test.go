package admit

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// rounds is a node that goes round its clients, in simulated time.
type rounds struct {
	*Ration
	now, due shard.Instant
	length   time.Duration
	done     func(shard.Instant)
	senders  []Sender
}

func newRounds() *rounds {
	r := &rounds{now: shard.Instant(time.Hour), senders: make([]Sender, 1000)}
	r.Ration = NewRation(func(done func(shard.Instant)) { r.done, r.due = done, r.now.Add(r.length) })
	r.run(time.Millisecond, 1, time.Minute)
	return r
}

// run takes one client's writes each millisecond, and returns the share that was refused.
func (r *rounds) run(length time.Duration, writes int, d time.Duration) float64 {
	r.length = length
	refused, batches := 0, int(d/time.Millisecond)
	for i := range batches {
		if r.now = r.now.Add(time.Millisecond); r.done != nil && r.now >= r.due {
			r.done(r.now)
			r.done = nil
		}
		r.Confirmed()
		refused += r.Excess(&r.senders[i%len(r.senders)], writes, r.now)
	}
	return float64(refused) / float64(batches*writes)
}

func TestLongRoundsLeaveEachClientItsNewestWrites(t *testing.T) {
	r := newRounds()
	r.run(time.Second, 50, 2*time.Second)
	if share := r.run(time.Second, 50, time.Minute); share != 0.8 {
		t.Errorf("%.2f of the writes were refused", share)
	}
	r.run(time.Millisecond, 50, 2*time.Second)
	if share := r.run(time.Millisecond, 50, time.Minute); share > 0 {
		t.Errorf("%.2f of the writes were refused after the flood", share)
	}
}

func TestOnlyAFloodIsRationed(t *testing.T) {
	for name, load := range map[string]func(*rounds) float64{
		"callers that wait for each answer": func(r *rounds) float64 { return r.run(3*time.Second, 1, time.Minute) },
		"a short queue":                     func(r *rounds) float64 { return r.run(400*time.Millisecond, 50, time.Minute) },
		"a few clients, behind slow steps": func(r *rounds) float64 {
			r.senders = r.senders[:leastCrowd-1]
			return r.run(time.Second, 50, time.Minute)
		},
		"a light crowd, behind slow steps": func(r *rounds) float64 { return r.run(900*time.Millisecond, 2, time.Minute) },
		"the backlog of a stop": func(r *rounds) float64 {
			r.now = r.now.Add(7 * time.Second)
			return r.run(2*time.Second, 50, 4*time.Second)
		},
	} {
		if share := load(newRounds()); share > 0 {
			t.Errorf("%s: %.2f of the writes were refused", name, share)
		}
	}
}

func TestAStallInAFloodDoesNotEndItsRation(t *testing.T) {
	r := newRounds()
	r.run(time.Second, 50, 5*time.Second)
	r.now = r.now.Add(2 * leastStall)
	if share := r.run(time.Second, 50, leastStall); share < 0.8 {
		t.Errorf("%.2f of the writes were refused", share)
	}
}
