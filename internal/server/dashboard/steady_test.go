package dashboard

import "testing"

func TestAVerdictChangesOnlyOnceItLasts(t *testing.T) {
	const seen, shown = "0101101111101", "0000000000111"
	var f steadyFlag
	for i := range seen {
		if f = f.after(seen[i] == '1'); f.shown != (shown[i] == '1') {
			t.Errorf("after %s it shows %t", seen[:i+1], f.shown)
		}
	}
}
