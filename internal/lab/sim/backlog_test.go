package sim

import (
	"strings"
	"testing"
)

// Each shard's backlog fits in one turn, so the shards that still wait have not moved at all.
func TestARegionWaitsForItsHeadThroughTheLastRoundOfTurns(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=64
		uplink a,b,c 2
		load 100ms 700
		isolate eu-central
		advance 2500ms
		mend
		within 25s *.serving=yes *.lag<300ms
		expect f8,f9.parent=f7 epoch=1
	`)
}

// Each shard lacks only 80 entries, but together they take the uplink for over a second.
func TestManyShortBacklogsDoNotSilenceAMember(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=16
		uplink a,b,c 1
		load 100ms 1200
		isolate eu-central
		advance 8s
		mend
		within 25s *.serving=yes *.lag<300ms
		expect epoch=1 moved=none
	`)
}

// Only a donor keeps the log after its snapshot, and the head's neighbours may not feed it.
func TestT5AHeadWhoseSnapshotLeadsNowhereTakesTheNextFromItsSource(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 keep=0
		load 20ms
		kill f7
		advance 6s
		snapshots 20s
		start f7
		within 60s f7.serving=yes
		expect f7.installs<3
	`)
}

// The writes take three quarters of the link, so the backlog of the cut fits in the time that is given.
func TestT1ARegionBehindANarrowLinkRecoversFromAShortCut(t *testing.T) {
	tell(t, `
		cluster nodes=20 regions=4 shards=4
		inlet eu-central 1
		load 85ms 16000
		during 3s eu-central.serving=yes
		isolate eu-central
		advance 2s
		mend
		advance 10s
		during 10s eu-central.serving=yes
		expect eu-central.imported<1.2
	`)
}

// Every answer to the member's pings is late, though the backlog would take its uplink only half a second.
func TestT5ABusyMemberBringsARegionUpToDate(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=16
		uplink a,b,c 2
		load 100ms 700
		starve * 200ms
		advance 2s
		isolate eu-central
		advance 8s
		mend
		within 10s eu-central.fresh=16
		expect epoch=1
	`)
}

// Two of the three followers return, so most of those that advance are far behind.
func TestT5WritesAreNotThrottledForFollowersThatReturn(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=3
		inlet eu-west 2
		load 5ms 2000
		isolate eu-west
		advance 20s
		mend
	`+strings.Repeat("put k=v => !OVERLOADED\nadvance 130ms\n", 40)+`
		within 10s eu-west.serving=yes
		expect installed=none
	`)
}

func TestT5WritesAreThrottledForFollowersThatReturnAndLoseGround(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=3
		load 10ms 10000
		isolate eu-west
		advance 8s
		inlet eu-west 1
		mend
		within 60s eu-west.serving=yes
		expect installed=none
	`)
}
