// Package knownbug marks a test as expected to fail, because it shows a bug that is still open,
// or a limit that the manual states.
package knownbug

import (
	"fmt"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
)

// ReportVariable names a file to which each marked test adds a line, since `go test` hides what a passing test prints.
const ReportVariable = "CASCADE_KNOWN_BUGS"

// Symptom is a regular expression for the failures that a bug causes.
type Symptom string

// Bug takes the failures that have an open bug's symptom. They are logged, and the test still passes.
// Any other failure fails the test, so that no second bug can hide behind the first.
type Bug struct {
	testing.TB
	title   string
	symptom *regexp.Regexp
	shown   atomic.Bool
}

// Always marks t as the test of the bug in journal/bugs/<name>.md, which shows in every run. The test fails
// once the bug is gone. Report the bug on the result. Report a broken set-up on t, and also a run
// that passes the test's outer limit, which says how bad the bug is known to get.
func Always(t testing.TB, name string, symptom Symptom) *Bug {
	return mark(t, openBug, name, symptom).mustShow()
}

// Sometimes is Always for a bug that depends on timing or chance. The test also passes if it does not show.
func Sometimes(t testing.TB, name string, symptom Symptom) *Bug {
	return mark(t, openBug, name, symptom)
}

// Limit is Always for a case that is no bug of Cascade's: no store survives it, a client library
// does the same to Valkey, or it loses nothing. A page of the manual states it, and links to
// journal/bugs/<name>.md. The test fails once the manual promises less than is so.
func Limit(t testing.TB, name string, symptom Symptom) *Bug {
	return mark(t, statedLimit, name, symptom).mustShow()
}

// LimitAtTimes is Limit for a case that depends on timing or chance.
func LimitAtTimes(t testing.TB, name string, symptom Symptom) *Bug {
	return mark(t, statedLimit, name, symptom)
}

type kind string

const (
	openBug     kind = "known bug"
	statedLimit kind = "stated limit"
)

func mark(t testing.TB, k kind, name string, symptom Symptom) *Bug {
	b := &Bug{TB: t, title: fmt.Sprintf("%s %s", k, name), symptom: regexp.MustCompile(string(symptom))}
	if b.symptom.MatchString("") {
		t.Fatalf("the symptom %q of %s fits every failure", symptom, name)
	}
	t.Cleanup(func() {
		line := fmt.Sprintf("%s %s in %s", b.title, b.verdict(), t.Name())
		t.Log(line)
		if err := report(line); err != nil {
			t.Error(err)
		}
	})
	return b
}

func (b *Bug) mustShow() *Bug {
	b.Cleanup(func() {
		if b.verdict() == absent {
			b.TB.Errorf("%s did not show. If it is gone, make this an ordinary test, close it in the journal, and take it out of the manual", b.title)
		}
	})
	return b
}

type verdict string

const (
	showed  verdict = "showed"
	absent  verdict = "did not show"
	untried verdict = "was not tried"
)

func (b *Bug) verdict() verdict {
	switch {
	case b.shown.Load():
		return showed
	case b.Failed() || b.Skipped():
		return untried
	}
	return absent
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

// Error logs how the bug has shown, or fails the test if that is not the bug's symptom.
func (b *Bug) Error(args ...any) {
	b.Helper()
	if !b.symptom.MatchString(fmt.Sprintln(args...)) {
		b.TB.Error(args...)
		return
	}
	b.Log(args...)
	b.shown.Store(true)
}

// Errorf is Error with a format.
func (b *Bug) Errorf(format string, args ...any) {
	b.Helper()
	b.Error(fmt.Sprintf(format, args...))
}

// Fatal is Error, and ends the test.
func (b *Bug) Fatal(args ...any) {
	b.Helper()
	b.Error(args...)
	b.SkipNow() // A test that has failed stays failed.
}

// Fatalf is Fatal with a format.
func (b *Bug) Fatalf(format string, args ...any) {
	b.Helper()
	b.Fatal(fmt.Sprintf(format, args...))
}
