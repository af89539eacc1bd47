package sim

import "testing"

func TestT5OnlyAnEmptyCopyTakesASnapshotThatIsCheaperThanTheLog(t *testing.T) {
	for name, c := range map[string]struct{ fault, after string }{
		"an empty leaf":        {"wipe f2 \n advance 1s \n start f2", "f2.installs=1 f1.installs=0"},
		"an empty head":        {"wipe f1 \n advance 1s \n start f1", "f1.installs=1 f2.installs=0"},
		"both":                 {"wipe f1 f2 \n advance 1s \n start f1 f2", "f1,f2.installs=1"},
		"one that was away":    {"kill f2 \n advance 3s \n outgrow-log a b c f1 \n start f2", "f1,f2.installs=0"},
		"one that was cut off": {"isolate f2 \n advance 8s \n outgrow-log a b c f1 \n mend", "f1,f2.installs=0"},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				keep-log *
				load 20ms
				advance 2s
				outgrow-log *
				`+c.fault+`
				within 3s f1,f2.serving=yes
				advance 2s
				expect `+c.after+`
			`)
		})
	}
}

// Writes wait for this copy, and its primary feeds it.
func TestT5AnEmptyJoinerTakesASnapshotThatIsCheaperThanTheLog(t *testing.T) {
	tell(t, `
		cluster nodes=4
		keep-log *
		load 20ms
		advance 2s
		outgrow-log *
		wipe f1
		kill c
		advance 1s
		drop f1 * Attach Probe
		start f1
		within 5s members=a,b,f1 writable=yes
		expect f1.installs=1
	`)
}
