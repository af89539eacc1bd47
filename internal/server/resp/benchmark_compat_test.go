//go:build compat

package resp

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

// countWithBenchmark takes a run of valkey-benchmark for a round. That ends at its first error, which must be that of
// its last tests, on functions.
func countWithBenchmark(t *testing.T, addr string) (rounds *atomic.Int64, stop func()) {
	const (
		requests    = 40
		tests       = 22
		noFunctions = "Error from server: ERR unknown command 'function'; Cascade has no functions; use EVAL\n"
	)
	client := goRedisAt(t, addr)
	return countCalls(func(round int64) bool {
		cmd, problems := exec.CommandContext(t.Context(), "valkey-benchmark", "-p", portOf(addr), "-n", fmt.Sprint(requests), "-c", "4", "--csv"), new(strings.Builder)
		cmd.Stderr = problems
		table, err := cmd.Output()
		if strings.Count(string(table), "\n") != 1+tests || problems.String() != noFunctions {
			t.Errorf("valkey-benchmark: %v\n%s%s", err, table, problems)
			return false
		}
		sum, entries := client.Get(t.Context(), "counter:__rand_int__"), client.XLen(t.Context(), "mystream")
		if want := (round + 1) * requests; sum.Val() != fmt.Sprint(want) || entries.Val() != want {
			t.Errorf("after %d of each write: %v; %v", want, sum, entries)
			return false
		}
		return true
	})
}

// It has a cluster of its own, since its rounds are far longer than the libraries'. It runs alone, so as not to starve theirs.
func TestValkeyBenchmarkNoticesNoNodesDeath(t *testing.T) {
	killEachNode(t, 2, func(addr string, keep keeper) { keep(countWithBenchmark(t, addr)) })
}
