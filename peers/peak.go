package main

import (
	"math"
	"time"
)

const (
	peakStep     = "peak-step" // The case of one trial in the search.
	peakDuration = 2 * time.Second
	leastScale   = 0.125
	bisections   = 2 // Leaves the answer within a fifth of the limit.
)

// trial makes one run at a multiple of the slice, and reports whether it was held.
type trial func(name string, run int, scale float64, length time.Duration) (bool, error)

// measurePeak finds the highest multiple of the slice that most of its runs hold.
func (l *lab) measurePeak(e entrant, s *site, c cluster, try trial) error {
	holds := func(scale float64) (bool, error) { return l.mostlyHeld(scale, try) }
	if valkey, ok := c.(*valkeyCluster); ok && len(s.crowd) == 0 { // Either setting may be its better one.
		holds = func(scale float64) (bool, error) {
			for _, lanes := range []int{thriftyLanes, quickLanes} {
				l.say("valkey's writing connections: %d", lanes)
				if err := valkey.writeOn(s, lanes); err != nil {
					return false, err
				}
				if held, err := l.mostlyHeld(scale, try); held || err != nil {
					return held, err
				}
			}
			return false, nil
		}
	}
	peak, err := highestHeld(l.Scale, holds)
	if err == nil {
		l.record(result{Case: casePeak, entrant: e, Run: 1, Figures: figures{peakSlices: peak}})
	}
	return err
}

// mostlyHeld stops as soon as the majority of --runs is decided.
func (l *lab) mostlyHeld(scale float64, try trial) (bool, error) {
	held, missed := 0, 0
	for 2*held <= l.Runs && 2*missed < l.Runs {
		ok, err := try(peakStep, held+missed+1, scale, l.duration(peakDuration))
		if err != nil {
			return false, err
		}
		if ok {
			held++
		} else {
			missed++
		}
	}
	return 2*held > l.Runs, nil
}

// highestHeld doubles or halves until the verdict changes, and then bisects. It
// returns zero if not even leastScale is held.
func highestHeld(start float64, holds func(scale float64) (bool, error)) (float64, error) {
	var held, missed float64
	for scale, left := start, bisections; ; {
		ok, err := holds(scale)
		if err != nil {
			return 0, err
		}
		if ok {
			held = scale
		} else {
			missed = scale
		}
		switch {
		case missed == 0 && scale*2 <= maxScale:
			scale *= 2
		case held == 0 && scale/2 >= leastScale:
			scale /= 2
		case held == 0 || missed == 0 || left == 0:
			return held, nil
		default:
			scale = math.Sqrt(held * missed)
			left--
		}
	}
}
