// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAWriteThatNoNodeAnswersEndsAtItsTimeoutAsUnknown(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newVirtualCluster(t)
			r := f.dial(t, Options{})
			if err := r.Do(t.Context(), put("k"), Plan{Timeout: timeout}).Err; err != nil {
				t.Fatal(err)
			}
			for _, n := range f.nodes {
				n.behave(silent)
			}
			began := time.Now()
			err := r.Do(t.Context(), put("k"), Plan{Timeout: timeout}).Err
			if took := time.Since(began); err == nil || err.Code != wire.Unknown || took < timeout || took > timeout+20*time.Millisecond {
				t.Errorf("with a timeout of %v, it ended after %v with %v", timeout, took, err)
			}
		})
	}
}
