package sim

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// In these stories a node is frozen with its clock, so it wakes with proofs that look new.

func TestAFrozenFollowerServesNothingStale(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		get f1 k 0s              => old
		freeze f1
		isolate f1
		advance 2s
		put k=new                => confirmed
		advance 8s
		resume f1
		get f1 k 0s redis        => STALE
		get f1 k redis           => STALE
		get f1 k                 => STALE
		mend
		advance 2s
		get f1 k 0s redis        => new
		settle
	`)
}

func TestProofsThatWaitedOutAFreezeAnswerNoReadAtAgeZero(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=old                => confirmed
		get f1 k 0s              => old
		freeze f1
		hold * f1
		advance 400ms
		drop * f1 Feed Proof Pong Offer
		put k=new                => confirmed
		advance 10s
		resume f1
		mute f1 *
		thaw 100ms
		get f1 k 0s redis        => !old
		settle
	`)
}

func TestAFrozenParentPassesOnNoOldProofAsNew(t *testing.T) {
	tell(t, `
		cluster nodes=5 fanout=1
		put k=old                => confirmed
		expect f2.parent=f1
		hold-live f1 f2
		advance 150ms
		freeze f1
		cut f1,f2 a,b,c
		put k=new                => confirmed
		advance 10s
		resume f1
		advance 600ms
		heal f1 f2
		advance 100ms
		get f2 k redis           => STALE
		settle
	`)
}

func TestAFrozenMemberServesNothingStale(t *testing.T) {
	for _, member := range []string{"a", "b"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster
				put k=old                => confirmed
				freeze `+member+`
				isolate `+member+`
				advance 3s
				put k=new                => confirmed
				advance 7s
				resume `+member+`
				get `+member+` k 0s redis => STALE
				get `+member+` k redis    => STALE
				get `+member+` k          => STALE
				settle
			`)
		})
	}
}

func TestANodeThatHearsOfItsFreezeWithdrawsItsProofs(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=old                => confirmed
		freeze f1
		drop * f1 Feed Proof
		advance 1s
		put k=new                => confirmed
		advance 10s
		resume f1
		advance 300ms
		get f1 k redis           => STALE
		settle
	`)
}

// The read comes before any peer's frame, and those that follow bring the node no new proof.
func TestR6AWokenNodeAsksAnotherHostBeforeItAnswers(t *testing.T) {
	for pause, age := range map[string]string{"80ms": "200ms", "800ms": "500ms", "8s": "5s"} {
		t.Run(pause, func(t *testing.T) {
			tell(t, `
				cluster
				put k=old                => confirmed
				advance 6s
				drop * f1 Feed Proof DatedProof
				put k=new                => confirmed
				advance 130ms
				freeze f1
				hold * f1
				advance `+pause+`
				resume f1
				thaw 20ms
				get f1 k `+age+` redis   => !old
				settle
			`)
		})
	}
}

func TestR6QuickReadsNeedAnyOtherHostAndNoPrimary(t *testing.T) {
	tell(t, `
		cluster nodes=6
		put k=v                  => confirmed
		get f1 k redis           => v
		advance 1s
		pause a,b,c,f2
		advance 2s
		get f1 k redis           => v
		settle
	`)
}

// The follower asks its neighbour for the time, and that one's clock has stood still for as long.
func TestP4HoldsWhenTwoMachinesArePausedTogether(t *testing.T) {
	const pause = `
		cluster
		put k=old                => confirmed
		advance 1s
		get f1 k redis           => old
		get f2 k redis           => old
		freeze f1,f2
		cut f1,f2 a,b,c
		advance 2s
		put k=new                => confirmed
		advance 8s
	`
	const wake = `
		resume f1,f2
		get f1 k 0s redis        => STALE
	`
	const reads = `
		get f1 k redis           => !old
		get f2 k redis           => !old
	`
	t.Run("the wall clocks run on", func(t *testing.T) { tell(t, pause+wake+reads) })
	t.Run("only the neighbour's does", func(t *testing.T) { tell(t, pause+"wall f1 -10s"+wake+reads) })
	t.Run("if they stop too, only age 0 is safe", func(t *testing.T) {
		tellOfLimit(t, pause+"wall f1 -10s \n wall f2 -10s"+wake, reads, "old")
	})
}

// tellOfLimit shows a case that the fault model leaves out. The set-up must pass, and the rest is expected to fail
// by the given result. So the manual cannot go on naming a limit that is gone.
func tellOfLimit(t *testing.T, setUp, rest, result string) {
	t.Helper()
	bug := knownbug.Limit(t, "two-machines-paused-together", knownbug.Symptom(fmt.Sprintf("the result is %q", result)))
	tell(t, setUp)
	for seed := range seeds {
		if err := Play(setUp+"\n"+rest, seed, traceOutput(t)); err != nil {
			bug.Error(err)
		}
	}
}

// Most of the wall clocks are then behind, and so is the vote.
func TestW3NeedsMostWallClocksToBeRight(t *testing.T) {
	tellOfLimit(t, `
		cluster nodes=3
		store down
		freeze a,b
		advance 3s
		wall a -3s
		wall b -3s
		resume a,b
		advance 500ms
		lend k=v                 => confirmed
	`, `
		wall a 0s
		wall b 0s
		advance 500ms
		get b k 0s               => v
	`, "absent")
}

// No ping passes between the two pauses, which are equally long.
func TestP4HoldsWhenANodeIsPausedJustAfterItsNeighbour(t *testing.T) {
	const pauses = `
		cluster nodes=5
		put k=old                => confirmed
		advance 6s
		cut f1 f2
		freeze f2
		advance 1s
		resume f2
		advance 100ms
		freeze f1
		cut f1 a,b,c
		put k=new                => confirmed
		advance 1s
		wall f1 -1s
		heal f1 f2
	`
	const read = `
		resume f1
		get f1 k 600ms redis     => !old
	`
	t.Run("the neighbour's wall clock runs on", func(t *testing.T) { tell(t, pauses+read) })
	t.Run("it stops too", func(t *testing.T) { tell(t, pauses+"wall f2 -1s"+read) })
}
