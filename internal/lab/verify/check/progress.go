package check

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

func (r *run) events(kind history.EventKind) []history.Event {
	var events []history.Event
	for _, e := range r.Events {
		if e.Kind == kind {
			events = append(events, e)
		}
	}
	return events
}

// checkRun applies the rules about the run as a whole.
func (r *run) checkRun() {
	for _, e := range r.events(history.Assertion) {
		r.count(Assertions, 1)
		report := r.fail
		if e.Timed {
			report = r.late
		}
		if e.Failure != "" {
			report(Assertions, nil, "at %.3fs, expected that %s: %s", e.End.Seconds(), e.Text, e.Failure)
		}
	}
	r.count(WellFormed, len(r.Ops))
	for i := range r.Ops {
		switch op := &r.Ops[i]; op.Result {
		case history.Malformed:
			r.fail(WellFormed, proof{op}, "a reply broke the interface")
		case history.Reapplied:
			r.fail(AppliedOnce, proof{op}, "a repeat did not get the outcome of the first attempt")
		}
	}
	if r.Torn || !r.swept {
		r.fail(Enough, nil, "recorder %s did not finish its final sweep", r.Recorder)
	}
	r.checkShare("writes", func(op *history.Op) bool { return op.Kind.Writes() })
	// LOCAL reads are aimed at broken nodes on purpose.
	r.checkShare("reads", func(op *history.Op) bool { return !op.Kind.Writes() && !op.Is(history.Local|history.Final) })
	r.checkEveryKind()
}

func succeeded(op *history.Op) bool { return op.Result == history.OK || op.Result == history.Conflict }

// leastHeardShare is how much of the rest must be answered, for a run to be excused the requests that found no process.
const leastHeardShare = 0.8

func (r *run) checkShare(name string, counts func(*history.Op) bool) {
	var tried, answered, unheard int
	var failed *history.Op
	dark := r.events(history.Dark)
	for i := range r.Ops {
		if op := &r.Ops[i]; counts(op) {
			tried++
			switch {
			case succeeded(op):
				answered++
			case slices.ContainsFunc(dark, func(e history.Event) bool { return e.Start <= op.Start && op.End <= e.End }):
				unheard++ // These fail at once, so their number says only how quick the machine is.
			default:
				failed = op
			}
		}
	}
	r.count(Enough, tried)
	needed := min(r.limits.MinSuccess*float64(tried), max(r.limits.MinSuccess, leastHeardShare)*float64(tried-unheard))
	if answered < r.limits.MinOps || float64(answered) < needed {
		r.late(Enough, proof{failed}, "only %d of %d %s were answered; at least %d and %.0f%% must be",
			answered, tried, name, r.limits.MinOps, 100*r.limits.MinSuccess)
	}
}

// minTries is how often a kind of operation must fail, with no success, to
// count as broken rather than unlucky.
const minTries = 10

// checkEveryKind keeps one operation that never works from hiding among the rest.
func (r *run) checkEveryKind() {
	type class struct {
		kind  history.Kind
		via   history.Via
		local bool
	}
	failures, worked := map[class]int{}, map[class]bool{}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Result == history.OK {
			worked[class{op.Kind, op.Via, op.Is(history.Local)}] = true
		}
	}
	for i := range r.Ops {
		op := &r.Ops[i]
		if c := (class{op.Kind, op.Via, op.Is(history.Local)}); !worked[c] {
			if failures[c]++; failures[c] == minTries {
				r.fail(Enough, proof{op}, "no %v through %v ever succeeded", op.Kind, op.Via)
			}
		}
	}
}
