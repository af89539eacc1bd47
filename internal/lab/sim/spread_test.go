package sim

import "testing"

// Rule S12: a commit needs two regions, and three disks while a third can be reached.

func TestS12NothingIsConfirmedWithinOneRegion(t *testing.T) {
	tell(t, `
		cluster nodes=9 regions=3
		put k=old                 => confirmed
		pause us-west,eu-west
		advance 5s
		put k=new                 => !confirmed
		during 20s writable=no c.member=yes a.problem~regions
		answer k=new              => !confirmed
		crash us-east
		resume us-west,eu-west
		within 5s primary=c writable=yes generation=0
		get c k 0s                => !absent
	`)
}

func TestS12ATakeoverKeepsTheFarMember(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=2
		load 20ms
		pause us-west
		restart a                # b's swap needs half of the nodes as witnesses
		within 3s primary=b
		during 10s writable=no c.member=yes
		resume us-west
		within 2s writable=yes size=3
	`)
}

func TestS12TheOperatorAllowsOneRegion(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=2
		load 20ms
		crash us-west
		during 8s primary=a epoch=1
		expect writable=no a.problem~one-region
		allow-one-region
		within 1s writable=yes size=3
		start us-west
		settle
	`)
}

func TestS12ALoneFarMemberSaysWhyItWaits(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=2
		load 20ms
		crash us-east
		advance 5s
		expect writable=no c.problem~one-region
		allow-one-region
		within 2s primary=c writable=yes size=3
	`)
}

func TestS12TheSideWithTwoRegionsGoesOn(t *testing.T) {
	tell(t, `
		cluster nodes=9 regions=3
		load 20ms
		cut us-east us-west,eu-west
		within 4s primary=c writable=yes
		during 10s primary=c
		expect gap<4s
	`)
}

func TestS12AFarMemberThatOnlyThePrimaryLacksTakesOver(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=2
		load 20ms
		cut-store b
		cut a c
		advance 15s
		expect members=b,c gap<5s *.serving=yes
	`)
}

func TestS12AMemberThatReachesBothOthersTakesOver(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=2
		load 20ms
		cut a c
		advance 15s
		expect primary=b members=a,b,c gap<5s *.serving=yes
	`)
}

func TestS12WritesWaitForAThirdDisk(t *testing.T) {
	for _, victim := range []string{"a", "c"} {
		t.Run(victim, func(t *testing.T) {
			tell(t, `
				cluster nodes=4
				advance 3s
				fsync f1 400ms
				kill `+victim+`
				advance 100ms
				put k=v               => pending
				advance 1500ms
				answer k=v            => confirmed
				expect f1.member=yes
			`)
		})
	}
}

func TestS12AKilledPrimaryIsReplacedWithThreeMembers(t *testing.T) {
	tell(t, `
		cluster nodes=63 shards=4
		load 10ms
		kill a
		advance 1s
		expect size=3 gap<100ms
	`)
}

func TestS12TwoDisksDoWhileNoThirdAnswers(t *testing.T) {
	tell(t, `
		cluster nodes=9
		load 20ms
		pause f1,f2,f3,f4,f5,f6
		kill c
		within 6500ms members=a,b writable=yes
		advance 500ms
		mark
		advance 3s
		resume f1
		within 2s members=a,b,f1
		expect gap<1s
	`)
}

func TestS12TheOneRecruitThatWorksIsFoundAmongMany(t *testing.T) {
	tell(t, `
		cluster nodes=15
		load 20ms
		fsync f2,f3,f4,f5,f6,f7,f8,f9,f10,f11,f12 1h
		kill c
		within 5s members=a,b,f1
		expect epoch=2
	`)
}

func TestS12ASlowMemberStaysUntilItIsReplaced(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 20ms
		fsync c 200ms
		during 10s members=a,b,c
		expect gap<500ms
	`)
}

func TestS12AShortLossOfTwoHostsCostsNoDisk(t *testing.T) {
	for _, member := range []string{"a", "c"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				pause `+member+`,f1,f2,f3
				advance 1s
				put k=v               => !confirmed
				advance 500ms
				answer k=v            => !confirmed
				expect primary.problem~third
				during 1s writable=no b.serving=yes
				resume f1
				within 1s size=3 writable=yes
			`)
		})
	}
}

func TestS12ReadsGoOnWhileWritesWaitForAThirdDisk(t *testing.T) {
	for _, member := range []string{"a", "c"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				load 20ms
				pause `+member+`,f1,f2,f3
				advance 1s
				during 4700ms writable=no b.serving=yes
				within 1s size=2 writable=yes
				expect gap<7s
			`)
		})
	}
}

func TestP5HoldsWhenOneOfTwoRegionsIsLost(t *testing.T) {
	tellOfBug(t, "k40-no-second-region", `
		cluster nodes=6 regions=2
		load 50ms
		crash us-west
		within 4s a.problem~one-region
	`, `within 6s writable=yes`)
}

func TestP5HoldsWhenAMemberIsLostWithoutTheStore(t *testing.T) {
	tellOfBug(t, "k40-no-second-region", `
		cluster
		load 50ms
		store down
		kill c
		within 1s a.problem~store
	`, `within 9s writable=yes`)
}

func TestP5HoldsWhenOnlyEmptyNodesAreLeft(t *testing.T) {
	tellOfBug(t, "k41-only-empty-nodes", `
		cluster nodes=3 keep=5
		load 50ms
		advance 2s
		snapshots 1m
		wipe b c
		start b c
		within 3s a.problem~whole
	`, `within 7s writable=yes`)
}

func TestS12ARestartOfTwoHostsCostsNoDisk(t *testing.T) {
	for _, stop := range []string{"kill", "leave"} {
		for _, member := range []string{"a", "c"} {
			t.Run(stop+" "+member, func(t *testing.T) {
				tell(t, `
					cluster nodes=6
					`+stop+` f1,f2,f3,`+member+`
					advance 3500ms
					put k=v               => !confirmed
					during 1s writable=no b.serving=yes
					answer k=v            => !confirmed
					start f1
					within 1s size=3 writable=yes
				`)
			})
		}
	}
}

func TestS12AJoinerThatIsStoppedCostsNoDisk(t *testing.T) {
	tell(t, `
		cluster nodes=4
		fsync f1 200ms
		put j=v               => confirmed
		drop a f1 Append
		kill c
		advance 50ms
		kill f1
		put k=v               => pending
		advance 2s
		answer k=v            => !confirmed
	`)
}

func TestS12AStallOfTheFollowersDisksCostsNoDisk(t *testing.T) {
	tell(t, `
		cluster
		load 50ms
		fsync f1,f2 2500ms
		advance 500ms
		kill c
		advance 100ms
		put k=v                   => pending
		during 2800ms b.serving=yes
		answer k=v                => !confirmed
		fsync f1,f2 1ms          # One that has begun still takes its time.
		within 4s c.member=no size=3 writable=yes
	`)
}

func TestS12ALossOfTwoHostsForUnderTenSecondsCostsNoDisk(t *testing.T) {
	tellOfBug(t, "k10-two-disks", `
		cluster nodes=6
		pause c,f1,f2,f3
		advance 7s
	`, `
		put k=v               => !confirmed
		advance 1s
		answer k=v            => !confirmed
	`)
}

func TestS12FollowersThatAreCatchingUpCostNoDisk(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 20ms
		drop * f1,f2,f3 Feed Proof Progress Offer
		advance 3s
		kill c
		advance 4500ms
		put k=v               => !confirmed
		advance 500ms
		answer k=v            => !confirmed
		within 3s writable=yes
	`)
}
