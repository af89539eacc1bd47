package command

import (
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/glob"
)

// Budget is what one request may spend. All work that the size of the request does not bound
// is charged to it, in visits. See journal/request-budgets.md.
type Budget struct {
	Visits int // For all of its commands together.
	Bytes  int // Of the members that each command keeps in memory.
	// Abandoned, if set, is asked now and then whether the caller has left.
	Abandoned func() bool
}

// WriteBudget is that of a write or a transaction.
func WriteBudget() Budget { return Budget{Visits: shard.MaxWriteVisits, Bytes: shard.MaxBatchBytes} }

// ReadBudget is that of a read.
func ReadBudget() Budget { return Budget{Visits: shard.MaxReadVisits, Bytes: shard.MaxBatchBytes} }

// What other work costs, beside the visit of a member.
const (
	// BytesPerVisit of a value count as one more visit.
	BytesPerVisit = shard.MaxLookupBytes / shard.MaxWriteVisits
	// So do this many steps of matching a pattern, and this many digits of a number.
	matchStepsPerVisit = 256
	digitsPerVisit     = 32
	// extremeNumberVisits are for a number too small or too large for a normal float64, which strconv takes digit by digit.
	extremeNumberVisits = 4

	// RowsPerVisit of the deleted or hidden rows that a walk passes take as long as a visit. Those have an allowance of
	// their own, so a write may remove as many members as it may visit.
	RowsPerVisit = 16

	// visitsPerLook lie between two calls of Budget.Abandoned.
	visitsPerLook = 4096
)

// rows returns how many deleted or hidden rows a request may pass. A whole write gets about as many as it has time for,
// since each command of a script may pass much of what the earlier ones have removed.
func (b *Budget) rows() int {
	const generosity = 4
	if b.Visits == shard.MaxWriteVisits {
		return generosity * RowsPerVisit * b.Visits
	}
	return RowsPerVisit * b.Visits
}

// mostVisitsOfName is what the longest member costs.
const mostVisitsOfName = shard.MaxMemberBytes / shard.MaxKeyBytes

// visitsOf returns what a member's name costs: a visit for each KiB that it has begun.
func visitsOf(name []byte) int { return 1 + (len(name)-1)/shard.MaxKeyBytes }

// account is what is left of a Budget.
type account struct {
	budget    Budget
	visits    int // Negative once the request has stopped.
	nextLook  int // The value of visits at which Abandoned is asked.
	heldBytes int
	passed    int // Deleted and hidden rows.
	abandoned bool
	compiled  map[string]bool // The sources of scripts for whose compilation it has paid.
	outer     *account        // The request's own, while this one is a shortcut's.
}

// Begin starts a request.
func (a *account) Begin(b Budget) {
	*a = account{budget: b, visits: b.Visits, nextLook: b.Visits - visitsPerLook}
}

// Stopped reports that the request has passed its budget, or was abandoned. Its replies and its effects are void.
func (a *account) Stopped() bool { return a.visits < 0 }

// Abandoned reports that the request has stopped only because its caller has left.
func (a *account) Abandoned() bool { return a.abandoned }

// Spent returns the request's visits so far. One that has stopped has spent them all.
func (a *account) Spent() int { return a.budget.Visits - a.visits + a.passed/RowsPerVisit }

// Stop ends a request that has passed a limit.
func (a *account) Stop() { a.visits = -1 }

// spend charges some visits, and reports whether the command may go on.
func (a *account) spend(visits int) bool {
	if a.visits -= visits; a.visits <= a.nextLook && !a.Stopped() {
		a.nextLook = a.visits - visitsPerLook
		a.look()
	}
	return !a.Stopped()
}

func (a *account) look() {
	if a.abandoned = a.budget.Abandoned != nil && a.budget.Abandoned(); a.abandoned {
		a.Stop()
	}
}

// Pass charges some deleted or hidden rows, and reports whether the command may go on. A shortcut's are charged to its request.
func (a *account) Pass(rows int) bool {
	if a.outer != nil {
		if !a.outer.Pass(rows) {
			a.Stop()
		}
		return !a.Stopped()
	}
	const rowsPerLook = visitsPerLook * RowsPerVisit
	before := a.passed
	a.passed += rows
	if a.passed > a.budget.rows() {
		a.Stop()
	} else if before/rowsPerLook != a.passed/rowsPerLook && !a.Stopped() {
		a.look()
	}
	return !a.Stopped()
}

// visit charges one member.
func (a *account) visit() bool { return a.spend(1) }

// skim charges the member that has just been visited as a passed row instead. It is for a walk that only looks where members lie.
func (a *account) skim() bool {
	a.visits++
	return a.Pass(1)
}

// aside runs a shortcut on visits of its own, whose number the request's own visits bound.
// A shortcut has no shortcut of its own.
func (r *Runner) aside(visits int, shortcut func()) {
	r.own = r.account
	r.Begin(Budget{Visits: visits})
	r.outer = &r.own
	shortcut()
	r.account = r.own
}

// itemOverhead is about what a reply, or a list of picks, spends on a member beside its bytes.
const itemOverhead = 6

// hold charges a member that the command is about to keep in memory, and reports whether it may.
func (a *account) hold(it item) bool {
	if a.heldBytes += len(it.name) + len(it.value) + itemOverhead; a.heldBytes > a.budget.Bytes {
		a.Stop()
	}
	return !a.Stopped()
}

// match reports whether a name fits a pattern, and how many steps it has charged for that.
func (a *account) match(pattern, name []byte) (fits bool, steps int) {
	fits, steps = glob.Match(pattern, name, (a.visits+1)*matchStepsPerVisit)
	return a.spend(steps/matchStepsPerVisit) && fits, steps
}

// parseScore charges for a number that is slow to parse. It is for commands that take many.
func (a *account) parseScore(word []byte) (float64, bool) {
	const leastNormal = 0x1p-1022
	if !a.spend(len(word) / digitsPerVisit) {
		return 0, false
	}
	score, inRange, ok := parseFloat(word)
	if ok && (!inRange || score != 0 && math.Abs(score) <= leastNormal) {
		a.spend(extremeNumberVisits)
	}
	return score, inRange && ok
}
