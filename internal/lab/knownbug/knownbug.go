// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

// ReportVariable names a file to which each marked test adds a line, since `go test` hides what a passing test prints.
const ReportVariable = "CASCADE_KNOWN_BUGS"

// Bug takes the failures that an open bug causes. They are logged, and the test still passes.
type Bug struct {
	testing.TB
	shown atomic.Bool
}

// Open marks t as the test of the bug in journal/bugs/<name>.md. Report the bug on the
// result, and a broken set-up on t, which fails as usual.
func Open(t testing.TB, name string) *Bug {
	b := &Bug{TB: t}
	t.Cleanup(func() {
		verdict := "did not show"
		switch {
		case b.shown.Load():
			verdict = "showed"
		case t.Failed() || t.Skipped():
			verdict = "was not tried"
		}
		line := fmt.Sprintf("known bug %s %s in %s", name, verdict, t.Name())
		t.Log(line)
		if err := report(line); err != nil {
			t.Error(err)
		}
	})
	return b
}

func report(line string) error {
	path := os.Getenv(ReportVariable)
	if path == "" {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = fmt.Fprintln(f, line)
	return err
}

// Fail notes that the bug has shown.
func (b *Bug) Fail() { b.shown.Store(true) }

// FailNow notes that the bug has shown, and ends the test.
func (b *Bug) FailNow() {
	b.Fail()
	b.SkipNow()
}

func (b *Bug) Error(args ...any) {
	b.Helper()
	b.Log(args...)
	b.Fail()
}

// Errorf logs how the bug has shown.
func (b *Bug) Errorf(format string, args ...any) {
	b.Helper()
	b.Error(fmt.Sprintf(format, args...))
}

// Fatal logs how the bug has shown, and ends the test.
func (b *Bug) Fatal(args ...any) {
	b.Helper()
	b.Log(args...)
	b.FailNow()
}

// Fatalf logs how the bug has shown, and ends the test.
func (b *Bug) Fatalf(format string, args ...any) {
	b.Helper()
	b.Fatal(fmt.Sprintf(format, args...))
}
