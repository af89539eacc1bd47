package sim

import "testing"

func TestOnAFastNetworkNoNoticeWaits(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=2
		load 500us
		during 300ms us-east.lag<2ms
	`)
}

func TestInOneRegionNoNoticeWaits(t *testing.T) {
	tell(t, `
		cluster nodes=12
		delay a b,c 1ms
		advance 61s # The quick trips are forgotten.
		load 500us
		during 1s *.lag<3ms
	`)
}

func TestOnASlowNetworkABusyTreeSendsFewerFrames(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=2
		delay a b,c 1ms
		advance 61s
		load 500us
		during 1s us-east.lag<13ms
		expect frames<3300
		kill a # Its last notices never leave.
		settle
	`)
}

func TestOnASlowNetworkALoneWriteIsNoticedAtOnce(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=2
		delay a b,c 1ms
		advance 61s
		load 5ms
		during 1s us-east.lag<3ms
	`)
}

func TestALoneSurvivorFindsItsJoinerWhileTheStoreElects(t *testing.T) {
	tell(t, `
		cluster nodes=63 regions=6
		load 20ms
		isolate us-east
		store down
		advance 2s
		store up
		within 750ms writable=yes primary=c
	`)
}
