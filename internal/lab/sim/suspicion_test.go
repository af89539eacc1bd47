package sim

import (
	"testing"
)

// In these stories a node looks worse than it is, and must keep its place.

func TestAStarvedMachineKeepsItsTreeAndItsSyncSet(t *testing.T) {
	tell(t, `
		cluster nodes=20 fanout=3 shards=2
		load 50ms
		starve * 200ms
		advance 3s
		starve * 600ms
		advance 3s
		mark
		during 30s moved=none epoch=1
	`)
}

const stallsOnAStarvedMachine = `
		cluster nodes=14 fanout=2
		load 50ms
		starve * 300ms
		advance 10s
		mark
		pause f2
		during 10s f4,f5,f8,f11.serving=yes
		expect moved=f4,f5
		pause a
		during 10s f4,f5,f8,f11.serving=yes
		expect gap<4s
	`

func TestAStarvedMachineStillRepairsAStall(t *testing.T) { tell(t, stallsOnAStarvedMachine) }

func TestAStarvedTakeoverEndsWithinFourSeconds(t *testing.T) {
	replay(t, stallsOnAStarvedMachine, 83)
}

func TestOneStallDoesNotExcuseTheNext(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2
		load 20ms
		advance 5s
		pause f2
		advance 1500ms
		resume f2
		within 8s f4,f5.parent=f2
		advance 500ms
		pause f2
		during 3s f4,f5,f8,f11.lag<600ms
	`)
}

func TestASecondaryInADeafRegionDeposesNobody(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		mute us-east,eu-west,eu-central,ap-southeast,ap-northeast us-west
		mute-store us-west
		during 6s primary=a
		expect gap<2s c.member=no size=3
	`)
}

func TestAPrimaryInADeafRegionDoesNotEvictItsFarMember(t *testing.T) {
	tell(t, `
		cluster nodes=9 regions=3
		load 20ms
		mute us-west,eu-west us-east
		mute-store us-east
		within 10s primary=c writable=yes
	`)
}

func TestALoneSecondaryChecksAClosedConnection(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		within 1s members=a,b
		load 20ms
		reset a b                # as a connection to a's previous run does, when it is next used
		during 2s primary=a
		kill a
		start c
		within 1s primary=b writable=yes
	`)
}

func TestASecondaryThatSendsABacklogOverASlowUplinkStays(t *testing.T) {
	tell(t, `
		cluster nodes=20 regions=4
		uplink b,c 2
		load 50ms 10000
		isolate eu-central
		advance 30s
		mend
		during 10s epoch=1
		expect *.serving=yes *.lag<200ms gap<500ms
	`)
}

func TestAReplacementThatIsJustAsSlowEndsTheEvictions(t *testing.T) {
	tell(t, `
		cluster nodes=12
		load 10ms
		fsync c,f1,f2,f3,f4,f5,f6,f7,f8,f9 100ms
		within 3s c.member=no
		advance 10s
		expect epoch<8
	`)
}

func TestARecruitIndexesRequestIDsInManyStepsAndMissesNone(t *testing.T) {
	tell(t, `
		cluster
		incr first               => confirmed 1
		load 2ms
		advance 2s
		kill c
		within 1s members=a,b,f2
		incr last                => confirmed 1
		kill a b                 # before its index is complete
		start c                  # for a third disk
		within 1s primary!=a writable=yes
		retry first              => confirmed 1
		retry last               => confirmed 1
		expect primary.indexed<300
	`)
}

func TestARegionWaitsForItsHeadWhileManyShardsTakeTurns(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=64
		uplink a,b,c 2
		load 100ms 600
		isolate eu-central
		advance 30s
		mend
		within 25s *.serving=yes *.lag<300ms
		expect epoch=1 moved=none eu-central.imported<1.2
	`)
}

func TestAHeadWaitsForManySmallBacklogs(t *testing.T) {
	tell(t, `
		cluster nodes=10 regions=5 shards=32
		load 100ms 6000
		isolate ap-southeast
		advance 15s
		mend
		within 10s *.serving=yes *.lag<300ms
		expect ap-southeast.imported<1.2
	`)
}

func TestTheBusiestOfBusyMachinesIsNotEvictedForAMoment(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		starve * 50ms
		advance 3s
		starve c 600ms
		during 4s epoch=1
		starve c 50ms
		during 3s epoch=1
		starve c 600ms
		within 30s c.member=no
	`)
}

func TestAFarSecondaryThatNobodyHearsDeposesNobody(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=2
		allow-one-region
		load 20ms
		mute c *
		during 6s primary=a
		expect gap<2s members=a,b
	`)
}

func TestADeposedPrimaryThatHearsOnlyItsRegionReturnsInTime(t *testing.T) {
	tell(t, `
		cluster nodes=4 regions=2
		allow-one-region
		load 20ms
		cut-store a,b
		mute c a,b
		drop c f1 Append         # f1 answers, so c takes over, but it cannot recruit
		within 3s primary=c
		kill f1
		mend-store a,b
		remove f1                # so that two disks are enough
		within 4s primary=a writable=yes
	`)
}

func TestAStallSoonAfterABusySpellIsRepairedInTime(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2
		load 20ms
		starve * 400ms
		advance 3s
		starve * 0s
		advance 3500ms
		within 10s f4,f5.parent=f2
		pause f2
		during 3s f4,f5,f8,f11.lag<700ms
	`)
}

func TestABusyShardDoesNotTakeTheSlowRoadAfterAStall(t *testing.T) {
	tell(t, `
		cluster nodes=24 regions=6
		load 1ms 2000
		pause f14
		during 3s f15,f16,f17.lag<1s
		expect moved=f15,f16,f17
	`)
}

func TestAPrimaryDoesNotDrownItselfInARecruitsBacklog(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=2
		allow-one-region
		uplink * 5 all
		load 50ms 10000
		isolate us-west
		advance 20s
		mark
		thaw 1s
		mend-store *
		during 15s primary=a b.member=yes
		expect *.serving=yes gap<1500ms epoch=3 size=3
	`)
}
