package sim

import (
	"bufio"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

var (
	seedFlag   = flag.Uint64("sim.seed", 0, "run only this seed, or with -sim.for start at it")
	forFlag    = flag.Duration("sim.for", 0, "run new seeds on all cores for this long")
	randomFlag = flag.Bool("sim.random", true, "run the random tests too, and not only the stories")
	traceFlag  = flag.Bool("sim.trace", false, "print everything that happens in a story or under -sim.seed")
)

const (
	fixedSeeds  = 60
	maxFailures = 20
)

func traceOutput(t testing.TB) io.Writer {
	if !*traceFlag {
		return nil
	}
	out := bufio.NewWriter(os.Stdout)
	t.Cleanup(func() { _ = out.Flush() })
	return out
}

func TestRandom(t *testing.T) { runRandom(t, Random) }

// play runs one seed.
type play func(Seed, io.Writer) (Summary, error)

func runRandom(t *testing.T, run play) {
	if !*randomFlag {
		t.Skip("only the stories are wanted")
	}
	first, deadline := Seed(*seedFlag), time.Now().Add(*forFlag)
	more := func(seed Seed) bool { return seed <= fixedSeeds }
	switch {
	case *forFlag > 0:
		if first == 0 {
			first = Seed(rand.Uint32())
		}
		more = func(Seed) bool { return time.Now().Before(deadline) }
	case first != 0:
		if _, err := run(first, traceOutput(t)); err != nil {
			t.Fatal(err)
		}
		return
	}
	runSeeds(t, run, max(first, 1), more)
}

// runSeeds runs consecutive seeds on all cores, and logs their totals.
func runSeeds(t *testing.T, run play, first Seed, more func(Seed) bool) {
	var taken, failures atomic.Uint64
	var workers sync.WaitGroup
	var lock sync.Mutex
	var total Summary
	runs := 0
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for {
				seed := first + Seed(taken.Add(1)-1)
				if !more(seed) || failures.Load() >= maxFailures {
					return
				}
				summary, err := run(seed, nil)
				if err != nil {
					failures.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/lab/sim -run %s -sim.seed %d -sim.trace", err, t.Name(), seed)
				}
				lock.Lock()
				runs++
				total.Add(summary)
				lock.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d: %+v", runs, first, total)
}

func TestRunsRepeatExactly(t *testing.T) {
	t.Parallel()
	digest := func(seed Seed) uint64 {
		trace := xxh3.New()
		_, _ = Random(seed, trace) // A failure must repeat too.
		return trace.Sum64()
	}
	seen := make(map[uint64]bool)
	for seed := Seed(1); seed <= 4; seed++ {
		first := digest(seed)
		if digest(seed) != first || seen[first] {
			t.Errorf("seed %d gave two different traces, or the trace of another seed", seed)
		}
		seen[first] = true
	}
}
