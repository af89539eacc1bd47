// Package check judges recorded histories against Cascade's promises.
//
// Positions do most of the work. They put each key's writes in order, so every
// read can be compared with the one state that it may show, in O(n log n).
// Times are compared only within one recorder; across recorders only positions
// are.
package check

import (
	"fmt"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Limits are the thresholds of the rules that have one.
type Limits struct {
	MaxGap     time.Duration // The longest write gap allowed. Zero only measures.
	ClockSkew  time.Duration // How far the nodes' wall clocks may differ or step.
	MinSuccess float64       // The share of reads, and of writes, that must be answered.
	MinOps     int           // How many reads, and how many writes, must be answered.
	Search     time.Duration // For the linearizability search of one history.
}

// DefaultLimits returns the limits that the promises name.
func DefaultLimits() Limits {
	return Limits{MaxGap: 10 * time.Second, ClockSkew: 50 * time.Millisecond, MinSuccess: 0.5, MinOps: 100, Search: 10 * time.Minute}
}

// Checker takes the histories of one cluster one at a time, and keeps only the positions of their
// writes, so memory follows the largest history and not their sum.
type Checker struct {
	tally
	limits     Limits
	verdict    Verdict
	recorders  map[string]bool
	claims     map[int][]claim // By shard.
	longestGap time.Duration
}

// New returns a Checker that has seen nothing.
func New(limits Limits) *Checker {
	return &Checker{limits: limits, recorders: map[string]bool{}, claims: map[int][]claim{}}
}

// unbounded is above every position.
const unbounded = history.Position(math.MaxUint64)

// fact is an operation and what the whole history shows about it.
type fact struct {
	*history.Op
	// The operation took effect, or read, somewhere in [least, most]. The two
	// are equal if the position was returned, or a read's version revealed it.
	least, most history.Position
	witness     *history.Op // The read that revealed a write's position.
	sighting    *history.Op // The first read to end that showed a write.
	renamed     bool        // A read showed the write with the version that an accepted loss gave it.
}

func (f *fact) placed() bool { return f.least == f.most }

// mayApply reports whether f is a write that took effect, or still might.
func (f *fact) mayApply() bool {
	return f.Kind.Writes() && f.Result != history.Refused && f.Result != history.Conflict
}

// answered reports whether f is a read that returned data.
func (f *fact) answered() bool { return !f.Kind.Writes() && f.Result == history.OK }

// run is the check of one history.
type run struct {
	*Checker
	*history.History
	swept     bool // The final sweep ran to its end.
	facts     []fact
	frontiers []frontier // By shard.
	deadline  time.Time  // Of the linearizability search.
}

// Add checks one recorder's history.
func (c *Checker) Add(h *history.History) error {
	if c.recorders[h.Recorder] {
		return fmt.Errorf("the history of recorder %s was given twice", h.Recorder)
	}
	c.recorders[h.Recorder] = true
	r := &run{Checker: c, History: h, facts: make([]fact, len(h.Ops)), frontiers: make([]frontier, h.Shards)}
	r.swept = len(r.events(history.Sweep)) > 0
	tags, shards := make([]tag, len(h.ShardOf)), make([][]*fact, h.Shards)
	for i := range h.Ops {
		op, f := &h.Ops[i], &r.facts[i]
		*f = fact{Op: op, most: unbounded}
		if op.Result == history.OK && op.Via != history.Plain {
			f.least, f.most = op.Position, op.Position
		}
		tags[op.Tag].facts = append(tags[op.Tag].facts, f)
		shards[h.ShardOf[op.Tag]] = append(shards[h.ShardOf[op.Tag]], f)
	}

	// Each step uses the positions that the steps before it worked out.
	inParallel(len(tags), func(i int) { r.traceValues(&tags[i]) })
	inParallel(len(shards), func(i int) { r.frontiers[i] = newFrontier(shards[i]) })
	r.deadline = time.Now().Add(c.limits.Search)
	inParallel(len(tags), func(i int) {
		r.checkTag(&tags[i])
		tags[i] = tag{}
	})
	inParallel(len(shards), func(i int) {
		r.checkRealTime(shards[i], r.frontiers[i])
		r.checkSessions(shards[i])
		r.checkDumps(shards[i])
	})
	for _, shard := range h.Covered() {
		r.checkPositions(shard, shards[shard])
		r.checkShardGaps(shard, shards[shard])
	}
	r.checkClientGaps()
	r.checkPipelines()
	for i := range h.Queues {
		r.checkQueue(&h.Queues[i])
	}
	r.checkRun()
	c.verdict.Ops += len(h.Ops)
	c.verdict.Timelines = append(c.verdict.Timelines, newTimeline(h))
	return nil
}

// Verdict judges the histories added so far. Call it once.
func (c *Checker) Verdict() Verdict {
	c.checkClaims()
	for rule := range rules {
		c.findings[rule].Rule = rule
	}
	c.verdict.Findings = c.findings[:]
	return c.verdict
}

func inParallel(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait() // No task returns an error.
}
