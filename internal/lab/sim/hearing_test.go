package sim

import "testing"

// In these stories a member has lost the others, and the fault is its own or has just ended.

func TestAPrimaryWhoseLinksSlowDownIsReplaced(t *testing.T) {
	for _, delay := range []string{"450ms", "550ms", "650ms", "750ms", "850ms"} {
		t.Run(delay, func(t *testing.T) {
			tell(t, `
				cluster nodes=4 regions=2
				load 20ms
				delay a * `+delay+`
				delay * a `+delay+`
				during 12s b,c,f1.serving=yes
				expect primary!=a gap<3s
			`)
		})
	}
}

func TestSlowLinksEverywhereDeposeNobody(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		delay * * 200ms
		advance 1s
		delay * * 350ms
		advance 1s
		delay * * 450ms
		during 10s took-over=none
	`)
}

func TestASecondaryInADeafRegionOutwaitsAnElection(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		mute us-east,eu-west,eu-central,ap-southeast,ap-northeast us-west
		mute-store us-west
		store parks
		advance 3s
		cut-store a              # so any swap of c's would be first
		store up
		advance 200ms
		mend-store a
		within 1s c.member=no writable=yes took-over=none primary=a
	`)
}

func TestADeafSecondaryThatReachesTheStoreDeposesNobody(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		mute * c
		cut-store a,b            # or b would take over, and rightly
		during 4s primary=a
		mend-store a
		within 1s c.member=no writable=yes primary=a
	`)
}

func TestADeafSecondaryLeavesAStuckPrimarysShardToTheOther(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		mute * c
		cut-store a
		during 3s primary=a
		during 1s primary!=c
		mend-store a
		within 1s c.member=no writable=yes primary!=c
	`)
}

func TestASecondaryThatWasCutOffLeavesAStuckPrimarysShardToTheOther(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		cut-store a
		isolate us-west
		advance 3s
		mend-store us-west
		advance 200ms
		thaw 500ms
		during 5s primary!=c
		expect writable=yes
	`)
}

func TestTwoSecondariesInADeafRegionDeposeNobody(t *testing.T) {
	tell(t, `
		cluster nodes=4 regions=2
		allow-one-region
		load 20ms
		cut-store b
		kill f1
		restart a
		within 3s primary=c members=a,b,c writable=yes
		start f1
		mend-store b
		advance 500ms
		mute us-west us-east
		mute-store us-east
		cut-store c
		during 3s primary=c
		mend-store c
		within 2s members=c,f1
		within 3100ms c.serving=yes f1.serving=yes c.problem~third
		remove a
		within 100ms writable=yes
	`)
}

func TestTheLastSurvivorsRegionTakesOverOnTheStoresWord(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=2
		allow-one-region
		load 20ms
		crash us-east
		store down
		advance 2s
		store up
		advance 3s
		expect primary=c gap<4s
	`)
}

func TestASecondaryThatWasCutOffWaitsForItsLinksToReturn(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		cut-store a,b            # so c is still a member afterwards
		isolate us-west
		advance 3s
		mend-store us-west
		advance 200ms            # the store's connections are back first
		thaw 500ms
		during 5s primary=a
	`)
}

func TestAPrimaryThatWasCutOffWaitsForItsLinksToReturn(t *testing.T) {
	tell(t, `
		cluster nodes=18 regions=6
		load 20ms
		isolate us-east
		cut-store c
		advance 3s
		thaw 500ms
		mend-store us-east
		during 5s epoch=1
	`)
}

func TestAShortCutBetweenRegionsChangesNothing(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=2
		load 20ms
		hold us-east us-west
		hold us-west us-east
		advance 700ms
		thaw 300ms
		during 5s epoch=1
	`)
}

func TestAPrimaryDoesNotTakeItsDiskForSlowWhileTheOthersAreAway(t *testing.T) {
	tell(t, `
		cluster nodes=3
		fsync * 100ms
		load 10ms
		advance 1s
		cut-store b,c
		cut a b,c
		advance 1500ms
		heal a b,c
		advance 150ms            # a swap that is due at this very moment would win
		mend
		during 4s took-over=none
	`)
}

const onlySlowLinksHaveProofs = `
		cluster nodes=4
		load 20ms
		expect f1.parent=b
		delay a,c f1 620ms
		delay f1 a,c 620ms
		drop a b Proof           # so only the slow ones have newer proofs
		during 4s f1.parent=b
	`

func TestAFollowerDoesNotLeaveAPromptParentForSlowLinks(t *testing.T) {
	tell(t, onlySlowLinksHaveProofs+"within 5s f1.parent!=b f1.serving=yes")
}

func TestAFollowerThatExpiresBesideARivalWaitsForNoCutToHeal(t *testing.T) {
	tell(t, onlySlowLinksHaveProofs+"within 3500ms f1.parent!=b f1.serving=yes")
}

func TestATakeoverThatWaitsForItsWitnessesEndsWithItsCause(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 10ms
		drop b,c b,c Deposition
		cut a b,c
		advance 900ms
		heal a b,c
		drop a b,c Deposition
		advance 150ms
		mend
		during 3s took-over=none
	`)
}

func TestAFarSecondaryIsNotSlowForAShortQueueOnItsLink(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=2
		load 10ms
		delay a us-west 35ms
		during 5s epoch=1
	`)
}
