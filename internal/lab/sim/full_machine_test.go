package sim

import "testing"

// In these stories other programs take a node's processors, and its kernel says so.

func TestAPrimaryLeavesAFullMachineOnceAndDoesNotReturn(t *testing.T) {
	tell(t, `
		cluster shards=2
		planner
		load 100ms
		starve a 200ms
		contend a 8
		within 6s primary=b writable=yes sets=1
		within 3s a.member=no size=3
		starve a 0s              # it keeps up as a follower
		mark
		during 75s primary=b a.member=no
		contend a 1
		during 75s primary=b a.member=no took-over=none
	`)
}

func TestTwoMembersOnFullMachinesLoseTheirSeats(t *testing.T) {
	for _, full := range []string{"a,c", "a,b", "b,c"} {
		t.Run(full, func(t *testing.T) {
			tell(t, `
				cluster nodes=8 regions=2
				planner
				load 50ms
				starve `+full+` 200ms
				contend `+full+` 8
				within 7s `+full+`.member=no size=3 writable=yes
			`)
		})
	}
}

func TestAShardWithNoFollowerLeavesTwoFullMachines(t *testing.T) {
	tell(t, `
		cluster nodes=3
		planner
		load 50ms
		starve a,c 200ms
		contend a,c 8
		within 7s primary=b writable=yes
		during 20s primary=b size=3
	`)
}

func TestAStarvedPrimaryLeavesARegionThatHasNoOtherHostAndReturns(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=3
		planner
		load 200ms
		starve a 200ms
		contend a 8
		within 6s primary!=a writable=yes
		starve a 0s
		during 20s primary!=a
		contend a 0
		within 240s primary=a
	`)
}

func TestAStandInLeavesAFullMachineWhileThePlannedMemberIsDown(t *testing.T) {
	tell(t, `
		cluster nodes=7
		planner
		load 50ms
		kill c
		within 2s f4.member=yes size=3
		contend f4 8
		within 8s f4.member=no size=3 writable=yes
	`)
}

func TestAPrimaryStaysWhereNoMachineIsMuchEmptier(t *testing.T) {
	tell(t, `
		cluster
		planner
		load 50ms
		starve a 200ms
		contend * 7
		contend a 9
		during 20s epoch=1
	`)
}

func TestAMomentOfContentionMovesNothing(t *testing.T) {
	tell(t, `
		cluster
		planner
		load 50ms
		contend a 50
		advance 1500ms
		contend a 0
		during 20s epoch=1
	`)
}

func TestAHeadLeavesAFullMachine(t *testing.T) {
	tell(t, `
		cluster nodes=9
		planner
		load 50ms
		expect f3.parent=f1
		contend f1 8
		within 5s f3.parent!=f1
		within 10s f3.parent=f6 f1.parent=f6
		expect epoch=1
	`)
}

func TestAPrimaryThatStarvesUnseenSoonHandsOver(t *testing.T) {
	tellOfBug(t, "unseen-starvation", "cluster \n load 100ms \n starve a 200ms", "within 10s primary=b", "within 45s primary=b")
}
