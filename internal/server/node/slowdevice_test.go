package node_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

const hungRead = time.Minute

func TestAChildThatCatchesUpFromASlowDeviceDelaysNoStep(t *testing.T) {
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
		noError(t, n.SetFaults(fault.Rules{LogReadDelay: hungRead}))
		defer n.Kill() // An orderly stop would wait for the read.
	}
	noError(t, child.Restart())
	keepStepping(t, members, observers)
}

func TestAShortCommandThatVisitsManyColdMembersDelaysNoStep(t *testing.T) {
	t.Parallel()
	const key = "{t}ranks"
	c := startLarge(t, 1, 0)
	c.load(2000, 1, func(_ string, i int) cascade.Op {
		return cascade.CommandOp([]string{"ZADD", key, strconv.Itoa(i), strconv.Itoa(i)})
	})
	c.chill(0)
	// The heads are then cached, and give no warning.
	_, err := c.Batch(t.Context(), cascade.CheckOp(key, cascade.IfExists()), cascade.DeleteOp("{t}copy"))
	noError(t, err)
	var observers []rawClient
	for _, n := range c.Cluster.Nodes {
		observers = append(observers, dialRaw(t, n.Addr))
		noError(t, n.SetFaults(fault.Rules{ReadDelay: hungRead}))
		defer n.Kill()
	}
	for _, command := range [][]string{{"ZREMRANGEBYRANK", key, "0", "-2"}, {"ZUNIONSTORE", "{t}copy", "1", key}} {
		go func() { _, _ = c.Batch(t.Context(), cascade.CommandOp(command)) }()
	}
	keepStepping(t, c.Cluster.Nodes, observers)
}

func keepStepping(t *testing.T, members []*devcluster.Node, observers []rawClient) {
	t.Helper()
	const watchedFor = 6 * time.Second
	for began := time.Now(); time.Since(began) < watchedFor; time.Sleep(20 * time.Millisecond) {
		for i, conn := range observers {
			noError(t, conn.SetDeadline(time.Now().Add(hungRead/2)))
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
