package lua

// Steps measure work. One is an operator or a statement, and takes up to about 20 ns.
type Steps int

const (
	// StepsPerVisit is the unit in which a Host is charged.
	StepsPerVisit Steps = 128
	// scannedBytesPerStep is for comparing, hashing and searching, which allocate nothing.
	scannedBytesPerStep = 16
	// allocatedBytesPerStep makes memory cost the same as the values that a command looks up.
	allocatedBytesPerStep = 5
)

// About what things take, in bytes.
const (
	tableBytes   = 112
	slotBytes    = 40  // A value in an array that grows, with a number or the head of a string in it.
	fieldBytes   = 160 // A key and its value, and their place in an index.
	captureBytes = 48  // A cell, its value, and a function's pointer to it.
	levelBytes   = 160 // Of Go's stack, for a level of a tree that is being walked.
	// FunctionBytes is for a function, beside what it captures.
	FunctionBytes = 64
	// StringBytes is for a string, beside its own bytes.
	StringBytes = 16
)

// Limits are what one run may use.
type Limits struct {
	Steps Steps
	Bytes int // Freed memory is not given back.
}

// meter charges a run's work to its host.
type meter struct {
	owed, paid Steps
	limits     Limits
	allocated  int
	// The most that the stacks have held. Their room is used again, so only growth is charged.
	mostLevels, mostSlots int
}

// Work charges some steps, and returns only if the run may go on.
func (m *Machine) Work(n Steps) {
	m.owed += n
	if m.owed >= StepsPerVisit {
		m.settle()
	}
}

func (m *Machine) settle() {
	visits := m.owed / StepsPerVisit
	m.owed %= StepsPerVisit
	m.paid += visits * StepsPerVisit
	if m.paid > m.limits.Steps || !m.Host.Spend(int(visits)) {
		m.Stop()
	}
}

// Worked returns the steps so far.
func (m *Machine) Worked() Steps { return m.paid + m.owed }

// Scan charges for going over some bytes.
func (m *Machine) Scan(bytes int) { m.Work(Steps(bytes / scannedBytesPerStep)) }

// Allocate charges for memory.
func (m *Machine) Allocate(bytes int) {
	if bytes > m.limits.Bytes-m.allocated {
		m.Stop()
	}
	m.allocated += bytes
	m.Work(Steps(bytes / allocatedBytesPerStep))
}

// descend charges for a call that walks some levels of a tree, and has some slots.
func (m *Machine) descend(levels, slots int) {
	m.now.levels += levels
	if m.now.levels > m.mostLevels {
		m.Allocate((m.now.levels - m.mostLevels) * levelBytes)
		m.mostLevels = m.now.levels
	}
	if slots += len(m.stack); slots > m.mostSlots {
		m.Allocate((slots - m.mostSlots) * slotBytes)
		m.mostSlots = slots
	}
}
