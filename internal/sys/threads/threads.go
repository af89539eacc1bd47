// Package threads keeps GOMAXPROCS as low as a node's load allows, and keeps its
// requests from waiting behind its background work. On a full machine, it has the node take turns with the others.
//
// A follower mostly sleeps, and wakes a thousand times a second for a few
// microseconds of work. With a processor to spare, Go's scheduler wakes a second
// thread each time to look for more, and that costs about as much as the work.
package threads

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	sampleEvery = 100 * time.Millisecond
	// fullShare is how busy each processor may be before another is added.
	fullShare = 0.4
	// calmSamples is how long the load must stay lower before processors are given up.
	calmSamples = 10
	// linger is how long a processor outlives the wait that it stood in for. Each
	// change stops the world, and a member of a sync set waits every few milliseconds.
	linger = 10 * time.Millisecond
	// A change that takes slowChange shows a full machine. The number then stays steady for at least steadyFor.
	slowChange = 5 * time.Millisecond
	steadyFor  = 10 * time.Second
)

// Governor sets GOMAXPROCS for the whole process. A nil Governor does nothing.
type Governor struct {
	mu      sync.Mutex
	most    int
	forLoad int // Processors that the measured load needs.
	jobs    int // Long jobs in progress, each of which gets one of its own.
	waits   int // System calls in progress that may block.
	standIn int // Processors that are there for such calls.
	retire  *time.Timer
	calm    int
	peak    int // The most that the load needed while calm.
	set     func(int) int
	current int
	steady  steadiness
}

// steadiness is for a full machine. Each change stops the world until every thread has had a processor, which
// has taken 280 ms there. So jobs and waits then change nothing, and only a lasting difference in the need does.
type steadiness struct {
	until           time.Time
	samples, wanted int // The second is the sum over the first.
}

// Govern starts a Governor that works until ctx ends. It returns nil if the
// GOMAXPROCS variable has fixed the number.
func Govern(ctx context.Context) *Governor {
	schedule(promptly, promptly)
	var g *Governor
	if os.Getenv("GOMAXPROCS") == "" {
		g = newGovernor(runtime.GOMAXPROCS(0), runtime.GOMAXPROCS)
	}
	go func() {
		began, adapts, share := time.Now(), hasUsualPolicy(), new(sharing)
		for at, used := time.Now(), CPU(); clock.Doze(ctx, sampleEvery*3/4, sampleEvery*5/4) == nil; {
			now, usedNow := time.Now(), CPU()
			if share.manner == inTurns {
				g.holdSteady()
			}
			g.observe(float64(usedNow-used) / float64(now.Sub(at)))
			if at, used = now, usedNow; adapts {
				share.review(now.Sub(began), used)
			}
		}
	}()
	return g
}

func newGovernor(most int, set func(int) int) *Governor {
	g := &Governor{most: most, forLoad: most, current: most, set: set}
	g.retire = time.AfterFunc(linger, g.retireStandIns)
	g.retire.Stop()
	return g
}

// observe takes the cores that the process used in the last sample.
func (g *Governor) observe(cores float64) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	need := min(max(1, int(math.Ceil((cores-float64(g.jobs))/fullShare))), g.most)
	if g.calm, g.peak = g.calm+1, max(g.peak, need); need >= g.forLoad || g.calm >= calmSamples {
		g.forLoad, g.calm, g.peak = g.peak, 0, 0
	}
	g.sampleNeed()
	g.apply()
}

// holdSteady reports that the machine is full.
func (g *Governor) holdSteady() {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.steady.until = time.Now().Add(steadyFor)
}

// sampleNeed changes a steady number if the mean need of calmSamples is nearer to another.
func (g *Governor) sampleNeed() {
	const lastingDifference = 0.75
	s := &g.steady
	if time.Now().After(s.until) {
		*s = steadiness{}
		return
	}
	s.samples, s.wanted = s.samples+1, s.wanted+g.wanted()
	if s.samples < calmSamples {
		return
	}
	if mean := float64(s.wanted) / calmSamples; math.Abs(mean-float64(g.current)) >= lastingDifference {
		g.change(int(math.Round(mean)))
	}
	s.samples, s.wanted = 0, 0
}

// Busy reports that a long job has begun, or with false that it has ended.
// Requests would otherwise wait behind it for the scheduler's 10 ms time slice.
func (g *Governor) Busy(begun bool) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if begun {
		g.jobs++
	} else {
		g.jobs--
	}
	g.apply()
}

// Waiting reports that a goroutine is about to wait for the disk, or with false that
// it is done. It keeps its processor until the runtime's monitor takes that back, which
// in a mostly idle process takes up to 20 ms. Meanwhile nobody would poll the network.
func (g *Governor) Waiting(begun bool) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !begun {
		g.waits--
		g.retire.Reset(linger)
	} else if g.waits++; g.waits > g.standIn {
		g.standIn = g.waits
		g.apply()
	}
}

func (g *Governor) retireStandIns() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.standIn = g.waits
	g.apply()
}

func (g *Governor) wanted() int { return min(g.forLoad+g.jobs+g.standIn, g.most) }

func (g *Governor) apply() {
	if g.steady.until.IsZero() && g.wanted() != g.current {
		g.change(g.wanted())
	}
}

func (g *Governor) change(to int) {
	began := time.Now()
	g.set(to)
	g.current = to
	if time.Since(began) >= slowChange {
		g.steady.until = time.Now().Add(steadyFor)
	}
}

// CPU returns the processor time that the process has used.
func CPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
