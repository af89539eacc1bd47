package sim

import "testing"

// In these stories a follower loses one of its two sources (T8).

func TestT8TheTwoSourcesAreOnDifferentMachines(t *testing.T) {
	tell(t, `
		cluster nodes=15 hosts=6
		load 10ms 1000
		advance 3s               # so an entry that is in flight at the mark is lost in the rounding
		expect f1.parent=b f1.standby=c f2.parent=f1 f2.standby=b f3,f9.standby=f2 f10.parent=f2 f10.standby=f1 *.fed<1.01
		pause @f1
		during 3s f2,f3,f5,f10,f12.lag<120ms
	`)
}

func TestT8FortyFollowersDoNotWaitForTheirHeadToBeMissed(t *testing.T) {
	tell(t, `
		cluster nodes=44 fanout=3
		load 10ms 1000
		pause f1
		during 3s f2,f3,f4,f5,f14,f22,f31,f41.lag<130ms
		expect moved=f2,f3,f4 installed=none *.fed<1.2
	`)
}

func TestT8AHeadThatSlowsDownIsLeftAndNotTakenBack(t *testing.T) {
	tell(t, `
		cluster nodes=10
		load 10ms 1000
		delay f1 * 120ms
		advance 300ms
		during 2s f2,f3,f7.lag<30ms
		during 15s f2,f3,f7.lag<30ms f2,f3,f7.parent!=f1
		mend
		within 8s f2,f3,f7.parent=f1
	`)
}

func TestT8ABriefStallIsBridgedAndMovesNobody(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 10ms 1000
		hold-live f1 f3
		during 400ms f3.lag<80ms
		mend
		advance 1s
		expect moved=none
		mark
		advance 1s
		expect f3.fed<1.02
	`)
}

func TestT8AgeZeroReadsAndConfigsComeThroughTheStandby(t *testing.T) {
	tell(t, `
		cluster nodes=7
		put k=v                  => confirmed
		cut-store f3
		hold-live f1 f3
		get f3 k 0s              => v
		expect f3.parent=f1
		kill a
		within 300ms primary=b f3.config=current f3.parent=f1
	`)
}

func TestT8LosingTheStandbyChangesOnlyTheStandby(t *testing.T) {
	tell(t, `
		cluster nodes=8
		load 10ms
		pause f2
		during 2s f3,f4,f5.lag<10ms
		get f5 k 0s              => absent
		expect moved=none f3.standby=b f4,f5.standby=f3
		resume f2
		within 5s f3,f4,f5.standby=f2
	`)
}

func TestFollowersProbeLittleWhileEverySourceIsStale(t *testing.T) {
	tell(t, `
		cluster nodes=24 regions=2 shards=16
		store down
		count-probes
		pause a
		advance 4s
		expect probes<2000
	`)
}

// The failover alone takes over half of a proof's life.
func TestT8AStandbyFeedsAtOnceAfterASlowFailover(t *testing.T) {
	for _, shape := range []string{"nodes=9", "nodes=12 regions=2", "nodes=12 regions=2 shards=4"} {
		t.Run(shape, func(t *testing.T) {
			tell(t, `
				cluster `+shape+`
				load 20ms
				advance 2s
				hold-live a,f1 *
				hold-live * a,f1
				during 8s f2,f3,f4,f5,f6.serving=yes
				settle
			`)
		})
	}
}

// Each shard lacks few entries, but their sum is a backlog.
func TestT8ShardsShareWhatAFarStandbySendsAfterAFailover(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=16
		uplink a,b,c 1
		load 100ms 1200
		isolate eu-central
		kill a
		advance 3s
		mend
		advance 10s
		expect eu-central.imported<2
	`)
}
