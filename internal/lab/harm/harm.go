// Package harm is the catalogue of what can be done to the nodes of a local cluster, each with its undoing.
// The drills, which measure, and the scenarios, which check, choose the victims and the time.
package harm

import (
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// Harm is one fault of a node. Undo restarts only a process that Do has ended, so it hides no crash.
type Harm struct{ do, undo func(*devcluster.Node) error }

// Do inflicts the harm on each victim.
func (h Harm) Do(victims ...*devcluster.Node) error { return each(victims, h.do) }

// Undo ends it.
func (h Harm) Undo(victims ...*devcluster.Node) error { return each(victims, h.undo) }

func each(nodes []*devcluster.Node, act func(*devcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, act(node))
	}
	return err
}

// The faults of a process.
var (
	Kill      = Harm{signal((*devcluster.Process).Kill), (*devcluster.Node).Restart}
	Terminate = Harm{signal((*devcluster.Process).Terminate), (*devcluster.Node).Restart}
	Pause     = Harm{signal((*devcluster.Process).Pause), signal((*devcluster.Process).Resume)}
	// Vanish closes no connection, as when a machine loses power, so it must be noticed by its silence.
	Vanish = Harm{signal((*devcluster.Process).Pause), (*devcluster.Node).Restart}
)

func signal(send func(*devcluster.Process)) func(*devcluster.Node) error {
	return func(node *devcluster.Node) error {
		send(node.Process)
		return nil
	}
}

// Impose is any fault that a node's own rules can cause. Node.AwaitFaults tells when it has begun.
func Impose(rules fault.Rules) Harm {
	return Harm{
		do:   func(node *devcluster.Node) error { return node.OrderFaults(rules) },
		undo: func(node *devcluster.Node) error { return node.OrderFaults(fault.Rules{}) },
	}
}

// SlowDisk delays each fsync.
func SlowDisk(by time.Duration) Harm { return Impose(fault.Rules{DiskDelay: by}) }

// Apart returns the rules that cut a node off from these others and from the control store, but not from clients.
func Apart(others []shard.NodeID) fault.Rules {
	return fault.Rules{MuteTo: others, DeafTo: others, NoControl: true}
}
