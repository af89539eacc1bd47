//go:build faults

package verify_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/lab/verify"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/faults"
)

// coresPerRun keeps clusters from starving each other, which would be a fault
// that no scenario asked for.
const coresPerRun = 5

var share = flag.String("verify.share", "1/1", "play only this share of TestFaults, such as 2/4 for the second quarter")

// buildEtcd puts a stock etcd first on PATH.
func buildEtcd(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", filepath.Join(dir, "etcd"), "go.etcd.io/etcd/server/v3").CombinedOutput(); err != nil {
		t.Fatalf("build etcd: %v\n%s", err, out)
	}
	//nolint:usetesting // Tests that run in parallel cannot use t.Setenv.
	if err := os.Setenv("PATH", dir+string(os.PathListSeparator)+os.Getenv("PATH")); err != nil {
		t.Fatal(err)
	}
}

// onlyWaited reports that a run broke no rule but those which a stop of writes breaks.
func onlyWaited(err error) bool {
	var violated verify.ViolatedError
	return errors.As(err, &violated) && !slices.ContainsFunc(violated, func(rule check.Rule) bool {
		return rule != check.WriteGaps && rule != check.Assertions && rule != check.Enough
	})
}

// TestFaults plays every scenario by itself, and several mixtures.
func TestFaults(t *testing.T) {
	buildEtcd(t)
	slots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerRun))
	var own, shares, runs int
	if _, err := fmt.Sscanf(*share, "%d/%d", &own, &shares); err != nil || own < 1 || own > shares {
		t.Fatalf("-verify.share is %q, and must be like 2/4", *share)
	}
	play := func(scenario string, seed uint64, duration time.Duration) {
		if runs++; runs%shares != own%shares {
			return
		}
		t.Run(fmt.Sprintf("%s/seed=%d", scenario, seed), func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			fair.Run(t, func(t *testing.T) {
				err := attempt(t, scenario, recording(seed, verify.DefaultClients, duration), devcluster.Options{})
				judge := judgeOf(t, err)
				if scenario == faults.Random && waitedForAProposer(err) {
					judge = knownbug.Sometimes(t, "k22-proposer-dies-before-its-swap", "not every check held")
				}
				if err != nil {
					judge.Fatal(err)
				}
			})
		})
	}
	for seed := range uint64(4) {
		play(faults.Random, seed+1, time.Minute)
	}
	for _, scenario := range faults.Scenarios() {
		if scenario.Name != faults.Random {
			play(scenario.Name, seedOf(scenario.Name), 10*time.Second)
		}
	}
}
