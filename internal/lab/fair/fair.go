// Package fair keeps a test of real processes from failing because its machine stalled.
//
// A test may fail on time only if it owns the clock, or has measured that the machine was fair.
// Run plays a test beside a probe that measures so. The test reports its checks of time on Timed(t),
// and all others on t:
//
//	fair.Run(t, func(t *testing.T) {
//		value, took := read(startCluster(t))
//		if value != "v" {
//			t.Errorf("read %q", value)
//		}
//		if took > time.Second {
//			fair.Timed(t).Errorf("the read took %v", took)
//		}
//	})
//
// The probe alone declares a run void, and the run is then repeated whether its checks of time
// passed or not. So a repeat gives a slow product no second chance. A failure on t ends the test at once.
package fair

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// mostRuns is how often a test is played, if every run is void.
const mostRuns = 3

// Run plays a test that has its processors to itself. Each run is a subtest, which must
// start all that it needs and must not call Parallel. The third void run fails the test.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	referee{watch: startProbe}.play(t, test)
}

// RunShared is Run for a test that runs beside many others, as in `go test ./...`, where no run
// may be fair. Its third run counts even if it is void, so it fails only if a check does.
func RunShared(t *testing.T, test func(*testing.T)) {
	t.Helper()
	referee{watch: startProbe, lastRunCounts: true}.play(t, test)
}

type referee struct {
	watch         func(testing.TB) (stop func() delays)
	lastRunCounts bool
}

func (r referee) play(t *testing.T, test func(*testing.T)) {
	t.Helper()
	for number := 1; number <= mostRuns; number++ {
		current := &run{counts: r.lastRunCounts && number == mostRuns}
		passed := t.Run(fmt.Sprint("run", number), func(t *testing.T) {
			current.play(t, r.watch(t), test)
			if current.void {
				t.SkipNow() // So CI lists the run, with the last line that it logged.
			}
		})
		if !passed || !current.void {
			return
		}
	}
	t.Errorf("the machine stalled in each of %d runs, so the checks of time were never judged", mostRuns)
}

// run is one playing of a test.
type run struct {
	counts bool // Whatever the probe says.
	void   bool

	mu     sync.Mutex
	judged bool
	late   []string // The checks of time that have failed.
}

// runs has each *run that is under way, by the name of its subtest.
var runs sync.Map

// play judges the run before its cleanups, which print a cluster's logs if it has failed.
func (r *run) play(t *testing.T, stopProbe func() delays, test func(*testing.T)) {
	runs.Store(t.Name(), r)
	defer func() {
		runs.Delete(t.Name())
		r.judge(t, stopProbe())
	}()
	test(t)
}

func (r *run) judge(t *testing.T, worst delays) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.judged = true
	r.void = !worst.fair() && !r.counts && !t.Failed()
	if r.void {
		t.Logf("void, with %d checks of time failed: %v", len(r.late), worst)
		return
	}
	t.Log(worst)
	for _, failure := range r.late {
		t.Error(failure)
	}
}

// hold keeps a failure until the run is judged, and reports false if that has happened.
func (r *run) hold(failure string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.judged {
		r.late = append(r.late, failure)
	}
	return !r.judged
}

// Timed returns t for a check of time: of a duration, or that nothing failed over or was refused.
// What fails on it counts unless the run is void. Never report a wrong answer or a lost write on it.
// t may be a subtest of the run. Outside any run the result is t itself, so shared helpers can use it.
func Timed(t testing.TB) testing.TB {
	for name := t.Name(); ; {
		if r, found := runs.Load(name); found {
			return timed{TB: t, run: r.(*run)}
		}
		parent := strings.LastIndexByte(name, '/')
		if parent < 0 {
			return t
		}
		name = name[:parent]
	}
}

type timed struct {
	testing.TB
	run *run
}

func (t timed) Error(args ...any) {
	t.Helper()
	failure := strings.TrimSuffix(fmt.Sprintln(args...), "\n")
	if t.run.hold(failure) {
		t.Log("a check of time failed:", failure)
		return
	}
	t.TB.Error(failure)
}

func (t timed) Errorf(format string, args ...any) {
	t.Helper()
	t.Error(fmt.Sprintf(format, args...))
}

func (t timed) Fatal(args ...any) {
	t.Helper()
	t.Error(args...)
	t.SkipNow() // The run still fails, unless it is void.
}

func (t timed) Fatalf(format string, args ...any) {
	t.Helper()
	t.Fatal(fmt.Sprintf(format, args...))
}
