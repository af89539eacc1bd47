package faults

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// Scenario is a fault with its repair and its own assertions.
type Scenario struct {
	Name, About string
	// Shape is the cluster that suits the scenario.
	Shape devcluster.Options
	play  func(*nemesis) // Nil for Random.
}

// Random is the scenario that shuffles the single faults.
const Random = "random"

// MinNodes leaves two followers, so that a sync set can lose two members.
const MinNodes = 5

var (
	threeRegions  = devcluster.Options{Nodes: 9, Shards: 8, Regions: 3, Fanout: 2, Controls: 3}
	oneRegion     = devcluster.Options{Nodes: 7, Shards: 4, Regions: 1, Fanout: 2, Controls: 1}
	threeControls = devcluster.Options{Nodes: 7, Shards: 4, Regions: 1, Fanout: 2, Controls: 3}
	// With one sync set, every shard has the same tree.
	deepTree = devcluster.Options{Nodes: 15, Shards: 4, Regions: 1, Fanout: 2, Controls: 1, SyncSets: 1}
	doubling = devcluster.Options{Nodes: 6, Spares: 6, Shards: 8, Regions: 3, Fanout: 2, Controls: 1}
	oneSpare = devcluster.Options{Nodes: 7, Spares: 1, Shards: 4, Regions: 1, Fanout: 2, Controls: 1}
)

var single = []Scenario{
	{"kill", "SIGKILL a node, and start it later", threeRegions, (*nemesis).kill},
	{"terminate", "SIGTERM a node, and start it later", threeRegions, (*nemesis).terminate},
	{"restart", "SIGKILL a node, and start it at once", threeRegions, (*nemesis).bounce},
	{"pause", "freeze a node, at times for over 5 s", threeRegions, (*nemesis).pause},
	{"wipe", "restart a node on an empty folder", threeRegions, (*nemesis).wipe},
	{"old-folder", "restart a node on an earlier copy of its folder", threeRegions, (*nemesis).oldFolder},
	{"bit-flip", "restart a node with one bit of a file flipped", threeRegions, (*nemesis).bitFlip},
	{"truncate", "restart a node with one file cut short", threeRegions, (*nemesis).truncate},
	{"full-disk", "leave no room on a node's disk", threeRegions, (*nemesis).fullDisk},
	{"failed-sync", "fail a node's fsyncs with EIO", threeRegions, (*nemesis).failedSync},
	{"slow-disk", "delay a node's fsyncs", threeRegions, (*nemesis).slowDisk},
	{"isolate", "cut a node off from all but clients", threeRegions, (*nemesis).isolate},
	{"cut", "cut the link between two members", threeRegions, (*nemesis).cut},
	{"one-way-cut", "lose what a node sends, or what it is sent", threeRegions, (*nemesis).oneWayCut},
	{"control-member", "lose a control member during a failover", threeRegions, (*nemesis).controlMember},
	{"control-outage", "lose the control store, then a primary", threeRegions, (*nemesis).controlOutage},
	{"kill-all", "SIGKILL every process at once", threeRegions, (*nemesis).killAll},
}

var named = []Scenario{
	{"unconfirmed-both", "a primary dies with a write that both secondaries hold", oneRegion, unconfirmed(2)},
	{"unconfirmed-one", "a primary dies with a write that one secondary holds", oneRegion, unconfirmed(1)},
	{"unconfirmed-neither", "a primary dies with a write that only it holds", oneRegion, unconfirmed(0)},
	{"stalled-interior", "a follower with others beneath it freezes for 10 s", deepTree, (*nemesis).stalledInterior},
	{"slow-secondary", "a secondary's disk drags its shards' writes", oneRegion, (*nemesis).slowSecondary},
	{"paused-primary", "a frozen primary wakes after its replacement", oneRegion, (*nemesis).pausedPrimary},
	{"cut-off-primary", "a cut-off primary runs on after its replacement", oneRegion, (*nemesis).cutOffPrimary},
	{"muted-primary", "a primary hears everyone, and only the control store hears it", oneRegion, (*nemesis).mutedPrimary},
	{"lone-survivor", "two members are destroyed, and the third restarts", oneRegion, (*nemesis).loneSurvivor},
}

var operations = []Scenario{
	{"grow", "double the cluster, then merge and split its groups; no request may fail", doubling, (*nemesis).grow},
	{"interrupted-move", "kill the planner and a member while shards move", doubling, (*nemesis).interruptedMove},
	{"drain", "drain a node or a region, and undo that; no request may fail", threeRegions, (*nemesis).drain},
	{"remove", "remove nodes one by one; no request may fail", threeRegions, (*nemesis).remove},
	{"replace", "a node stays dead until a new one replaces it", oneSpare, (*nemesis).replace},
	{"rolling-restart", "restart every node in turn; no request may fail", threeRegions, (*nemesis).rollingRestart},
}

var disasters = []Scenario{
	{"control-folder", "a control member returns with an empty or old folder, during a failover", threeControls, (*nemesis).controlFolder},
	{"control-replace", "replace a control member, during a failover", threeControls, (*nemesis).controlReplace},
	{"control-rollback", "the control store goes back, and only an evicted member's side reaches it", threeControls, (*nemesis).controlRollback},
	{"control-loss", "every control member loses its folder, and recover rebuilds the store", threeControls, (*nemesis).controlLoss},
	{"members-loss", "a whole sync set is destroyed, and recover accepts the loss", oneRegion, (*nemesis).membersLoss},
	{"backup", "back up and export during the single faults, and restore", threeRegions, (*nemesis).backUp},
	{"faulty-move", "a single fault or a lost control store while shards move", doubling, (*nemesis).faultyMove},
	{"import", "import during the single faults, with bad lines, interrupts and kills", threeRegions, (*nemesis).importRows},
	{"stale-members", "two members return with old or empty folders, before the intact one", oneRegion, (*nemesis).staleMembers},
	{"restored", "restore a backup, and put the new cluster under load and crashes", oneRegion, (*nemesis).useRestored},
	{"own-etcd", "faults while the control store is the etcd program on PATH", threeRegions, (*nemesis).ownEtcd},
	{"all-disks-full", "writes fill every disk, and deletes get the space back", oneRegion, (*nemesis).allDisksFull},
	{"sorted-import", "import rows in key order, as an export has them", oneRegion, (*nemesis).sortedImport},
	{"control-cut", "a control member is cut off, and its vote is needed 3 s after that heals", threeControls, (*nemesis).controlCut},
	{"wrong-region", "a member starts in an unknown region, and the operator then adds that", threeRegions, (*nemesis).wrongRegion},
	{"silent-regions", "all regions but a primary's freeze, and that one is then destroyed", threeRegions, (*nemesis).silentRegions},
	{"one-region", "all regions but a primary's freeze, and the operator allows one region", threeRegions, (*nemesis).oneRegionAllowed},
	{"third-disk", "a member dies while every recruit is slow", oneRegion, (*nemesis).thirdDisk},
	{"hung-disks", "the disks of two members hang", oneRegion, (*nemesis).hungDisks},
	{"hung-failover", "a secondary's disk hangs just before the primary dies", oneRegion, (*nemesis).hungFailover},
	{"second-cluster", "the control store and three followers are emptied, and must found no cluster", threeControls, (*nemesis).secondCluster},
	{"stopped-clock", "nodes freeze with their clocks, as paused virtual machines do", oneRegion, (*nemesis).stoppedClock},
}

// Scenarios lists everything that Find knows.
func Scenarios() []Scenario {
	general := []Scenario{
		{Random, "the single faults, from kill to kill-all, in an order drawn from the seed", threeRegions, nil},
		{"none", "no fault", threeRegions, func(*nemesis) {}},
	}
	attended := Scenario{"lone-recover", "as lone-survivor after a loss of power, and an operator runs recover", oneRegion, (*nemesis).loneRecover}
	twoOld := Scenario{"two-disk-rollback", "two members' disks go back in place, past writes that nobody else has heard of", oneSyncSet(1), (*nemesis).twoDiskRollback}
	return slices.Concat(general, single, named, operations, disasters, rollbacks, writeRules, forwarding, throughGateways, withHomes, ofLibraries, []Scenario{attended, twoOld})
}

// Find looks a scenario up by name.
func Find(name string) (Scenario, error) {
	for _, s := range Scenarios() {
		if s.Name == name {
			return s, nil
		}
	}
	return Scenario{}, fmt.Errorf("there is no scenario %q; \"cascade verify --help\" lists them", name)
}
