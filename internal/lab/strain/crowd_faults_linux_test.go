//go:build faults

package strain

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// writesWithin is the bound of P5.
const writesWithin = 10 * time.Second

func TestCrowdIsServedAfterAPowerLoss(t *testing.T) {
	bug := knownbug.Sometimes(t, "k20-crowd-after-power-loss", answeredLate)
	r, load, _ := startCrowd(t, scant, 0)
	for _, p := range r.Processes() {
		p.Kill()
	}
	for _, p := range r.Processes() {
		r.must(p.Restart())
	}
	load.measure(writesWithin)
	after := load.measure(servedFor)
	load.Open(load.focus)
	r.wantShare(bug, "10s after the restart", after, leastServed)
	load.wantSomeService(after)
	load.finish()
}

func TestCrowdIsServedWhileThePrimariesRegionIsDeaf(t *testing.T) {
	writes, reads := knownbug.Sometimes(t, "k33-gaps-under-a-crowd", answeredLate), knownbug.Sometimes(t, "k44-failures-beside-healthy-nodes", "reads failed while five regions were well")
	r, load, _ := startCrowd(t, scant, 0)
	var others []shard.NodeID
	for _, n := range r.Nodes {
		if n.Region != r.Nodes[0].Region {
			others = append(others, n.ID)
		}
	}
	for _, n := range r.Nodes {
		if n.Region == r.Nodes[0].Region {
			r.inject(n, fault.Rules{DeafTo: others, NoControl: true})
		}
	}
	during, after := load.measure(writesWithin), load.measure(servedFor)
	load.Open(load.focus)
	r.wantShare(writes, "10s after the region went deaf", after, leastServed)
	load.wantSomeService(after)
	f, err := during.Figures(t.Context())
	if r.must(err); f.Reads.Failed > 0 {
		reads.Errorf("%d reads failed while five regions were well: %v", f.Reads.Failed, f.Failures)
	}
	for _, n := range r.Nodes {
		r.inject(n, fault.Rules{})
	}
	load.finish()
}
