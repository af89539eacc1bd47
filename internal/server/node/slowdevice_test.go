package node_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/link"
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

const coldKey = "{t}ranks"

func TestAShortCommandThatVisitsManyColdMembersDelaysNoStep(t *testing.T) {
	keepSteppingUnder(t, []string{"ZREMRANGEBYRANK", coldKey, "0", "-2"}, []string{"ZUNIONSTORE", "{t}copy", "1", coldKey})
}

func TestACommandThatNamesOneColdMemberDelaysNoStep(t *testing.T) {
	keepSteppingUnder(t, []string{"ZREM", coldKey, "7"})
}

func keepSteppingUnder(t *testing.T, commands ...[]string) {
	t.Parallel()
	c := startLarge(t, 1, 0)
	c.load(2000, 1, func(_ string, i int) cascade.Op {
		return cascade.CommandOp([]string{"ZADD", coldKey, strconv.Itoa(i), strconv.Itoa(i)})
	})
	c.chill(0)
	// The heads are then cached, and give no warning.
	_, err := c.Batch(t.Context(), cascade.CheckOp(coldKey, cascade.IfExists()), cascade.DeleteOp("{t}copy"))
	noError(t, err)
	var observers []rawClient
	for _, n := range c.Cluster.Nodes {
		observers = append(observers, dialRaw(t, n.Addr))
		noError(t, n.SetFaults(fault.Rules{ReadDelay: hungRead}))
		defer n.Kill()
	}
	for _, command := range commands {
		go func() { _, _ = c.Batch(t.Context(), cascade.CommandOp(command)) }()
	}
	keepStepping(t, c.Cluster.Nodes, observers)
}

func keepStepping(t testing.TB, members []*devcluster.Node, observers []rawClient) {
	t.Helper()
	const watchedFor = 6 * time.Second
	for began := time.Now(); time.Since(began) < watchedFor; time.Sleep(20 * time.Millisecond) {
		for i, conn := range observers {
			noError(conn.t, conn.SetDeadline(time.Now().Add(hungRead/2)))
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

func TestARecoveryOnASlowDeviceDelaysNoStep(t *testing.T) {
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	members, follower := c.Nodes[:3], c.Nodes[3]
	stillWorks(t, client)
	follower.Terminate()
	for range 20 {
		stillWorks(t, client)
	}
	for _, n := range members {
		n.Kill()
	}
	var observers []rawClient
	for _, n := range members[:2] { // Their recovery waits for the third.
		noError(t, n.Restart())
		defer n.Kill()
		observers = append(observers, awaitRaw(t, n.Addr))
		noError(t, n.SetFaults(fault.Rules{LogReadDelay: hungRead}))
	}
	noError(t, follower.Restart())
	keepStepping(t, members, observers)
}

// awaitRaw returns a connection to a node that is starting, once that has taken a step.
func awaitRaw(t *testing.T, addr string) rawClient {
	for began := time.Now(); time.Since(began) < answerWithin; time.Sleep(20 * time.Millisecond) {
		if conn, _, err := link.DialClient(t.Context(), addr, link.ClientOptions{}); err == nil {
			conn.Close()
			break
		}
	}
	conn := dialRaw(t, addr)
	conn.ask(encoded(wire.Request{Verb: wire.Examine}))
	return conn
}
