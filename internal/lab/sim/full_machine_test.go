package sim

import "testing"

// In these stories other programs take a node's processors, and its kernel says so.

func TestAPrimaryLeavesAFullMachineAndReturnsOnceItHasRoom(t *testing.T) {
	tell(t, `
		cluster shards=2
		load 100ms
		starve a 200ms
		contend a 8
		within 6s primary=b writable=yes sets=1
		expect shed-load=a
		within 15s a.member=no
		starve a 0s              # it keeps up as a follower
		during 75s primary=b a.member=no
		contend a 1
		within 15s primary=a
	`)
}

// Beside a job of the lowest priority, a node's threads wait long for each brief run, and yet it has all the room it needs.
func TestANodeThatKeepsUpGetsItsSeatBackOnAFullMachine(t *testing.T) {
	tell(t, `
		cluster nodes=4
		load 500ms
		kill a
		within 6s primary=b size=3 a.member=no
		start a
		contend a 22
		within 150s primary=a
		during 20s primary=a
	`)
}

func TestTwoMembersOnFullMachinesLoseTheirSeats(t *testing.T) {
	for full, calm := range map[string]string{"a,c": "b", "a,b": "c", "b,c": "a"} {
		t.Run(full, func(t *testing.T) {
			tell(t, `
				cluster nodes=8 regions=2
				load 50ms
				starve `+full+` 200ms
				contend `+full+` 8
				within 7s primary=`+calm+` writable=yes
				within 20s `+full+`.member=no size=3
			`)
		})
	}
}

func TestAShardWithNoFollowerLeavesTwoFullMachines(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 50ms
		starve a,c 200ms
		contend a,c 8
		within 7s primary=b writable=yes
		during 20s primary=b size=3
	`)
}

func TestAPrimaryStaysWhereNoMachineIsMuchEmptier(t *testing.T) {
	tell(t, `
		cluster
		load 50ms
		starve a 200ms
		contend * 3
		contend a 8
		during 20s epoch=1
	`)
}

func TestAPrimaryThatKeepsUpStaysOnAFullMachine(t *testing.T) {
	tell(t, `
		cluster
		load 50ms
		contend a 20
		during 10s epoch=1
	`)
}

func TestLoadThatFillsEachMachineMovesTheShardsOnce(t *testing.T) {
	tell(t, `
		cluster
		load 50ms
		starve a 200ms
		contend a 8
		within 6s primary=b writable=yes
		starve a 0s
		contend a 0
		starve b 200ms
		contend b 8
		during 20s primary=b
	`)
}

func TestAPrimaryThatStarvesUnseenSoonHandsOver(t *testing.T) {
	tellOfBug(t, "unseen-starvation", "cluster \n load 100ms \n starve a 200ms", "within 10s primary=b", "within 45s primary=b")
}
