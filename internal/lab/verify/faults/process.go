package faults

import (
	"net"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// outage lasts long enough for a failover, or one time in three long enough for
// the victim's last proof to pass five seconds. It goes on until a write succeeds.
func (n *nemesis) outage() {
	if n.IntN(3) == 0 {
		n.hold(history.DefaultAge+time.Second, history.DefaultAge+2*time.Second)
	} else {
		n.hold(300*time.Millisecond, 2500*time.Millisecond)
	}
	// Otherwise a stall that only the repair ends would pass as a short gap.
	n.write("writes resume while the fault lasts,")
	n.awaitWriters()
}

func (n *nemesis) kill() {
	node := n.victim()
	defer n.begin("kill %s", n.name(node))()
	defer n.inflict(harm.Kill, node)()
	n.outage()
}

func (n *nemesis) terminate() {
	node := n.victim()
	defer n.begin("terminate %s", n.name(node))()
	defer n.inflict(harm.Terminate, node)()
	n.hold(0, 1500*time.Millisecond)
	n.write("writes resume without the stopped node")
}

func (n *nemesis) bounce() {
	node := n.victim()
	defer n.begin("restart %s", n.name(node))()
	n.restart(node.Process)
}

func (n *nemesis) pause() {
	node := n.victim()
	defer n.begin("pause %s", n.name(node))()
	defer n.inflict(harm.Pause, node)()
	n.outage()
}

func (n *nemesis) killAll() {
	defer n.begin("kill every process")()
	claim := n.unclaim("nothing runs")
	processes := n.cluster.Processes()
	defer n.recorder.Mark(history.Dark, n.recorder.Now(), "")
	killTogether(processes...)
	n.hold(0, time.Second)
	n.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	n.restart(processes...)
	claim() // The time that a node takes to start counts toward the write gap.
	for _, node := range n.others() {
		n.expect("a restarted node opens its Redis port", n.within(failoverLimit, func() error { return n.knock(node.RESP) }))
	}
}

// knock reports whether anything listens at an address.
func (n *nemesis) knock(addr string) error {
	conn, err := new(net.Dialer).DialContext(n.ctx, "tcp", addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

// someControls draws this many control members.
func (n *nemesis) someControls(count int) []*devcluster.Process {
	var drawn []*devcluster.Process
	for _, i := range n.Perm(len(n.cluster.Controls))[:count] {
		drawn = append(drawn, n.cluster.Controls[i])
	}
	return drawn
}

// controlMember loses a minority of the control store along with a primary. The
// store stays reachable, so the promise on write gaps stands.
func (n *nemesis) controlMember() {
	lost, frozen := n.someControls((len(n.cluster.Controls)-1)/2), n.IntN(2) == 0
	defer n.begin("lose %d control member (frozen: %t) and kill %s", len(lost), frozen, n.name(n.primary()))()
	for _, p := range lost {
		if p.Pause(); !frozen {
			p.Kill()
		}
	}
	n.primary().Kill()
	n.write("a failover needs only a majority of the control store, and ends")
	n.restart(append(lost, n.primary().Process)...)
}

// controlOutage freezes a majority of the control store, so that swaps sent in
// the meantime may land late, or else kills it.
func (n *nemesis) controlOutage() {
	lost, frozen := n.someControls(len(n.cluster.Controls)/2+1), n.IntN(2) == 0
	defer n.begin("lose %d control members (frozen: %t), then kill %s", len(lost), frozen, n.name(n.primary()))()
	claim := n.unclaim("the control store has no majority")
	for _, p := range lost {
		if p.Pause(); !frozen {
			p.Kill()
		}
	}
	n.sleep(time.Second)
	n.write("a healthy shard takes a write without the control store")
	n.primary().Kill()
	n.hold(500*time.Millisecond, 3*time.Second)
	for _, p := range lost {
		if p.Resume(); !frozen {
			n.restart(p)
		}
	}
	claim()
	n.write("writes resume once the control store is back")
	n.restart(n.primary().Process)
}
