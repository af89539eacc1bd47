package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// faultPatience is how long a process may take to notice a fault, on however busy a machine.
const faultPatience = 20 * time.Second

// takeFaults gives the process a file of rules in a cluster's folder.
func (p *Process) takeFaults(root string) {
	p.faults = filepath.Join(root, "faults", p.Name+".json")
	p.flags("faults", p.faults)
}

// start starts the process with no faults in force.
func (p *Process) start() error {
	if p.faults != "" {
		if err := errors.Join(os.MkdirAll(filepath.Dir(p.faults), 0o750), p.OrderFaults(fault.Rules{})); err != nil {
			return err
		}
	}
	return p.Restart()
}

// SetFaults replaces a node's or a gateway's fault rules, and returns once they are in force.
func (p *Process) SetFaults(rules fault.Rules) error {
	if err := p.OrderFaults(rules); err != nil {
		return err
	}
	return p.AwaitFaults()
}

// OrderFaults is SetFaults without the wait, so that several nodes can get their rules at the same moment.
func (p *Process) OrderFaults(rules fault.Rules) error {
	if p.faults == "" {
		return errors.New("the cluster was started without faults")
	}
	return fault.Write(p.faults, rules)
}

// AwaitFaults waits until the rules are in force. It does not wait for a process that is paused or gone.
func (p *Process) AwaitFaults() error {
	if !soon(func() bool { return !p.running() || fault.InForce(p.faults) }) {
		return fmt.Errorf("%s has not taken its fault rules after %v", p.Name, faultPatience)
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
