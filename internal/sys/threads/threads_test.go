package threads

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestProcessorsFollowLoadAndJobs(t *testing.T) {
	procs := 8
	g := newGovernor(procs, func(n int) int { procs = n; return n })
	expect := func(want int, when string) {
		t.Helper()
		if procs != want {
			t.Fatalf("%s: %d processors, want %d", when, procs, want)
		}
	}
	for range calmSamples - 1 {
		g.observe(0.1)
	}
	expect(8, "before the calm has lasted")
	g.observe(0.1)
	expect(1, "after the calm")
	g.Busy(true)
	expect(2, "when a job begins")
	g.observe(1.1)
	expect(2, "while the job uses its core")
	g.Busy(false)
	expect(1, "when the job ends")
	for range 3 {
		g.observe(float64(procs))
	}
	expect(8, "three samples into a burst")
}

func TestWaitsForTheDiskShareOneProcessorUntilTheyPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changes []int
		g := newGovernor(8, func(n int) int { changes = append(changes, n); return n })
		g.forLoad = 1
		for range 10 {
			g.Waiting(true)
			time.Sleep(linger / 4)
			g.Waiting(false)
			time.Sleep(linger / 4)
		}
		g.Waiting(true)
		time.Sleep(10 * linger)
		g.Waiting(false)
		time.Sleep(2 * linger)
		g.mu.Lock()
		defer g.mu.Unlock()
		if changes = slices.Compact(changes); !slices.Equal(changes, []int{2, 1}) {
			t.Fatalf("processors went through %v, want 2 and then 1", changes)
		}
	})
}

func TestAFullMachineKeepsItsNumberOfProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changes []int
		takes := 100 * time.Millisecond
		g := newGovernor(8, func(n int) int { changes = append(changes, n); time.Sleep(takes); return n })
		work := func(d time.Duration, cores float64) {
			for range d / sampleEvery {
				g.Busy(true)
				g.Busy(false)
				time.Sleep(sampleEvery)
				g.observe(cores)
			}
		}
		expect := func(when string, want ...int) {
			t.Helper()
			if !slices.Equal(changes, want) {
				t.Fatalf("%s, processors went through %v, want %v", when, changes, want)
			}
			changes = nil
		}
		work(steadyFor/2, 0.1)
		expect("after one slow change", 1)
		takes = 0
		for range 3 {
			g.holdSteady()
			work(steadyFor/2, 0.1)
		}
		expect("while threads wait for processors")
		g.holdSteady()
		work(steadyFor/2, 1)
		expect("under a load that lasts", 3)
		time.Sleep(steadyFor)
		work(2*sampleEvery, 1)
		expect("once the machine has room", 4, 3)
	})
}
