package sim

import "testing"

func TestNodesLearnOfALevelAtDifferentTimesAndKeepIt(t *testing.T) {
	tell(t, `
		cluster nodes=5 level=4
		load 10ms
		advance 1s
		expect *.level=4
		kill f2
		raise-level a f2
		advance 1s
		expect a.level=5 b,c,f1.level=4
		restart a
		start f2
		raise-level b c f1
		settle
		expect *.level=5
	`)
}
