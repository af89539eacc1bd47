package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/storage/folder"
)

// stopGrace is how long a process gets after SIGTERM. A node drains for two
// seconds at most.
const stopGrace = 4 * time.Second

// Process is a node or a control member. It dies with the program that started
// it. Its methods are safe for concurrent use, and those that send a signal do
// nothing once it has ended.
type Process struct {
	Name string
	Dir  string   // Its data.
	Log  string   // The file that gets its output.
	Argv []string // Runs it again, from any folder.

	faults string // The path of its rules, or empty.

	mu  sync.Mutex
	run *run
}

// run is one life of a Process.
type run struct {
	process *os.Process
	exited  chan struct{}
	err     error // Set before exited is closed.
	// Guarded by Process.mu.
	stopped bool // Its end was asked for.
	paused  bool
}

func (r *run) alive() bool {
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

// Restart kills the process if it is alive, and starts it again. It does not
// wait until the process is ready.
func (p *Process) Restart() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		_ = p.run.process.Kill()
		<-p.run.exited
	}
	if err := os.MkdirAll(filepath.Dir(p.Log), 0o750); err != nil {
		return err
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()

	r, started := &run{exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err == nil {
			r.err = cmd.Wait()
			close(r.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	r.process, p.run = cmd.Process, r
	return nil
}

// state returns a copy of the latest run's fields, but for its error.
func (p *Process) state() run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return run{process: p.run.process, exited: p.run.exited, stopped: p.run.stopped, paused: p.run.paused}
}

// PID returns the process id of the latest run.
func (p *Process) PID() int { return p.state().process.Pid }

// Exited returns a channel that is closed when the latest run ends.
func (p *Process) Exited() <-chan struct{} { return p.state().exited }

// Alive reports whether the process is running or paused.
func (p *Process) Alive() bool {
	r := p.state()
	return r.alive()
}

// signal returns the run that it signalled, or nil if there has been none.
func (p *Process) signal(sig syscall.Signal) *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil {
		return nil
	}
	p.run.paused = sig == syscall.SIGSTOP
	p.run.stopped = p.run.stopped || sig == syscall.SIGKILL || sig == syscall.SIGTERM || sig == Dismissal
	_ = p.run.process.Signal(sig) // It fails only if the process has ended.
	return p.run
}

// Kill sends SIGKILL, and waits until the process is gone.
func (p *Process) Kill() {
	if r := p.signal(syscall.SIGKILL); r != nil {
		<-r.exited
	}
}

// CutPower is Kill, after which the machine has also forgotten the note of a node's folder.
// The kernel keeps what the process had written and not synced.
func (p *Process) CutPower() error {
	p.Kill()
	return folder.ForgetNote(p.Dir)
}

// Terminate sends SIGTERM, and waits until the process is gone. It kills one
// that takes more than a few seconds.
func (p *Process) Terminate() { p.stop(syscall.SIGTERM) }

// Dismissal asks a server for a clean stop, and never counts as the second signal that ends it at
// once. A supervisor passes it on, since whoever stops the supervisor may signal its children too.
const Dismissal = syscall.SIGUSR1

func (p *Process) stop(sig syscall.Signal) {
	r := p.signal(sig)
	if r == nil {
		return
	}
	p.Resume()
	select {
	case <-r.exited:
	case <-time.After(stopGrace):
		_ = r.process.Kill()
		<-r.exited
	}
}

// Pause freezes the process with SIGSTOP, and returns once it runs no more.
func (p *Process) Pause() { PauseTogether(p) }

// Resume ends a pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Crash returns an error with the end of the log if the latest run ended without
// a call of Kill or Terminate, and otherwise nil.
func (p *Process) Crash() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run.alive() || p.run.stopped {
		return nil
	}
	return fmt.Errorf("%s ended (%s); its log, %s, ends with:\n%s", p.Name, p.run.outcome(), p.Log, p.LogTail())
}

// Outcome says how the latest run ended, or "running".
func (p *Process) Outcome() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run.outcome()
}

func (r *run) outcome() string {
	switch {
	case r.alive():
		return "running"
	case r.err == nil:
		return "exit status 0"
	}
	return r.err.Error()
}
