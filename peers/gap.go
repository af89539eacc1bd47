package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

const (
	gapWriteRate = 500
	gapTimeout   = 30 * time.Second
	// recoveredAfter is how many writes, sent after the fault, end a run.
	recoveredAfter = 150
)

// fault is a way for a leader to fail.
type fault struct {
	figure figure
	strike func(*devcluster.Process)
}

var faults = []fault{{killGap, (*devcluster.Process).Kill}, {pauseGap, (*devcluster.Process).Pause}}

// measureGaps fails the leader of a new cluster for every run.
func (l *lab) measureGaps(ctx context.Context) {
	for run := 1; run <= l.Runs && l.wants(caseGap); run++ {
		for _, f := range faults {
			for _, e := range l.chosen(entrant{System: cascadeName}, entrant{System: natsName}, entrant{System: etcdName}) {
				l.with(ctx, e, shape{shards: 1, failover: true}, func(_ *site, c cluster) error {
					r, err := l.failLeader(ctx, c, f, run)
					if r.entrant = e; err == nil {
						l.record(r)
					}
					return err
				})
			}
		}
	}
}

// gapMeter finds the longest time without an acknowledgement that ends after a fault.
type gapMeter struct {
	mu               sync.Mutex
	struck           time.Duration // Zero before the fault.
	lastAck, longest time.Duration
	since            int // Acknowledged writes that were sent after the fault.
}

// acked records an acknowledgement, and reports whether writes flow again.
func (m *gapMeter) acked(sent, now time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.struck > 0 {
		m.longest = max(m.longest, now-m.lastAck)
		if sent > m.struck {
			m.since++
		}
	}
	m.lastAck = max(m.lastAck, now)
	return m.since >= recoveredAfter
}

// failLeader writes open-loop, so that no client's timeout enters the gap.
func (l *lab) failLeader(ctx context.Context, c cluster, f fault, run int) (result, error) {
	g, rng := newLedger(), l.newRand(run, 0)
	// The moment varies, so that it does not keep step with a heartbeat.
	strikeAt := warmUp + time.Duration(rng.Int64N(int64(warmUp/2)))
	writing, stop := context.WithTimeout(ctx, strikeAt+gapTimeout)
	defer stop()
	var m gapMeter
	var writer sync.WaitGroup
	writer.Go(func() {
		sent := 0
		bench.Stream(writing, g.origin, rng, gapWriteRate, func(due time.Duration) {
			sent++
			g.put(c, keyName(sent), func(_ bench.Digest, err error) {
				if err == nil && m.acked(due, g.now()) {
					stop()
				}
			})
		})
	})
	_ = bench.Sleep(ctx, strikeAt) // Checked below.
	m.mu.Lock()
	m.struck = g.now()
	idle := m.struck - m.lastAck
	m.mu.Unlock()
	f.strike(c.leader())
	writer.Wait()
	c.leader().Kill()

	m.mu.Lock()
	longest, since := m.longest, m.since
	m.mu.Unlock()
	switch {
	case idle > warmUp/2:
		return result{}, fmt.Errorf("%s: writes had stopped %v before the fault", f.figure, idle)
	case since < recoveredAfter:
		return result{}, fmt.Errorf("%s: writes did not resume within %v", f.figure, gapTimeout)
	}
	g.readBack(ctx, c, 0)
	return result{Case: caseGap, Run: run, Wrong: g.verdict(), Figures: figures{f.figure: float64(bench.MillisOf(longest))}}, ctx.Err()
}
