package credit

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// One region's link has become much longer, and its followers have time to spare.
func TestLagThatNoLoadCausesLetsTheLoadGrow(t *testing.T) {
	bug := knownbug.Always(t, "far-followers-hold-the-limit", "were refused")
	m := newFollowedModel(allFollowers/6, 100_000)
	m.followers.extraLag = 400 * ms
	from, to := m.run(usualLoad, 60)
	doubled, end := m.run(2*usualLoad, 20)
	m.run(0, 2)
	if got := m.sum(from, to-1); got.inTime != got.offered {
		t.Errorf("at the usual load: %+v", got)
	}
	if got := m.sum(doubled, end); got.refused > 0 {
		bug.Errorf("%d writes were refused under a limit of %.0f: %+v", got.refused, m.followers.intake.Limit(), got)
	}
}
