package check

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Rule is one thing that is checked.
type Rule int

// The rules. The recorder is the process that runs the clients, and the sweep is its reading of every copy after the
// load. A plain GET names no position, so it is judged by the span of positions in which its key held that value. Nor
// does a plain SET or an EXEC, so each in a pipeline or transaction writes a new key, whose version the sweep reads.
const (
	// Durable fails when the final sweep does not find a key's last acknowledged write, or an increment is missing. Each
	// shard also gets a stream of keys that are written once, and all of those are read back.
	Durable Rule = iota
	// UniquePositions fails when two writes have one position of a shard, also from different recorders. Only plain SETs
	// through one node may.
	UniquePositions
	// ExactReads fails when a get, multi-get, scan or feed differs from the state at the position that it names. That
	// covers half a batch, a wrong version and damaged bytes.
	ExactReads
	// NoDirtyReads fails when a refused or conflicting write is seen, or one of unknown outcome is seen and then gone.
	NoDirtyReads
	// AppliedOnce fails when one write is at two positions, a counter passes the increments sent, or a repeat gets another
	// outcome.
	AppliedOnce
	// Sessions fails when a read is below its AFTER, or below what its session has seen or written. Sessions move between
	// clients and nodes by token, by AFTER, by reconnecting and as Redis Cluster clients do.
	Sessions
	// Fresh fails when a read misses a position that any of the recorder's clients knew more than the read's age before it
	// was sent. LOCAL reads go to every node, paused and cut-off ones too.
	Fresh
	// Linearizable fails when a write or age-0 read is behind a position known before it was sent, a condition gives the
	// wrong outcome, or Porcupine finds no order for a key's operations. A search that runs out of time is reported as
	// TIMEOUT, and fails the run.
	Linearizable
	// FeedComplete fails when a tag's or shard's change feed, resumed on another client or RESP node every 2 s, repeats a
	// change, or skips a put, an increment or a tag's deletion. A tag's own feed may skip what comes before a deletion
	// that it delivers.
	FeedComplete
	// PipelineOrder fails when a pipeline's write is missed after a later one was seen, at age 0 or on the pipeline's
	// node; two are out of order in one shard; a read shows a later write; or a write takes effect behind one that did
	// not. With CS.ORDER SHARD, each shard is judged alone.
	PipelineOrder
	// Queues fails when a value of a list is popped twice, is lost, was refused or never pushed, or leaves before one that
	// was pushed first; or a pop finds nothing while a value is there. A BLPOP without a reply may hide one value, and a
	// BLMOVE or an XREADGROUP none. In a stream, exactly the entries that were delivered and not acknowledged must be
	// pending.
	Queues
	// Dumps fails when a backup's rows differ from the state at the position in its manifest, no one position fits an
	// export's rows of a shard, or either misses an earlier write.
	Dumps
	// Expiry fails when a key is gone before its time, or a read that is sent after that time shows it. Lifetimes are also
	// set and cleared with EXPIRE and PERSIST.
	Expiry
	// WriteGaps fails when a shard acknowledges nothing for over 10 s, counted from when the promise is claimed. It also
	// fails when one of four Go clients that only write has no write confirmed for as long. Their timeouts are 200 ms, 1
	// s, 2 s and 15 s, and each stays with a shard until that has confirmed its write. On a running cluster, each waits at
	// least twice the longest round trip between its regions. A healthy write can take over 200 ms, so the first client's
	// writes also count if they committed.
	WriteGaps
	// CopiesAgree fails when after the faults, a copy does not answer, or its keys, values, versions or expiry times
	// differ from another's.
	CopiesAgree
	// WellFormed fails when a reply has an undocumented form or error word, the wrong shard, or rows out of order.
	WellFormed
	// Assertions fails when a process ends by itself, the cluster is not whole within a minute of a repair, two nodes
	// report different configs for one epoch, an epoch goes back, or a scenario's own assertion fails.
	Assertions
	// Enough fails when under half, or under 100, of the reads or of the writes were answered; a kind of operation never
	// worked; or the sweep did not finish. LOCAL reads are left out of the half. So are requests that failed while the
	// whole cluster was killed and started again, if 80% of the rest were answered.
	Enough
	rules
)

var ruleTexts = [rules]struct{ name, promise, claim string }{
	Durable:         {"durable", "P1", "no acknowledged write is lost"},
	UniquePositions: {"positions", "P5", "no position is given out twice"},
	ExactReads:      {"exact-reads", "P2", "every read equals the state at its position"},
	NoDirtyReads:    {"no-dirty-reads", "P2", "nothing refused or discarded is seen"},
	AppliedOnce:     {"applied-once", "W2", "no write is applied twice"},
	Sessions:        {"sessions", "P3", "sessions never go backwards"},
	Fresh:           {"fresh", "P4", "no answer is older than its age allows"},
	Linearizable:    {"linearizable", "P5", "writes and age-0 reads are linearizable"},
	FeedComplete:    {"feed", "P2", "the change feed has no gap or repeat"},
	PipelineOrder:   {"pipelines", "", "a pipeline takes effect in the order sent"},
	Queues:          {"queues", "", "each value of a queue is taken once, and in order"},
	Dumps:           {"backups", "", "a backup holds each shard as it was at one position"},
	Expiry:          {"expiry", "", "keys expire neither early nor late"},
	WriteGaps:       {"write-gaps", "P5", "writes resume in time"},
	CopiesAgree:     {"copies", "P2", "every copy ends with the same data"},
	WellFormed:      {"replies", "", "every reply has its documented form"},
	Assertions:      {"assertions", "", "each fault had its promised outcome"},
	Enough:          {"enough", "", "enough succeeded for the run to count"},
}

func (r Rule) String() string { return ruleTexts[r].name }

// Promise returns the label of the promise that the rule covers, if any.
func (r Rule) Promise() string { return ruleTexts[r].promise }

// Claim says what holds if the rule passes.
func (r Rule) Claim() string { return ruleTexts[r].claim }

// maxExamples is how many violations of a rule are kept. All are counted.
const maxExamples = 5

// Violation is one breach of a rule, with the operations that prove it.
type Violation struct {
	Text  string
	Proof []string
}

// Finding is the outcome of one rule.
type Finding struct {
	Rule       Rule
	Checked    int // How many cases were judged.
	Violations int
	Late       int // Violations that are of time alone, so that a stalled machine can cause them.
	Undecided  int // Cases that ran out of time.
	Examples   []Violation
	Note       string
}

// Held reports whether every case was decided, and none was a violation.
func (f Finding) Held() bool { return f.Violations == 0 && f.Undecided == 0 }

// Status is the finding in one word.
func (f Finding) Status() string {
	switch {
	case f.Violations > 0:
		return "FAIL"
	case f.Undecided > 0:
		return "TIMEOUT"
	case f.Checked == 0:
		return "unused"
	}
	return "pass"
}

// Verdict is the outcome of all rules over all histories.
type Verdict struct {
	Findings  []Finding // By Rule.
	Ops       int
	Timelines []Timeline // One for each recorder.
}

// Held reports whether every rule held.
func (v Verdict) Held() bool {
	return !slices.ContainsFunc(v.Findings, func(f Finding) bool { return !f.Held() })
}

// OnlyLate reports that some rule did not hold, and that every violation is of time alone.
func (v Verdict) OnlyLate() bool {
	return !v.Held() && !slices.ContainsFunc(v.Findings, func(f Finding) bool { return f.Violations > f.Late || f.Undecided > 0 })
}

// tally collects findings from concurrent checks.
type tally struct {
	mu       sync.Mutex
	findings [rules]Finding
}

func (t *tally) update(rule Rule, change func(*Finding)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.findings[rule])
}

func (t *tally) count(rule Rule, cases int) { t.update(rule, func(f *Finding) { f.Checked += cases }) }

// violate describes the violation only if it is kept as an example.
func (t *tally) violate(rule Rule, describe func() Violation) {
	t.update(rule, func(f *Finding) {
		f.Violations++
		if len(f.Examples) < maxExamples {
			f.Examples = append(f.Examples, describe())
		}
	})
}

// proof lists the operations behind a violation. Nil entries are skipped.
type proof []*history.Op

// late is fail for a violation of time alone.
func (r *run) late(rule Rule, ops proof, format string, args ...any) {
	r.fail(rule, ops, format, args...)
	r.update(rule, func(f *Finding) { f.Late++ })
}

func (r *run) fail(rule Rule, ops proof, format string, args ...any) {
	r.violate(rule, func() Violation {
		v := Violation{Text: fmt.Sprintf(format, args...)}
		for i, op := range ops {
			if op != nil && !slices.Contains(ops[:i], op) {
				v.Proof = append(v.Proof, r.Describe(op))
			}
		}
		return v
	})
}
