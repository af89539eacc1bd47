package clock

import (
	"context"
	"time"
)

// Alarm wakes one goroutine by a timer of the kernel, where there is one. In a mostly idle process, one of Go's own
// comes up to a millisecond late, and costs four wake-ups: two of the poller and two of the runtime's monitor.
// But a process whose processors are all busy may notice an Alarm 10 ms late, as it does a packet.
type Alarm interface {
	// Set replaces the time that was set.
	Set(after time.Duration)
	// Wait returns true once that time has come, or false after Close.
	Wait() bool
	Close()
}

// runtimeAlarm stands in where the kernel gives no timer.
type runtimeAlarm struct {
	timer  *time.Timer
	closed <-chan struct{}
	close  func()
}

func newRuntimeAlarm() Alarm {
	open, cancel := context.WithCancel(context.Background())
	a := runtimeAlarm{time.NewTimer(time.Hour), open.Done(), cancel}
	a.timer.Stop()
	return a
}

func (a runtimeAlarm) Set(after time.Duration) { a.timer.Reset(after) }
func (a runtimeAlarm) Close()                  { a.close() }

func (a runtimeAlarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
