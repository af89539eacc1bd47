package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

const (
	// silenceFor is well past every wait of a primary for a member or a recruit.
	silenceFor = 4 * time.Second
	// hangFor outlasts the scenario.
	hangFor = time.Hour
)

// silenceFarRegions freezes every node outside the primary's region, and requires the shard
// to wait. The result thaws them.
func (n *nemesis) silenceFarRegions() (home []*devcluster.Node, resume func()) {
	layout := n.router.Layout()
	home = slices.DeleteFunc(n.others(), func(node *devcluster.Node) bool {
		return layout.RegionOf(node.ID) != layout.RegionOf(n.primary().ID)
	})
	far := n.others(home...)
	claim := n.unclaim("only one region runs")
	for _, node := range far {
		node.Pause()
	}
	n.awaitRules()
	var err error
	for end := time.Now().Add(silenceFor); err == nil && time.Now().Before(end) && n.ctx.Err() == nil; n.sleep(pollPause) {
		if put := n.recorder.Put(n.ctx, int(n.shard), time.Second); put.Result == history.OK {
			err = errors.New(n.recorder.Describe(put))
		}
	}
	n.expect("no write is confirmed within one region", err)
	err = nil
	if c := n.ask(far...).Copy(n.primary().ID, n.shard); c == nil || !strings.Contains(c.Problem, "two regions") {
		err = fmt.Errorf("the primary says %+v", c)
	}
	n.expect("the primary says that it waits for a second region", err)
	return home, func() {
		for _, node := range far {
			node.Resume()
		}
		claim()
	}
}

// silentRegions destroys the one region that was left running.
func (n *nemesis) silentRegions() {
	defer n.begin("pause all regions but that of %s, and then destroy that one", n.name(n.primary()))()
	home, resume := n.silenceFarRegions()
	killTogether(processes(home)...)
	n.empty(processes(home)...)
	resume()
	n.write("the other regions take over with no operator")
	n.restart(processes(home)...)
}

func (n *nemesis) oneRegionAllowed() {
	defer n.begin("pause all regions but that of %s, and then allow one region", n.name(n.primary()))()
	_, resume := n.silenceFarRegions()
	n.operate("one-region", "allow", "--detach")
	n.write("writes resume once the operator allows one region")
	resume()
	n.operate("one-region", "forbid")
}

// thirdDisk makes every recruit take a while, and kills a member.
func (n *nemesis) thirdDisk() {
	victim, followers := n.members[n.IntN(len(n.members))], n.others(n.members...)
	defer n.begin("delay each fsync of the followers by %v, and kill %s", slowSync, n.name(victim))()
	n.imposeAll(followers, fault.Rules{DiskDelay: slowSync})
	n.awaitRules()
	victim.Kill()
	if n.write("writes resume") != nil {
		config := n.ask(victim).Config(n.shard)
		var err error
		if _, listed := config.Listed(victim.ID); listed || len(config.Members) < shard.FullSet {
			err = fmt.Errorf("the members are %v", shard.Nodes(config.Members))
		}
		n.expect("the first write after a member's death has three members", err)
	}
	n.imposeAll(followers, fault.Rules{})
	n.restart(victim.Process)
}

func (n *nemesis) hungDisks() {
	order := n.Perm(len(n.members))
	hung := []*devcluster.Node{n.members[order[0]], n.members[order[1]]}
	defer n.begin("hang the disks of %s and %s", n.name(hung[0]), n.name(hung[1]))()
	defer n.imposeAll(hung, fault.Rules{})
	n.imposeAll(hung, fault.Rules{DiskDelay: hangFor})
	n.awaitRules()
	n.write("writes resume while two disks hang,")
}

func (n *nemesis) hungFailover() {
	hung, primary := n.secondary(), n.primary()
	defer n.begin("hang the disk of %s, and kill %s", n.name(hung), n.name(primary))()
	defer n.impose(hung, fault.Rules{DiskDelay: hangFor})()
	n.awaitRules()
	primary.Kill()
	n.write("writes resume while the disk hangs,")
	n.restart(primary.Process)
}
