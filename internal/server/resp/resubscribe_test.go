package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// ioredis subscribes at each owner that its map comes to name, and leaves it to a former one to end the subscription.
func TestASubscriberThatFollowsTheOwnerGetsEachMessageOnce(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "sharded-subscriber-gets-messages-twice", "came twice")
	nodes := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}).Nodes
	subscribers := []*client{dial(t, nodes[0].Addr), dial(t, nodes[1].Addr)}
	for _, c := range subscribers {
		c.send(encode("client", "setinfo", "lib-name", "ioredis") + encode("ssubscribe", "news"))
		c.expect("the subscription", c.receiveMany(2)[1], "['ssubscribe' 'news' :1]")
	}
	dial(t, nodes[2].RESP).play("SPUBLISH news hello => :0")
	copies := 0
	for _, c := range subscribers {
		if c.receive() == "['smessage' 'news' 'hello']" {
			copies++
		}
	}
	if copies == 0 {
		t.Error("the message was lost")
	} else if copies > 1 {
		bug.Error("the message came twice, though at most one of the nodes owns its channel")
	}
}
