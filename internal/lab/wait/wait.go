// Package wait lets a test wait for a condition, where a sleep would guess.
package wait

import (
	"errors"
	"testing"
	"time"
)

// Poll says how a package's tests wait. It also works in the virtual time of testing/synctest.
type Poll struct {
	Every time.Duration
	// For is when the test gives up. It only ends a test that hangs, so it is far above the time needed.
	For time.Duration
}

var errNotYet = errors.New("not yet")

// Until ends the test unless holds comes to report true.
func (p Poll) Until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	err := p.retry(func() error {
		if !holds() {
			return errNotYet
		}
		return nil
	})
	if err != nil {
		t.Fatalf("waited %v in vain: %s", p.For, what)
	}
}

// UntilNil ends the test with the last error of try, unless try comes to succeed.
func (p Poll) UntilNil(t testing.TB, try func() error) {
	t.Helper()
	if err := p.retry(try); err != nil {
		t.Fatalf("waited %v in vain: %v", p.For, err)
	}
}

func (p Poll) retry(try func() error) error {
	for deadline := time.Now().Add(p.For); ; time.Sleep(p.Every) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
