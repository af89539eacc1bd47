package script

import (
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Interpreter implements command.Interpreter. It runs any number of scripts at once.
type Interpreter struct {
	scriptBytes int
	programs    *cache[*program]
	lastMoment  atomic.Int64 // In microseconds.
}

// New returns an interpreter in which one script may allocate scriptBytes, and compiled ones take cacheBytes.
func New(scriptBytes, cacheBytes int) *Interpreter {
	return &Interpreter{scriptBytes: scriptBytes, programs: newCache[*program](cacheBytes)}
}

// ScriptBytes returns what one script may allocate.
func (in *Interpreter) ScriptBytes() int { return in.scriptBytes }

// Run implements command.Interpreter. A panic goes on to the request's command.OnBug.
func (in *Interpreter) Run(request *command.Script) {
	p, cached := in.programs.get(request.Source)
	owes := request.OwesCompilation()
	if cached && owes && !request.Spend(p.bytes()/command.BytesPerVisit) {
		return
	}
	if !cached {
		if p = compile(request.Source, request); p == nil {
			return
		}
		if p.bytes() <= in.programs.mostBytes {
			in.programs.put(request.Source, p, p.bytes())
		}
	}
	if p.problem != "" {
		request.Reply.Failure(p.problem)
		return
	}
	request.ReadOnly = request.ReadOnly || p.readOnly
	in.run(request, p.main)
}

// moment turns a time in milliseconds into one in microseconds that no other script has had.
// Limiters use the microseconds of TIME as the names of members, and would count two requests as one.
func (in *Interpreter) moment(now shard.WallTime) int64 {
	const mostAhead = 1_000_000 // Beyond this, the clock has been set back.
	for micros := int64(now) * 1000; ; {
		last, next := in.lastMoment.Load(), micros
		if last >= micros && last < micros+mostAhead {
			next = last + 1
		}
		if in.lastMoment.CompareAndSwap(last, next) {
			return next
		}
	}
}
