package survey

import (
	"encoding/json"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// answerAfter serves a node whose first answer is that late.
func answerAfter(t *testing.T, id shard.NodeID, delay time.Duration) placement.Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	status, _ := json.Marshal(wire.NodeStatus{Node: id})
	var asked atomic.Bool
	mesh := link.NewMesh(link.Options{Cluster: "test", Self: id, Listener: listener, Client: func(conn *link.Conn, _ link.Hello) {
		for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
			for len(frame) > 0 && err == nil {
				var req wire.Request
				if frame, err = req.Decode(frame); !asked.Swap(true) {
					time.Sleep(delay)
				}
				answer := wire.Response{Call: req.Call, Verb: req.Verb, Document: status}
				_ = conn.Send(answer.Append(nil))
			}
		}
	}})
	t.Cleanup(func() { mesh.Close() })
	return placement.Node{ID: id, Addr: listener.Addr().String()}
}

// To one who is short of processor time, answers come later and later, and the last too late.
func TestASurveyOutlastsItsOwnBacklog(t *testing.T) {
	t.Parallel()
	const trip = time.Second // It makes the time of each question long beside the test's own delays.
	layout := &placement.Layout{
		Cluster: "test", Groups: []placement.Group{{}}, Homes: make([]placement.Home, 1),
		Distances: placement.Distances{Regions: []shard.Region{"near", "far"}, RTT: [][]float64{{0, 1000}, {1000, 0}}},
	}
	for i := range 2 * manyLate {
		delay := (Timeout + farTrips*trip) * 11 / 20
		if i == 0 {
			delay *= 2
		}
		node := answerAfter(t, shard.NodeID(fmt.Sprintf("n%02d", i)), delay)
		node.Region = "far"
		layout.Nodes = append(layout.Nodes, node)
	}
	router := route.New(layout, route.Options{})
	defer router.Close()
	if s := All(t.Context(), router); len(s.Silent) > 0 || len(s.Status) != len(layout.Nodes) {
		t.Errorf("%d nodes answered, and these did not: %v", len(s.Status), s.Silent)
	}
}
