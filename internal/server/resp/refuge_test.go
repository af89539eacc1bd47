package resp

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestANodeThatIsCutOffSendsOnlyPHPToAnOwnerInPlaceOfTheHeir(t *testing.T) {
	layout := &placement.Layout{Groups: make([]placement.Group, 1), Homes: make([]placement.Home, testShards)}
	for i := range 4 * testShards {
		n := placement.Node{ID: shard.NodeID(fmt.Sprint("n", i)), Host: fmt.Sprint("h", i), Addr: fmt.Sprintf("h%d:1", i)}
		layout.Nodes, layout.Groups[0].Nodes = append(layout.Nodes, n), append(layout.Groups[0].Nodes, n.ID)
	}
	cutOff := func(self shard.NodeID) *slots.Map {
		return slots.New(t.Context(), slots.Options{
			Self: self, Now: clock.Now, Layout: func() *placement.Layout { return layout },
			Probe: func(context.Context, shard.NodeID) error { return io.EOF }, Fed: func() bool { return false },
		})
	}
	slot := slots.SlotOf([]byte("a"))
	owner, _ := cutOff("n0").Heir(slot)
	owners := cutOff(owner.ID)
	heir, _ := owners.Heir(slot)
	refuge, _ := owners.Refuge(slot, clock.Now())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || heir == refuge {
		t.Fatalf("the heir is %s, and the refuge %s: %v", heir.ID, refuge.ID, err)
	}
	f := newFake()
	s := NewServer(Options{Node: owner.ID, Cluster: "test", Shards: testShards, Local: f, Router: f, Owners: owners})
	defer s.Close()
	go func() { _ = s.ServeCluster(listener) }()
	for greeting, target := range map[string]placement.Node{"PING": refuge, "cs.homes": refuge, "ping": heir, "HELLO 3": heir, asRedisPy: heir} {
		c := dial(t, listener.Addr().String())
		c.do("%s", greeting)
		c.play(fmt.Sprintf("GET a => -MOVED ... %s\nSET a 1 => -MOVED ... %[1]s", target.Addr))
	}
}
