package sim

import "testing"

// Rule S12: a commit needs two regions, and three disks unless the shard has only three hosts.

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

// The write waits for two of the joiner's fsyncs after a takeover. After an eviction it waits for
// a third, since the entry of the new epoch (S10) arrives while the second is under way.
func TestS12WritesWaitForAThirdDisk(t *testing.T) {
	for victim, rest := range map[string]string{"a": "470ms", "c": "870ms"} {
		t.Run(victim, func(t *testing.T) {
			tell(t, `
				cluster nodes=4
				advance 3s
				fsync f1 400ms exactly
				kill `+victim+`
				advance 100ms
				put k=v               => pending
				advance 250ms
				answer k=v            => pending
				advance `+rest+`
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

func TestS12TwoDisksDoOnThreeHosts(t *testing.T) {
	tell(t, `
		cluster nodes=9 hosts=3
		load 20ms
		pause @c
		within 3s size=2 writable=yes
		advance 500ms
		mark
		advance 3s
		resume @c
		within 2s size=3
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

// A primary may stop with a write under way. Its keys can then be neither shown nor hidden (P2, P4).
func TestS12ReadsGoOnWhileWritesWaitForAThirdDisk(t *testing.T) {
	for _, member := range []string{"a", "c"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				load 20ms
				pause `+member+`,f1,f2,f3
				advance 1s
				during 12s writable=no `+yesNo(member == "a", "b,c.refuses!=all", "b.serving=yes")+`
				expect primary.problem~third primary.problem~remove
				resume f1
				within 3s size=3 writable=yes
			`)
		})
	}
}

func TestP5HoldsWhenOnlyTwoOfFiveHostsAreLeft(t *testing.T) {
	tellOfBug(t, "two-hosts-take-no-writes", `
		cluster
		load 50ms
		crash c f1 f2
		within 4s a.problem~third
	`, `within 6s writable=yes`, `
		advance 6s
		start f1
		within 10s writable=yes
	`)
}

func TestP5HoldsWhenOneOfTwoRegionsIsLost(t *testing.T) {
	tellOfBug(t, "k40-no-second-region", `
		cluster nodes=6 regions=2
		load 50ms
		crash us-west
		within 4s a.problem~one-region
	`, `within 6s writable=yes`, `
		advance 6s
		allow-one-region
		within 10s writable=yes
	`)
}

func TestP5HoldsWhenAMemberIsLostWithoutTheStore(t *testing.T) {
	tellOfBug(t, "k40-no-second-region", `
		cluster
		load 50ms
		store down
		kill c
		within 1s a.problem~store
	`, `within 9s writable=yes`, `
		advance 9s
		store up
		within 10s writable=yes
	`)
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
	`, `within 7s writable=yes`, `within 70s writable=yes`)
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
	tell(t, `
		cluster nodes=6
		pause c,f1,f2,f3
		advance 7s
		put k=v               => !confirmed
		advance 1s
		answer k=v            => !confirmed
	`)
}

// A successor commits its inherited log on two disks, so that reads go on. That confirms nothing.
func TestS12ARepeatIsNotConfirmedOnTwoDisks(t *testing.T) {
	tell(t, `
		cluster
		kill f1 f2
		mute b,c a
		put k=v               => pending
		wipe a
		within 5s primary=b b.serving=yes size=2
		advance 4s
		retry k=v             => !confirmed
		advance 1s
		answer k=v            => !confirmed
		start f1
		within 3s size=3 writable=yes
		retry k=v             => confirmed
	`)
}

func TestS12RemovingDeadHostsEndsTheWait(t *testing.T) {
	tell(t, `
		cluster
		crash c f1 f2
		advance 4s
		remove f1
		during 10s writable=no
		remove f2
		within 100ms writable=yes
		put k=v               => confirmed
	`)
}

func TestS12AnEmptyFollowerIsWaitedForAsTheThirdDisk(t *testing.T) {
	for longest, outcome := range map[string]string{
		"1h":  "advance 4s \n during 5s writable=no b.serving=yes primary=a a.problem~whole",
		"20s": "within 25s members=a,b,f1 writable=yes",
	} {
		t.Run(longest, func(t *testing.T) {
			tell(t, `
				cluster nodes=4 keep=5
				load 50ms
				advance 2s
				snapshots `+longest+`
				keep-log a b          # A real log outlasts a snapshot.
				wipe c f1
				start f1
				`+outcome)
		})
	}
}

func TestS12ReadsGoOnBesideAThirdHostThatIsOfNoUse(t *testing.T) {
	for _, fault := range []string{"exhaust-disk f1", "fsync f1 1h"} {
		t.Run(fault, func(t *testing.T) {
			tell(t, `
				cluster nodes=4
				load 200ms
				`+fault+`
				kill c
				advance 1s
				during 15s a.serving=yes b.serving=yes
				put k=v               => !confirmed
			`)
		})
	}
}

func TestS12AFullFollowerAsTheThirdDiskLetsDeletesGoOn(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=v               => confirmed
		fill-disk f1
		kill c
		within 3s members=a,b,f1
		during 10s members=a,b,f1
		put k=w               => OVERLOADED
		delete k              => confirmed
	`)
}

func TestS12FollowersThatAreCatchingUpCostNoDisk(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 20ms
		drop * f1,f2,f3 Feed Proof Progress Offer
		advance 3s
		kill c
		advance 100ms
		within 7s size=3 writable=yes c.member=no  # The primary feeds one of them.
		put k=v               => confirmed
	`)
}
