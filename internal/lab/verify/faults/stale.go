package faults

import (
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// outvoteFor is longer than a restarted member waits for a silent one, and then takes to recruit.
const outvoteFor = 4 * time.Second

// staleMembers brings two members back with old copies of their folders, or with empty ones.
func (n *nemesis) staleMembers() { n.outvoteIntactMember(false) }

// twoDiskRollback brings them back with folders that show no sign of it, so each might vouch for the other (S9).
func (n *nemesis) twoDiskRollback() { n.outvoteIntactMember(true) }

// outvoteIntactMember starts two members with old folders, while only the third has the
// last confirmed write. No follower has seen past their folders, so nobody can correct them.
func (n *nemesis) outvoteIntactMember(inPlace bool) {
	order := n.Perm(len(n.members))
	intact, stale := n.members[order[0]], []*devcluster.Node{n.members[order[1]], n.members[order[2]]}
	var emptied []*devcluster.Node
	if !inPlace {
		emptied = stale[:n.IntN(len(stale)+1)]
	}
	defer n.begin("give %v old folders, empty %v, and keep %s away", ids(stale), ids(emptied), n.name(intact))()
	claim := n.unclaim("the store is out of reach, and then the only intact member is down")
	n.imposeAll(n.members, fault.Rules{NoControl: true}) // So every shard keeps three members.
	n.imposeAll(n.others(n.members...), fault.Rules{MuteTo: ids(n.members), DeafTo: ids(n.members), NoControl: true})
	n.awaitRules()
	rollBack := n.saveFolders(processes(stale)...)
	last := n.write("a healthy shard takes a write without the control store")
	killTogether(processes(n.members)...)
	rollBack(inPlace)
	n.empty(processes(emptied)...)
	n.imposeAll(n.others(), fault.Rules{})
	if n.restart(processes(stale)...); last != nil {
		n.expect("members with old or empty folders neither confirm a write nor answer a read", n.keepAsking(last, stale))
	}
	n.restart(intact.Process)
	claim()
	if n.write("writes resume once the intact member is back,") != nil && last != nil {
		n.expectEverywhere("the write that only one member kept is on every copy", last, n.others())
	}
}

// keepAsking writes to the shard and reads put's key from the nodes' own copies, and returns the first success.
func (n *nemesis) keepAsking(put *history.Op, nodes []*devcluster.Node) error {
	const patience = 300 * time.Millisecond
	for end := time.Now().Add(outvoteFor); time.Now().Before(end) && n.ctx.Err() == nil; n.sleep(pollPause) {
		ops := []*history.Op{n.recorder.Put(n.ctx, int(n.shard), patience)}
		for _, node := range nodes {
			line, _ := n.recorder.Connect(n.ctx, node.ID) // One that is still starting answers nothing.
			ops = append(ops, line.ReadBack(n.ctx, put, history.DefaultAge, patience))
			line.Close()
		}
		for _, op := range ops {
			if op.Result == history.OK {
				return errors.New(n.recorder.Describe(op))
			}
		}
	}
	return nil
}
