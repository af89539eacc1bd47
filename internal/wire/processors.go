package wire

import "time"

// ProcessorTimes says how a node has fared on the processors that it may use. Each time is a total,
// so only the difference between two readings of the same Processors means anything.
type ProcessorTimes struct {
	// Processors names them. Nodes that give the same name share them all.
	Processors string `json:"processors"`
	Count      int    `json:"count"`
	// Lived, Ran and Queued are the process's: its age, and how long its threads have run and have waited to run.
	Lived  time.Duration `json:"lived_ns"`
	Ran    time.Duration `json:"ran_ns"`
	Queued time.Duration `json:"queued_ns"`
	// Worked and Stolen are those processors': how long they have run any program, and have waited for their hypervisor.
	Worked time.Duration `json:"worked_ns"`
	Stolen time.Duration `json:"stolen_ns"`
	// Restarted says that the node had run before this process.
	Restarted bool `json:"restarted,omitempty"`
}

// Since returns the times after an earlier reading. It reports false if the process has restarted or has other processors.
func (t ProcessorTimes) Since(before ProcessorTimes) (ProcessorTimes, bool) {
	same := t.Count > 0 && t.Processors == before.Processors && t.Lived >= before.Lived
	t.Lived -= before.Lived
	t.Ran = max(0, t.Ran-before.Ran)
	t.Queued = max(0, t.Queued-before.Queued) // A thread that ends takes its waits with it.
	t.Worked -= before.Worked
	t.Stolen -= before.Stolen
	return t, same
}

// Taken returns the share of the processors' time that was not idle.
func (t ProcessorTimes) Taken() float64 {
	return float64(t.Worked+t.Stolen) / float64(t.Lived) / float64(t.Count)
}
