package command

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has EVAL and EVAL_RO. Their arguments are the source, the number of keys that the user has declared, and
// ARGV. A script that declares none has one key all the same, which only says where it runs.

// MaxScriptBytes bounds a source, which travels with each call.
const MaxScriptBytes = 256 << 10

// Interpreter runs scripts. Only servers link one.
type Interpreter interface {
	// Run writes one reply, unless the request has stopped.
	Run(*Script)
}

// Guard hears of what a command is about to use, beyond what its request has shown. It may stop the request.
type Guard interface {
	// Reach comes before each use of a key that the script has not declared.
	Reach(key []byte)
	// UseTime comes before each use of the time of day.
	UseTime(startsLife bool)
	// ReachAll is Reach for every key of a numbered database.
	ReachAll(shard.Database)
	// ListKeys does that too, and visits their names. One that is not certain may have no row.
	ListKeys(_ shard.Database, visit func(name []byte, certain bool) bool)
}

// Scripting is what a Runner needs for scripts, and to list a database. Without an Interpreter it refuses them.
type Scripting struct {
	Interpreter Interpreter
	Guard       Guard
	Shards      int
}

// Script is one run of a script.
type Script struct {
	Source          []byte
	Keys, Arguments [][]byte
	ReadOnly        bool // The interpreter may set it too.
	Reply           *Writer

	runner   *Runner
	home     []byte // A key of its shard.
	database shard.Database
	within   *shard.Confinement
	stored   [][]byte // The keys that it has declared.
	declared map[string]bool
	clock    Clock // The runner's own.
	now      shard.WallTime
}

func (c *Command) splitScript(words [][]byte) (Call, *wire.Refusal) {
	source, rest := words[0], words[2:]
	switch n, ok := ParseInteger(words[1]); {
	case !ok:
		return Call{}, ErrNotInteger
	case n < 0:
		return Call{}, invalid("Number of keys can't be negative")
	case n > int64(len(rest)):
		return Call{}, invalid("Number of keys can't be greater than number of args")
	case len(source) > MaxScriptBytes:
		return Call{}, ErrScriptSize(len(source))
	case n == 0:
		return Call{c, [][]byte{{}}, words}, nil
	default:
		return Call{c, rest[:n], slices.Concat(words[:2], rest[n:])}, nil
	}
}

// ErrScriptSize refuses a source.
func ErrScriptSize(bytes int) *wire.Refusal {
	return wire.Refuse(wire.TooLarge, "a script has %d bytes; the limit is %d", bytes, MaxScriptBytes)
}

// ReachesFurther reports that the command may use keys which it does not name.
func (c *Command) ReachesFurther() bool {
	return c != nil && (c.Keys == ScriptKeys || c.Keys == WholeDatabase)
}

// ReachesFurther is the same for an encoded command.
func ReachesFurther(command shard.Command) bool {
	return byName[string(command.Name())].ReachesFurther()
}

// RunsScript reports that the command is EVAL or EVAL_RO.
func (c *Command) RunsScript() bool { return c != nil && c.Keys == ScriptKeys }

// IsScript is RunsScript for an encoded command.
func IsScript(command shard.Command) bool { return byName[string(command.Name())].RunsScript() }

// NamesNoKey reports that the call's one key only says where it runs.
func (c Call) NamesNoKey() bool {
	if !c.RunsScript() {
		return false
	}
	count, _, _ := cutConfinement(c.Arguments[1])
	return string(count) == "0"
}

// eval keeps the changes that a script has made before an error, as Redis does. So that error is its reply, and no refusal.
func eval(r *Runner) *wire.Refusal {
	switch {
	case r.Scripting.Interpreter == nil:
		return invalid("this server runs no scripts")
	case len(r.args[0]) > MaxScriptBytes:
		return ErrScriptSize(len(r.args[0]))
	}
	within, bad := confinementOf(r.args)
	if bad != nil {
		return bad
	}
	reply := r.out.Writer
	s := &Script{
		Source: r.args[0], Keys: r.keys, Arguments: r.args[2:], ReadOnly: r.command.Has(Reads), Reply: &reply,
		runner: r, home: r.keys[0], clock: r.Clock, stored: r.keys, database: shard.DatabaseOf(r.keys[0]), within: within,
	}
	if (Call{r.command, r.keys, r.args}).NamesNoKey() {
		s.Keys, s.stored = nil, nil
	}
	if s.database != 0 {
		s.Keys = make([][]byte, len(s.stored))
		for i, key := range s.stored {
			s.Keys[i] = shard.NameOf(key)
		}
	}
	r.Clock = (*scriptClock)(s)
	r.Scripting.Interpreter.Run(s)
	r.Clock, r.out.Writer, r.Varies = s.clock, reply, true
	return nil
}

// Spend charges the script's own work, and reports whether it may go on.
func (s *Script) Spend(visits int) bool { return s.runner.spend(visits) }

// Stop ends the request, whose effects are then void.
func (s *Script) Stop() { s.runner.Stop() }

// InsistOnWaiting reports whether the script may wait for others. A first try, which has less than a whole
// budget, may hold up a node or a connection. So that is stopped, as if it had been too long.
func (s *Script) InsistOnWaiting() bool {
	if s.runner.budget.Visits < shard.MaxWriteVisits {
		s.Stop()
	}
	return !s.runner.Stopped()
}

// OwesCompilation reports, once for each source, that a request with a whole budget must pay for compiling it even
// if it is cached. Or else the cache would decide the verdict. A first try has no verdict, and so owes nothing.
func (s *Script) OwesCompilation() bool {
	r := s.runner
	if r.budget.Visits < shard.MaxWriteVisits || r.compiled[string(s.Source)] {
		return false
	}
	if r.compiled == nil {
		r.compiled = map[string]bool{}
	}
	r.compiled[string(s.Source)] = true
	return true
}

// Random returns a seed.
func (s *Script) Random() uint64 { return s.runner.random.Uint64() }

// Now is for TIME.
func (s *Script) Now() shard.WallTime { return s.runner.tellTime() }

// scriptClock is the Clock of a script's commands. All of a script runs at one moment.
type scriptClock Script

func (s *scriptClock) Now() shard.WallTime {
	s.runner.Scripting.Guard.UseTime(false)
	if s.now == 0 {
		s.now = s.clock.Now()
	}
	return s.now
}

// Parts of errors, by which EndedByLack knows them.
const (
	unknownInScript = "Unknown command called from script"
	inOtherShard    = "in another shard than"
	withoutShard    = "the script has declared no key, so it has no shard"
)

var (
	errNotInScript = invalid(unknownInScript)
	errScriptArity = invalid("Wrong number of args calling command from script")
	errScriptReads = invalid("Write commands are not allowed from read-only scripts.")
)

// EndedByLack reports that a script's reply is the error of a call that Redis may have run: of a command that Cascade
// lacks, or on a key outside the script's shard.
func EndedByLack(reply []byte) bool {
	holds := func(text string) bool { return bytes.Contains(reply, []byte(text)) }
	return len(reply) > 0 && reply[0] == '-' && (holds(unknownInScript) || holds(inOtherShard) || holds(withoutShard))
}

// MayCall says whether the script has the right to a command.
func (s *Script) MayCall(name []byte) (allowed, known bool) {
	c := s.named(name)
	return c != nil && (!s.ReadOnly || c.Has(Reads)), c != nil
}

func (*Script) named(name []byte) *Command {
	if c := Named(name); c != nil && !c.RunsScript() && !c.Has(Internal) {
		return c
	}
	if i := slices.IndexFunc(onlyInScripts, func(c Command) bool { return Is(name, c.Name) }); i >= 0 {
		return &onlyInScripts[i]
	}
	return nil
}

// Call runs a command, and returns its reply or its error in RESP. That is the caller's own, and nil once the request
// has stopped. The words must never change.
func (s *Script) Call(words [][]byte, dialect shard.Dialect) []byte {
	var reply []byte
	call, bad := s.admit(words)
	if bad == nil && s.forwards(call) {
		reply, bad = s.forward(messageOf(call))
	} else if bad == nil {
		reply, bad = s.runner.Nest(call, dialect)
	}
	switch {
	case !s.runner.spend(0):
		return nil
	case bad != nil:
		var o Writer
		o.Failure(bad.Error())
		return o.Buf
	}
	return reply
}

// admit checks what a server checks of a client's own command.
func (s *Script) admit(words [][]byte) (Call, *wire.Refusal) {
	c := s.named(words[0])
	switch {
	case c == nil:
		return Call{}, errNotInScript
	case !c.takes(len(words)):
		return Call{}, errScriptArity
	case s.ReadOnly && c.Has(Writes):
		return Call{}, errScriptReads
	}
	call, bad := c.Split(words[1:])
	if bad == nil && !c.Has(namesChannel) {
		var ok bool
		if call.Keys, ok = s.database.StoreAll(call.Keys); !ok {
			bad = wire.ErrOtherDatabase
		}
	}
	if bad == nil {
		bad = s.confine(call)
	}
	for i := 0; bad == nil && i < len(call.Keys) && c.Keys != WholeDatabase && s.runner.spend(min(i, 1)); i++ {
		bad = s.admitKey(call, call.Keys[i])
	}
	if bad == nil && call.mayWriteTime() {
		s.runner.Scripting.Guard.UseTime(false)
	}
	return call, bad
}

func (s *Script) admitKey(c Call, key []byte) *wire.Refusal {
	shards, home := s.runner.Scripting.Shards, key
	if c.Has(namesChannel) {
		home = messageOf(c).Home()
	}
	switch {
	case s.declares(home) && !shard.Reserved(key):
		return nil
	case len(shard.NameOf(key)) > shard.MaxKeyBytes:
		return wire.ErrKeySize(len(shard.NameOf(key)))
	case shard.Reserved(key):
		return wire.ErrReserved
	case s.forwards(c):
	case len(s.Keys) == 0 && s.database == 0 && shards > 1:
		return invalid(withoutShard+" in which to find %.*q; pass its keys in KEYS", MaxQuotedBytes, key)
	case shard.Of(home, shards) != shard.Of(s.home, shards) && s.database != 0:
		return invalid("the channel %.*q is "+inOtherShard+" this database; publish outside the script", MaxQuotedBytes, key)
	case shard.Of(home, shards) != shard.Of(s.home, shards):
		return invalid("the script's keys are "+inOtherShard+" %.*q; give them all a common {tag}, or SELECT a numbered database", MaxQuotedBytes, key)
	case !c.Has(namesChannel):
		s.runner.Scripting.Guard.Reach(key)
	}
	return nil
}

func (s *Script) declares(key []byte) bool {
	const searched = 16
	if len(s.stored) <= searched {
		return slices.ContainsFunc(s.stored, func(declared []byte) bool { return bytes.Equal(declared, key) })
	}
	if s.declared == nil {
		s.declared = make(map[string]bool, len(s.stored))
		for _, declared := range s.stored {
			s.declared[string(declared)] = true
		}
	}
	return s.declared[string(key)]
}

// onlyInScripts has the commands that a server answers by itself when a client sends them.
var onlyInScripts = []Command{
	{"publish", 3, OneKey, shard.Level5, Writes | namesChannel, planner(publish)},
	{"spublish", 3, OneKey, shard.Level5, Writes | namesChannel, planner(publish)},
	{"flushdb", -1, WholeDatabase, shard.Level5, Writes, inDatabase(flush)},
	{"ping", -1, noKeys, shard.Level5, Reads, action(echo)},
	{"echo", 2, noKeys, shard.Level5, Reads, action(echo)},
}

// publish replies 0, since a primary knows of no subscribers.
func publish(c Call) (Plan, *wire.Refusal) {
	return Plan{Ops: []shard.Op{messageOf(c).Op()}, Reply: func(o *Writer, _ Found) { o.Integer(0) }}, nil
}

func echo(r *Runner) *wire.Refusal {
	switch len(r.args) {
	case 0:
		r.out.Status("PONG")
	case 1:
		r.out.Bulk(r.args[0])
	default:
		return ErrArity(r.command.Name)
	}
	return nil
}
