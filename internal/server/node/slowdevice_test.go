package node_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAChildThatCatchesUpFromASlowDeviceDelaysNoStep(t *testing.T) {
	const delay, watchedFor = time.Minute, 6 * time.Second
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	members, child := c.Nodes[:3], c.Nodes[3]
	child.Terminate()
	for range 20 {
		stillWorks(t, client)
	}
	var observers []rawClient
	for _, n := range members {
		observers = append(observers, dialRaw(t, n.Addr))
		noError(t, n.SetFaults(fault.Rules{LogReadDelay: delay}))
		defer n.Kill() // An orderly stop would wait for the read.
	}
	noError(t, child.Restart())
	for began := time.Now(); time.Since(began) < watchedFor; time.Sleep(20 * time.Millisecond) {
		for i, conn := range observers {
			noError(t, conn.SetDeadline(time.Now().Add(delay/2)))
			_, err := conn.Write(encoded(wire.Request{Verb: wire.Examine})) // It takes a step, and reads nothing.
			if err == nil {
				_, err = conn.frames.ReadFrame()
			}
			if err != nil {
				t.Fatalf("%s took no step: %v", members[i].Name, err)
			}
		}
	}
}
