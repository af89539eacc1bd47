package wal

import "testing"

func TestOnlyALogThatIsSyncedOftenFillsItsSegments(t *testing.T) {
	s := &store{segments: []segment{{end: maxSegmentBytes / sectorBytes}}}
	const secondsAtThePeak = 7
	for syncsPerSecond, want := range map[int64]bool{0: false, 5: false, 400: true} {
		if s.worthFilling(syncsPerSecond*secondsAtThePeak) != want {
			t.Errorf("with %d syncs a second, filling is not %v", syncsPerSecond, want)
		}
	}
}
