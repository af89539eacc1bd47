package node

import (
	"time"

	"golang.org/x/time/rate"
)

// bugsLogged keeps a client that repeats a request from filling the log with its stack.
var bugsLogged = rate.Sometimes{First: 3, Interval: 10 * time.Second}

// noteBug raises the alarm for a request whose evaluation has panicked. It is a command.OnBug.
func (n *node) noteBug(err error) {
	n.reads.bugs.Add(1)
	bugsLogged.Do(func() {
		go n.Logger.Error("a request has met a bug in Cascade, and has had no effect", "error", err) // A step must not wait for the log.
	})
}
