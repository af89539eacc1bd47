//go:build faults

package strain

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	server "github.com/cascade-kv/cascade/internal/server/node"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

var (
	// The default is just more than a log holds if it keeps nothing by time, so that a wiped node needs snapshots.
	dataMegabytes = flag.Int("data-mb", 400, "size of the data that is rebuilt")
	followers     = flag.Int("followers", 2, "followers that are wiped together; at least 2")
)

// headStart is long enough for a child to give up on its parent, and to take
// snapshots that are older than those which the parent then gets.
const headStart = 3 * time.Second

func (r *rig) wipe(n *devcluster.Node) {
	n.Kill()
	r.must(os.RemoveAll(n.Dir))
}

func hasData(c wire.CopyStatus) bool { return c.Committed.Position > 0 }

// donorOf returns a node that n is installing a snapshot from, or nil.
func (r *rig) donorOf(n *devcluster.Node) *devcluster.Node {
	for _, c := range r.status(n).Copies {
		for _, donor := range r.Nodes {
			if strings.HasSuffix(c.Problem, "snapshot from "+donor.Name) {
				return donor
			}
		}
	}
	return nil
}

// It misses more than the log's newest segments hold, and the others restart meanwhile.
func TestAFollowerThatWasAwayCatchesUpFromRetiredSegments(t *testing.T) {
	r := start(t, devcluster.Options{Followers: 1, Shards: 16})
	early, missed := rows{prefix: "e", count: 1000, bytes: 1000}, rows{prefix: "d", count: *dataMegabytes * 1000, bytes: 1000}
	r.store(early)
	r.awaitFresh(r.Nodes...)
	members, away := r.Nodes[:3], r.Nodes[3]
	away.Terminate()
	r.store(missed)
	for _, n := range members {
		n.Kill()
	}
	for _, n := range members {
		r.must(n.Restart())
	}
	r.awaitFresh(members...)
	r.must(away.Restart())
	t.Logf("fresh %v after its return", r.awaitFresh(away))
	if installed := r.status(away).Counts.Snapshots; installed > 0 {
		t.Errorf("it installed %d snapshots", installed)
	}
	r.check(early, away)
	r.check(missed, away)
}

func TestRebuild(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		r := start(t, devcluster.Options{Followers: *followers, Shards: 16, KeepLog: time.Second})
		data := rows{prefix: "d", count: *dataMegabytes * 1000, bytes: 1000}
		load, node := r.startLoad(r.Nodes[3].ID, r.Nodes[4].ID), r.Nodes[4]
		began, peak := time.Now(), r.watchMemory(r.Nodes...)
		r.store(data)
		r.awaitFresh(r.Nodes...)
		t.Logf("stored %d MB in %v", *dataMegabytes, time.Since(began))
		load.lap()

		r.timeRebuild(data, 0, node)
		r.must(node.Restart())
		t.Logf("fresh %v after a kill and restart", r.awaitFresh(node))
		r.timeRebuild(data, 0, r.Nodes[3:]...)
		r.timeRebuild(data, headStart, node, r.Nodes[3])
		r.wantNoFailover()
		f := load.lap()
		if t.Logf("meanwhile: writes %v, reads %v", f.Writes.Latency, f.Reads.Latency); f.Writes.Failed+f.Reads.Failed > 0 {
			fair.Timed(t).Errorf("requests failed during the rebuilds: %v, such as %s", f.Failures, f.Failure)
		}

		r.interruptRebuild(node)
		r.check(data, node)
		load.finish()
		most := peak()
		if t.Logf("at most %d MB resident in the whole test", most/megabyte); most > server.DefaultMemory {
			t.Errorf("a node outgrew its %d MB", server.DefaultMemory/megabyte)
		}
	})
}

// timeRebuild wipes nodes together and starts them some time apart. Each must get the data only once.
func (r *rig) timeRebuild(data rows, apart time.Duration, nodes ...*devcluster.Node) {
	for _, n := range nodes {
		r.wipe(n)
	}
	began, peak := time.Now(), r.watchMemory(r.Nodes...)
	for i, n := range nodes {
		time.Sleep(time.Until(began.Add(time.Duration(i) * apart)))
		r.must(n.Restart())
	}
	r.awaitFresh(nodes...)
	taken, size := time.Since(began), uint64(data.count*data.bytes)
	r.t.Logf("%d rebuilt, starting %v apart, in %v, %.0f MB/s each; at most %d MB resident",
		len(nodes), apart, taken, float64(size)/megabyte/taken.Seconds(), peak()/megabyte)
	for _, n := range nodes {
		counts := r.status(n).Counts
		r.t.Logf("%s installed %d snapshots, and received %d MB", n.Name, counts.Snapshots, counts.TreeBytes/megabyte)
		if counts.Snapshots == 0 || counts.Snapshots > uint64(r.Spec.Shards) || counts.TreeBytes > size*5/4 {
			r.t.Errorf("%s should get each of %d shards once, by a snapshot", n.Name, r.Spec.Shards)
		}
	}
}

// interruptRebuild kills a rebuilding node midway, and then its donor.
func (r *rig) interruptRebuild(node *devcluster.Node) {
	r.wipe(node)
	r.inject(node, fault.Rules{DiskDelay: 10 * time.Millisecond}) // So that there is a midway.
	r.must(node.Restart())
	finished := 0
	r.await("some shards", func() bool {
		finished = r.copies(node, hasData)
		return finished >= r.Spec.Shards/4
	})
	r.must(node.Restart())
	kept := r.copies(node, hasData)
	if kept < finished || kept == r.Spec.Shards {
		r.t.Fatalf("%d shards were finished before the kill, and %d of %d after it", finished, kept, r.Spec.Shards)
	}

	var donor *devcluster.Node
	r.await("a transfer", func() bool {
		donor = r.donorOf(node)
		return donor != nil && r.status(node).Counts.TreeBytes > 5*megabyte
	})
	donor.Kill()
	r.inject(node, fault.Rules{})
	taken := r.awaitFresh(node)
	installed := int(r.status(node).Counts.Snapshots)
	r.t.Logf("kept %d shards through a kill, and installed %d more within %v of the death of its donor %s", kept, installed, taken, donor.Name)
	if installed > r.Spec.Shards-kept {
		r.t.Error("a finished shard was fetched again")
	}
}
