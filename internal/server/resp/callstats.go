package resp

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Commands are counted by name and by token. A connection counts in memory of its own, which a census empties
// into the server's totals. So a read touches no cache line that another processor writes.

// commandNumber is a handler's place in commandNames.
type commandNumber uint16

// commandNames has the names of all handlers. It bounds the labels of the metrics.
var commandNames []string

const (
	// callSlots is how many commands a connection counts side by side. One that needs a slot which is taken empties it.
	callSlots = 8
	// A slot has a commandNumber above countBits of a count.
	countBits = 48
	countMask = 1<<countBits - 1
)

// callCounts are a connection's calls that the totals lack. Only the connection adds to them, and anyone may drain them.
type callCounts struct {
	slots  [callSlots]atomic.Uint64
	rights atomic.Pointer[auth.Rights] // Whose they are.
}

// commandTotals are a server's counts of one command.
type commandTotals struct{ calls, rejected atomic.Uint64 }

// countCalls notes that the connection has taken a command some times.
func (c *conn) countCalls(cmd *handler, calls int) {
	counts := &c.card.calls
	slot, empty := &counts.slots[cmd.number%callSlots], uint64(cmd.number)<<countBits
	if slot.Load()&^countMask != empty {
		counts.credit(c.server, slot.Swap(empty))
	}
	slot.Add(uint64(calls))
}

// countHeld is countCalls for the reads that a turn has answered.
func (c *conn) countHeld(reads []heldRead) {
	for len(reads) > 0 {
		run := 1
		for run < len(reads) && reads[run].cmd == reads[0].cmd {
			run++
		}
		c.countCalls(reads[0].cmd, run)
		reads = reads[run:]
	}
}

// countRejected notes that the present command gets an error in place of a run.
func (c *conn) countRejected(why *wire.Refusal) {
	if why.Code == wire.NoPerm {
		c.login.rights.CountDenial()
	}
	if a := c.parser.args; len(a) > 0 {
		if cmd := lookUp(a[0]); cmd != nil {
			c.server.totals[cmd.number].rejected.Add(1)
		}
	}
}

// countFor makes the further calls those of another token.
func (k *callCounts) countFor(s *Server, rights *auth.Rights) {
	if k.rights.Load() != rights {
		k.drain(s)
		k.rights.Store(rights)
	}
}

func (k *callCounts) drain(s *Server) {
	for i := range k.slots {
		if slot := &k.slots[i]; slot.Load()&countMask != 0 {
			k.credit(s, slot.And(^uint64(countMask)))
		}
	}
}

// credit adds what a slot has held to the totals.
func (k *callCounts) credit(s *Server, slot uint64) {
	if calls := slot & countMask; calls != 0 {
		s.totals[slot>>countBits].calls.Add(calls)
		k.rights.Load().CountRequests(calls)
	}
}

// CommandStats are the counts of one command, since the server started.
type CommandStats struct {
	Name     string
	Calls    uint64 // With those that were rejected.
	Rejected uint64 // For their words, the token's rights or a limit.
}

// CommandStats returns those of each command that has come, by name. It also brings the tokens' counts up to date.
func (s *Server) CommandStats() (stats []CommandStats) {
	s.takeCensus()
	for number, name := range commandNames {
		if totals := &s.totals[number]; totals.calls.Load() > 0 {
			stats = append(stats, CommandStats{name, totals.calls.Load(), totals.rejected.Load()})
		}
	}
	slices.SortFunc(stats, func(a, b CommandStats) int { return strings.Compare(a.Name, b.Name) })
	return stats
}

// describeCommands returns the lines of INFO commandstats. Tools need its times, and no single command is timed.
func (s *Server) describeCommands() string {
	var lines []string
	for _, c := range s.CommandStats() {
		lines = append(lines, fmt.Sprintf("cmdstat_%s:calls=%d,usec=0,usec_per_call=0.00,rejected_calls=%d,failed_calls=0", c.Name, c.Calls-min(c.Rejected, c.Calls), c.Rejected))
	}
	return strings.Join(lines, "\n")
}
