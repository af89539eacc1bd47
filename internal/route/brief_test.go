package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The network holds the first attempt, and the primary judges it by its deadline when it comes.
func TestAHeldAttemptIsRefusedAndRepeatedOnlyIfItIsStillWanted(t *testing.T) {
	for wanted, name := range map[bool]string{true: "its caller waits", false: "its caller has left"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			r := f.dialDirect(t, Options{})
			must(t, r, put("k"))
			f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
				if req.Verb != wire.Change || isProbe(req) {
					return true
				}
				if time.Sleep(briefAttempt * 3 / 2); req.Deadline < clock.Now() {
					response.Refusal = *wire.Refuse(wire.Unavailable, "overdue")
				}
				return true
			})
			result := r.Do(t.Context(), put("k"), Plan{Timeout: 2 * patient, Wanted: func() bool { return wanted }})
			if (result.Err == nil) != wanted {
				t.Errorf("got %v", result.Err)
			}
		})
	}
}
