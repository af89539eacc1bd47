//go:build faults

package verify_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/verify"
	"github.com/cascade-kv/cascade/internal/placement"
)

// TestEvents is a sample of `cascade verify events`. Its last trial shows that the drill sees a wait.
func TestEvents(t *testing.T) {
	for name, sample := range map[string]struct {
		event      string
		noRestores bool
		want       string
	}{
		"with the setting": {"power-loss-two-gone", true, "0 of 1 trials"},
		"excused":          {"autoscaler-minute-power-loss", false, "0 of 1 trials"},
		"waits":            {"power-loss-two-gone", false, "1 of 1 trials"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fair.Run(t, func(t *testing.T) {
				var table strings.Builder
				err := verify.Drill{
					Events: []string{sample.event}, Sizes: []int{5}, Trials: 1, Parallel: 1, ReplaceAfter: placement.MinReplaceAfter,
					Cluster: devcluster.Options{Binary: devclustertest.Binary(t), NoSnapshotRestores: sample.noRestores},
					Out:     &table, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
				}.Run(t.Context())
				if err != nil {
					judgeOf(t, err).Fatal(err)
				}
				if !strings.Contains(table.String(), sample.want) {
					t.Errorf("got\n%swant %s", &table, sample.want)
				}
			})
		})
	}
}
