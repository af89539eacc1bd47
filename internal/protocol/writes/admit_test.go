package writes

import "testing"

func TestWhatWaitsAtAPrimaryFollowsItsMemory(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		waiting, ofShard, ofNode int
		full                     bool
	}{
		{0, 15 * mib, 63 * mib, false},
		{0, 16 * mib, 16 * mib, true},
		{20 * mib, 9 * mib, 19 * mib, false},
		{20 * mib, 10 * mib, 10 * mib, true},
		{20 * mib, 0, 20 * mib, true},
	} {
		term := Term{node: NewNode(nil, Memory{Waiting: c.waiting})}
		term.bytes, term.node.pendingBytes = c.ofShard, c.ofNode
		if term.full() != c.full {
			t.Errorf("%+v: full is %v", c, !c.full)
		}
	}
}
