package sim

import "testing"

func TestNodesLearnOfALevelAtDifferentTimesAndKeepIt(t *testing.T) {
	tell(t, `
		cluster nodes=5 level=5
		load 10ms
		advance 1s
		expect *.level=5
		kill f2
		raise-level a f2
		advance 1s
		expect a.level=6 b,c,f1.level=5
		restart a
		start f2
		raise-level b c f1
		settle
		expect *.level=6
	`)
}
