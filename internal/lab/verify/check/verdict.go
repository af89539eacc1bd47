package check

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Rule is one thing that is checked.
type Rule int

// The rules. docs/guarantees.md explains each.
const (
	Durable Rule = iota
	UniquePositions
	ExactReads
	NoDirtyReads
	AppliedOnce
	Sessions
	Fresh
	Linearizable
	FeedComplete
	PipelineOrder
	Queues
	Dumps
	Expiry
	WriteGaps
	CopiesAgree
	WellFormed
	Assertions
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
