package survey

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAStatusAPulseAndTheNodeItselfShowTheSameProblem(t *testing.T) {
	layout, err := placement.Plan(placement.Spec{Shards: 1, Nodes: 3}.WithDefaults(), []placement.Node{
		{ID: "a", Host: "a", Region: "r", Addr: "a:1"}, {ID: "b", Host: "b", Region: "r", Addr: "b:1"}, {ID: "c", Host: "c", Region: "r", Addr: "c:1"},
	})
	if err != nil {
		t.Fatal(err)
	}
	config := shard.Config{Epoch: 1, Members: []shard.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
	for name, c := range map[string]struct {
		fault func(*wire.NodeStatus)
		want  Alert
	}{
		"refused":     {func(s *wire.NodeStatus) { s.Store.Refusal = "it is out of space" }, ControlStoreUnusable},
		"cut":         {func(s *wire.NodeStatus) { s.Store.Cut = true }, ControlStoreUnusable},
		"rebuilding":  {func(s *wire.NodeStatus) { s.Store.Floor = 2 }, ControlStoreUnusable},
		"conflict":    {func(s *wire.NodeStatus) { s.Store.Conflicts = 1 }, NeedsAttention},
		"clock":       {func(s *wire.NodeStatus) { s.ClockSkew = time.Minute }, NeedsAttention},
		"tie":         {func(s *wire.NodeStatus) { s.ClockTie = "hears only two hosts' clocks" }, NeedsAttention},
		"stalled":     {func(s *wire.NodeStatus) { s.Disk.Stalled = time.Minute }, DiskStalled},
		"damage":      {func(s *wire.NodeStatus) { s.Counts.Alarms = 1 }, DamagedCopy},
		"held":        {func(s *wire.NodeStatus) { s.Held = true }, NeedsAttention},
		"certificate": {func(s *wire.NodeStatus) { s.Expiring = time.Now() }, CertificateExpiring},
		"refusing":    {func(s *wire.NodeStatus) { s.Copies[0].Refusing = "a disk is full" }, ShardsUnwritable},
	} {
		inspected, measured := New(&layout), New(&layout)
		for _, m := range config.Members {
			status := wire.NodeStatus{Node: m.Node, Copies: []wire.CopyStatus{{Config: config, Role: wire.Secondary, Serving: true}}}
			if m.Node == "a" {
				status.Copies[0].Role, status.Copies[0].Writable = wire.Primary, true
				c.fault(&status)
			}
			sent, received := wire.Pulse{Node: m.Node}, new(wire.Pulse)
			sent.SetStatus(status)
			if encoded, _ := json.Marshal(sent); json.Unmarshal(encoded, received) != nil {
				t.Fatalf("cannot read %s", encoded)
			}
			inspected.Add(&status)
			measured.addPulse(received)
		}
		said, shown, own := inspected.Problems(), measured.Problems(), OwnAlerts(&layout, inspected.Status["a"])
		if len(said) != 1 || said[0].Alert != c.want || !reflect.DeepEqual(said, shown) || len(own) != 1 || own[c.want] != 1 {
			t.Errorf("%s: status says %v, pulses %v, and the node %v", name, said, shown, own)
		}
	}
}
