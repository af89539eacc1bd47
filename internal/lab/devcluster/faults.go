package devcluster

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// faultPatience is how long a process may take to notice a fault, on however busy a machine.
const faultPatience = 20 * time.Second

// SetFaults replaces the node's fault rules, and returns once they are in force.
func (n *Node) SetFaults(rules fault.Rules) error {
	if err := n.OrderFaults(rules); err != nil {
		return err
	}
	return n.AwaitFaults()
}

// OrderFaults is SetFaults without the wait, so that several nodes can get their rules at the same moment.
func (n *Node) OrderFaults(rules fault.Rules) error {
	if n.faults == "" {
		return errors.New("the cluster was started without faults")
	}
	return fault.Write(n.faults, rules)
}

// AwaitFaults waits until the node's rules are in force. It does not wait for a node that is paused or gone.
func (n *Node) AwaitFaults() error {
	if !soon(func() bool { return !n.running() || fault.InForce(n.faults) }) {
		return fmt.Errorf("%s has not taken its fault rules after %v", n.ID, faultPatience)
	}
	return nil
}

// PauseTogether freezes processes with SIGSTOP, so that none reacts to another's silence. It returns
// once they run no more, since the signal takes a while to reach every thread.
func PauseTogether(processes ...*Process) {
	runs := make([]*run, len(processes))
	for i, p := range processes {
		runs[i] = p.signal(syscall.SIGSTOP)
	}
	for i, r := range runs {
		soon(func() bool { return r == nil || !r.alive() || processes[i].running() || stands(r.process.Pid) })
	}
}

func (p *Process) running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run != nil && p.run.alive() && !p.run.paused
}

func soon(holds func() bool) bool {
	for deadline := time.Now().Add(faultPatience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
