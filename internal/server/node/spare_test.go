package node_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Such clients wait in the line of a member that may be cut off. With no follower, they have nowhere else to write (P5).
func TestAMemberThatOnlyMembersForwardToTakesAWholeCrowd(t *testing.T) {
	const crowd = 100
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: shard.FullSet, Shards: 1})
	secondary, _, err := link.DialClient(t.Context(), cluster.Nodes[1].Addr, link.ClientOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer secondary.Close()
	admitsCrowd := func() bool {
		if err := secondary.Send((&wire.Request{Call: 1, Verb: wire.Reach}).Append(nil)); err != nil { // Its forwarder then asks every member.
			t.Fatal(err)
		}
		for range crowd {
			conn, _, err := link.DialClient(t.Context(), cluster.Nodes[0].Addr, link.ClientOptions{InLine: func(link.Notice) {}, Spare: true})
			if err != nil {
				return false
			}
			conn.Close()
		}
		return true
	}
	for began := time.Now(); !admitsCrowd(); time.Sleep(100 * time.Millisecond) { // A node that has just started takes none.
		if time.Since(began) > time.Minute {
			t.Fatal("the primary keeps turning clients away")
		}
	}
}
