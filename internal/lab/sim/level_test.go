package sim

import "testing"

func TestNodesLearnOfALevelAtDifferentTimesAndKeepIt(t *testing.T) {
	tell(t, `
		cluster nodes=5 level=1
		load 10ms
		advance 1s
		expect *.level=1
		kill f2
		raise-level a f2
		advance 1s
		expect a.level=5 b,c,f1.level=1
		restart a
		start f2
		raise-level b c f1
		settle
		expect *.level=5
	`)
}
