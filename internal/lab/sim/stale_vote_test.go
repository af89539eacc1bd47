package sim

import "testing"

// Under this seed the primary's monotonic clock has stopped, one host's wall clock is behind, and the third is silent.
func TestW3OutlastsAStoppedClockBesideAWrongOne(t *testing.T) {
	t.Parallel()
	if _, err := Random(2459289252, traceOutput(t)); err != nil {
		t.Error(err)
	}
}
