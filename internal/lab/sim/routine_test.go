package sim

import "testing"

// These stories hold the routine failures to their targets, in simulated time.

func TestAKilledPrimaryStopsWritesForUnderHalfASecond(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 5ms
		kill a
		advance 2s
		expect gap<500ms size=3
	`)
}

func TestAPausedPrimaryStopsWritesForUnderTwoSeconds(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 10ms
		pause a
		advance 3s
		resume a
		advance 1s
		expect gap<2s size=3 took-over=b
	`)
}

func TestACutOffPrimaryStopsWritesForUnderTwoSecondsInSixRegions(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 10ms
		isolate a
		advance 4s
		expect gap<2s size=3
	`)
}

func TestALostRegionStopsWritesForUnderFourSeconds(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		crash us-east
		during 6s us-west,eu-west,eu-central,ap-southeast,ap-northeast.serving=yes
		expect gap<4s size=3
	`)
}

func TestALostFarMemberIsReplacedFromAnotherRegion(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		crash us-west
		advance 4s
		expect gap<4s size=3 took-over=none
	`)
}

func TestASlowSecondaryIsReplaced(t *testing.T) {
	tell(t, `
		cluster shards=2
		load 10ms
		fsync c 100ms
		within 3s c.member=no
		within 2s size=3
		advance 100ms
		mark
		advance 2s
		expect gap<50ms took-over=none
	`)
}

func TestAPrimaryWithASlowDiskHandsOver(t *testing.T) {
	tell(t, `
		cluster shards=2
		load 10ms
		fsync a 100ms
		within 3s a.member=no b,c.member=yes
		within 2s size=3
	`)
}

func TestSlowDisksEverywhereEvictNobody(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		fsync * 100ms
		during 10s epoch=1
	`)
}

func TestSixRegionsUnderLoadChangeNothing(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		during 10s epoch=1 moved=none *.lag<300ms
	`)
}

func TestAHeadWithFortyFollowersStalls(t *testing.T) {
	tell(t, `
		cluster nodes=44 fanout=3
		load 50ms 1000
		pause f1
		during 10s f2,f5,f14,f22,f31,f41.lag<1s
		expect moved=f2,f3,f4 installed=none *.fed<1.2
	`)
}

func TestTheHeadsChildrenAreFedByNearSecondaries(t *testing.T) {
	tell(t, `
		cluster nodes=30 fanout=8
		load 50ms 1000
		within 10s f2,f4.parent=b f3,f5.parent=c f10.parent=f2
		pause b
		during 4s f2,f3,f4,f10,f27.lag<1500ms f3,f5.parent=c
		during 1s f2,f3,f4,f10,f27.lag<1500ms   # A recruit may now take its share of them.
		expect f2,f4.parent!=b f3,f5.parent!=f1 f10.parent=f2 installed=none *.fed<1.2
		resume b
		settle
		kill a
		within 3s f1,f2,f3,f9,f10,f18,f26.lag<200ms
		expect f10.parent=f2 installed=none
	`)
}

func TestAnInteriorNodeBelowTheHeadStalls(t *testing.T) {
	tell(t, `
		cluster nodes=25 fanout=3
		load 50ms 1000
		pause f2
		during 5s f5,f6,f7,f14,f22.lag<1s
		expect moved=f5,f6,f7 installed=none *.fed<1.2
	`)
}

func TestAHeadStallsInSixRegions(t *testing.T) {
	tell(t, `
		cluster nodes=30 regions=6
		load 50ms 1000
		pause f18
		during 10s f19,f20,f21,f22.lag<1120ms    # the stream takes 120 ms to get there
		expect moved=f19,f20,f21,f22 installed=none *.fed<1.2
	`)
}

func TestAParentThatAnswersPingsButDoesNotForwardIsLeft(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2
		load 20ms 1000
		hold-live f2 *
		during 10s f4,f5,f8,f11.lag<1s
		expect moved=f4,f5 installed=none *.fed<1.2
	`)
}

func TestAParentThatForwardsSlowlyIsLeft(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2
		load 20ms 1000
		delay f2 f4,f5 2s
		during 10s f4,f5,f8,f11.lag<1s
		expect moved=f4,f5 installed=none *.fed<1.2
	`)
}

func TestAFailoverMovesOnlyTheRoots(t *testing.T) {
	tell(t, `
		cluster nodes=14 fanout=2
		load 20ms
		pause a
		advance 10s
		expect moved=f1 installed=none
	`)
}

func TestARegionCutOffForAMinuteFetchesItsBacklogOnce(t *testing.T) {
	tell(t, `
		cluster nodes=20 regions=4
		load 50ms 20000
		isolate eu-central
		during 60s epoch=1
		mend
		within 10s *.serving=yes *.lag<200ms
		expect eu-central.imported<1.2 installed=none gap<300ms
	`)
}

func TestALoneSurvivorFindsItsRecruitDuringTheGrace(t *testing.T) {
	tellOfLoneMember(t, `
		cluster nodes=18 regions=6
		load 20ms
		crash us-east c
		start c
		within 4s writable=yes
		expect epoch=3 gap<2700ms
	`)
}
