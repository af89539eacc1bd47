package resp

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// These tests play what cluster libraries do after a MOVED. Their map is old, and gives both keys to the first node.

// awaitReferral reads the other node's key at the first node, and returns the MOVED that this draws.
func (r *region) awaitReferral(t *testing.T) (reply string) {
	c := dial(t, r.addr)
	eventually(t, "a read was referred", func() bool {
		reply = c.do("GET %s", r.other)
		return strings.HasPrefix(reply, "-MOVED")
	})
	return reply
}

// At one task's MOVED, the asyncio client of redis-py closes every connection, and resends what the other tasks had in flight.
func TestAnIncrementBesideAnotherTasksMovedCountsOnce(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "asyncio-cluster-client-doubles", "^INCR a left '2'")
	for _, command := range []string{"INCR a", "CS.INCRBY a 1 ID visit"} {
		r := newRegion(t, Options{})
		task := dial(t, r.neighbour)
		task.send(command + "\r\n")
		eventually(t, "the increment committed", func() bool { return r.Applied(shardOfA) > 0 })
		r.awaitReferral(t)
		_ = task.Close()
		dial(t, r.neighbour).do("%s", command)
		if got := r.connect(t).do("GET a"); got != "'1'" {
			bug.Errorf("%s left %s", command, got)
		}
	}
}

// node-redis 4 never reopens a connection that has got a MOVED, and keeps it for as long as its node is an owner.
func TestANodeThatSendsMovedIsNoLongerAnOwner(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "node-redis-4-stays-closed", "stays an owner")
	r := newRegion(t, Options{})
	r.awaitReferral(t)
	if strings.Contains(dial(t, r.addr).do("CLUSTER SLOTS"), " :"+r.addr[strings.LastIndex(r.addr, ":")+1:]+" ") {
		bug.Error("the node stays an owner, so the client keeps a connection that will not outlive a restart")
	}
}

// redis-py 4.3 takes a MOVED to the owner in its own map for a failover, and marks that node as a replica for good.
func TestAMovedToANamelessClientNamesAnotherNode(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "moved-to-self-demotes-redis-py-4", "names its sender")
	r := newRegion(t, Options{})
	if got := r.awaitReferral(t); strings.HasSuffix(got, " "+r.addr) {
		bug.Errorf("%s names its sender", got)
	}
}
