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
		alarm := clock.NewAlarm()
		defer alarm.Close()
		for at, used := time.Now(), CPU(); ctx.Err() == nil; {
			alarm.Set(sampleEvery)
			alarm.Wait()
			now, usedNow := time.Now(), CPU()
			g.observe(float64(usedNow-used) / float64(now.Sub(at)))
			if at, used = now, usedNow; adapts {
				share.review(now.Sub(began), used)
			}
		}
	}()
	return g
}

func newGovernor(most int, set func(int) int) *Governor {
	g := &Governor{most: most, forLoad: most, set: set}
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
		g.apply()
	}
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

func (g *Governor) apply() { g.set(min(g.forLoad+g.jobs+g.standIn, g.most)) }

// CPU returns the processor time that the process has used.
func CPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
