package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// The load is judged once in reportEvery. It is logged if writes were refused for it, or if one wait in a hundred took reportedWait.
	reportEvery  = 5 * time.Second
	reportedWait = 200 * time.Millisecond
)

// stepCause says whose input a step takes.
type stepCause int

const (
	forPeers stepCause = iota
	forClients
	forSelf // Timers, the disk's reports, the control store and the like.
	stepCauses
)

func (c stepCause) String() string { return [stepCauses]string{"peers", "clients", "self"}[c] }

// load measures where work waits on a node. It can be read without the engine's lock.
type load struct {
	lockWaits   meter.Latencies
	clientWaits meter.Latencies // For a step, which takes longer than the wait for the lock if other clients are ahead.
	turnWaits   meter.Latencies
	steps       [stepCauses]meter.Latencies // How long each held the lock.

	taken      atomic.Uint64 // Writes given to the protocol.
	overdue    atomic.Uint64 // Writes that came after their deadlines.
	overloaded atomic.Uint64 // Writes that the node refused with OVERLOADED, as a primary or as a forwarder.
}

// noteRefusal counts a write's refusal, if overload is the reason.
func (l *load) noteRefusal(refusal *wire.Refusal) {
	if refusal.Code == wire.Overloaded {
		l.overloaded.Add(1)
	}
}

// held returns how long steps have held the engine's lock so far.
func (l *load) held() time.Duration {
	var seconds float64
	for cause := range stepCauses {
		seconds += l.steps[cause].Seconds()
	}
	return time.Duration(seconds * float64(time.Second))
}

// loadTotals is a load's counts at one time.
type loadTotals struct {
	lockWaits, clientWaits, turnWaits meter.Histogram
	steps                             [stepCauses]uint64
	heldSeconds                       [stepCauses]float64
	taken, overdue, overloaded        uint64
}

func (l *load) totals() loadTotals {
	t := loadTotals{
		lockWaits: l.lockWaits.Histogram(), clientWaits: l.clientWaits.Histogram(), turnWaits: l.turnWaits.Histogram(),
		taken: l.taken.Load(), overdue: l.overdue.Load(), overloaded: l.overloaded.Load(),
	}
	for cause := range stepCauses {
		t.steps[cause], t.heldSeconds[cause] = l.steps[cause].Histogram().Count(), l.steps[cause].Seconds()
	}
	return t
}

// reportLoad logs each period in which the node was overloaded, until ctx ends.
func (e *engine) reportLoad(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for before := e.load.totals(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			now := e.load.totals()
			now.logSince(before, logger)
			e.intake.logLimit(logger)
			before = now
		}
	}
}

func (t loadTotals) logSince(before loadTotals, logger *slog.Logger) {
	p99 := func(now, before meter.Histogram) time.Duration {
		return now.Since(before).Quantile(0.99).Round(time.Millisecond)
	}
	lock, step, turn := p99(t.lockWaits, before.lockWaits), p99(t.clientWaits, before.clientWaits), p99(t.turnWaits, before.turnWaits)
	overdue, overloaded := t.overdue-before.overdue, t.overloaded-before.overloaded
	if max(lock, step, turn) < reportedWait && overdue+overloaded == 0 {
		return
	}
	facts := []any{
		"in", reportEvery, "writes_taken", t.taken - before.taken, "writes_overdue", overdue, "writes_overloaded", overloaded,
		"lock_wait_p99", lock, "client_wait_p99", step, "turn_wait_p99", turn,
	}
	for cause := range stepCauses {
		held := time.Duration((t.heldSeconds[cause] - before.heldSeconds[cause]) * float64(time.Second))
		facts = append(facts, slog.Group(cause.String(), "steps", t.steps[cause]-before.steps[cause], "held", held.Round(time.Millisecond)))
	}
	logger.Warn("the node is overloaded", facts...)
}
