package script

import (
	"context"
	"errors"
	"reflect"

	lua "github.com/yuin/gopher-lua"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// steps measure a script's work. One is an instruction, and takes about 20 ns.
type steps int

const (
	stepsPerVisit steps = 128
	// maxSteps is for one script, beside what its commands visit.
	maxSteps = shard.MaxWriteVisits * stepsPerVisit
	// scannedBytesPerStep is for comparing, hashing and searching, which allocate nothing.
	scannedBytesPerStep = 16
	// allocatedBytesPerStep makes memory cost the same as the values that a command looks up.
	allocatedBytesPerStep = command.BytesPerVisit / int(stepsPerVisit)
)

// About what gopher-lua allocates, in bytes.
const (
	tableBytes    = 160
	slotBytes     = 40  // A value in an array that grows, with a number in it.
	fieldBytes    = 200 // A key of a table, in its map and in both indexes.
	firstMapBytes = 500
	functionBytes = 200
	stringBytes   = 16 // Beside its own.
)

// meter charges a script's work to its request. It is the context of every Lua thread, because
// the virtual machine offers no other hook: it calls Done before each instruction.
type meter struct {
	context.Context
	request   *command.Script
	owed      steps // Done, and not yet charged.
	left      steps // Of the script's own limit, which a read's budget would pass.
	freeBytes int   // Freed memory is not given back.
	stopped   bool
	// instruction is what each costs. That rises once the script has built something that any of them may have to walk.
	instruction steps
	upvalues    int // Captured since the open ones were last counted.
}

// handledInstruction is the cost once there is a metatable, and so perhaps a chain of them.
const handledInstruction steps = 6

// noteUpvalues follows the making of a function. Each return walks all the open upvalues of its thread, which only reflection shows.
func (f frame) noteUpvalues(captured int) {
	const countAfter, walkedPerStep = 128, 8
	f.upvalues += captured
	if f.upvalues < countAfter {
		return
	}
	open := steps(0)
	for link := reflect.ValueOf(f.LState).Elem().FieldByName("uvcache"); !link.IsNil(); link = link.Elem().Field(0) {
		open++
	}
	f.upvalues, f.instruction = 0, max(f.instruction, open/walkedPerStep)
	f.work(open)
}

var (
	errStopped = errors.New("the script has passed its budget")
	closed     = make(chan struct{})
)

func init() { close(closed) }

// Done implements context.Context.
func (m *meter) Done() <-chan struct{} {
	if m.spend(m.instruction) {
		return nil
	}
	return closed
}

// Err implements context.Context.
func (*meter) Err() error { return errStopped }

// spend reports whether the script may go on.
func (m *meter) spend(n steps) bool {
	m.owed += n
	if m.owed >= stepsPerVisit {
		m.settle()
	}
	return !m.stopped
}

func (m *meter) settle() {
	visits := m.owed / stepsPerVisit
	m.owed %= stepsPerVisit
	m.left -= visits * stepsPerVisit
	if m.left < 0 || !m.request.Spend(int(visits)) {
		m.stop()
	}
}

// stop ends the request, whose effects are then void. No pcall catches that.
func (m *meter) stop() {
	m.stopped = true
	m.request.Stop()
}

// work charges some steps, and returns only if the script may go on.
func (f frame) work(n steps) {
	if !f.spend(n) {
		f.Error(lua.LNil, 0)
	}
}

// scan charges for going over some bytes.
func (f frame) scan(bytes int) { f.work(steps(bytes / scannedBytesPerStep)) }

// allocate charges for memory.
func (f frame) allocate(bytes int) {
	f.freeBytes -= bytes
	if f.freeBytes < 0 {
		f.stop()
	}
	f.work(steps(bytes / allocatedBytesPerStep))
}

// buffer collects a string, and charges for its room before it grows.
type buffer struct {
	frame frame
	bytes []byte
}

// room returns the bytes so far, behind which n more can be appended.
func (b *buffer) room(n int) []byte {
	if need := len(b.bytes) + n; need > cap(b.bytes) {
		const least = 64
		size := max(need, 2*cap(b.bytes), least)
		b.frame.allocate(size)
		b.bytes = append(make([]byte, 0, size), b.bytes...)
	}
	return b.bytes
}

func (b *buffer) add(text string)       { b.bytes = append(b.room(len(text)), text...) }
func (b *buffer) addBytes(more ...byte) { b.bytes = append(b.room(len(more)), more...) }

// value ends the buffer's use.
func (b *buffer) value() lua.LValue { return stringOf(b.bytes) }
