package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// These stories show the losses that lie beyond the fault model in docs/guarantees.md.

// tellOfLoss requires a story to pass as far as setUp. The rest is expected to fail with the bug's symptom, under every seed.
func tellOfLoss(t *testing.T, bug *knownbug.Bug, setUp, rest string) {
	t.Helper()
	tell(t, setUp)
	for seed := range seeds {
		if err := Play(setUp+"\n"+rest, seed, traceOutput(t)); err != nil {
			bug.Error(err)
		} else {
			t.Errorf("seed %d lost nothing, so the fault model may be wider than it says", seed)
		}
	}
}

// The note goes back with the rest of the machine's memory. Here neither a clock nor the hypervisor shows that.
func TestAMemberThatIsResumedWithNoSignLosesUnwitnessedWrites(t *testing.T) {
	tellOfLoss(t, knownbug.Limit(t, "resumed-with-no-sign", "lacks the committed"), `
		cluster
		cut f1,f2 a,b,c
		backup c
		put k=v                  => confirmed
		crash a b
		mend
	`, `
		rewind c
		advance 5s
		start a b
		within 5s writable=yes
		get primary k 0s         => v
	`)
}

func TestARollbackOfEveryDiskLosesTheLaterWrites(t *testing.T) {
	tellOfLoss(t, knownbug.Limit(t, "k3-everything-goes-back", "does not follow the committed"), `
		cluster
		backup *
		put k=v                  => confirmed
		advance 3s
		crash *
		rollback-silently *
		restart-store 1
	`, `
		start *
		advance 5s
		get a k 0s               => !absent
	`)
}

// The other followers were cut off, so nobody who answers knows that f1 has become a member.
// Epoch 2 is then given out again, to members that lack the write.
func TestARollbackPastAnArrivalThatNoFollowerSawLosesItsWrites(t *testing.T) {
	tellOfLoss(t, knownbug.Limit(t, "rollback-that-no-follower-saw", "epoch 2"), `
		cluster nodes=10
		isolate f2,f3,f4,f5,f6,f7
	`+rollbackPastAnArrival+`
		crash c
		mend
	`, `
		start a b c
		advance 8s
		get a k 0s               => !old
	`)
}

// The store is resumed from its memory too soon for a clock to show it. A recorded restart must do no harm.
func TestAStoreThatGoesBackUnnoticedGivesAnEpochOutTwice(t *testing.T) {
	const (
		setUp = `
			cluster nodes=7
			cut-store a f1 f2 f3 f4
			cut b,c a,f1,f2,f3,f4
			within 3s epoch=2
			cut-store b c
		`
		rest = `
			mend-store a f1 f2 f3 f4
			advance 10s
		`
	)
	playSeeds(t, setUp+"restart-store 1"+rest)
	tellOfLoss(t, knownbug.Limit(t, "store-goes-back-unnoticed", "won epoch 2 of shard 0 again"), setUp, "rewind-store 1"+rest)
}

func TestAFrozenPrimaryConfirmsAWriteWhoseLossWasAccepted(t *testing.T) {
	tellOfLoss(t, knownbug.Limit(t, "k11-frozen-primary-after-recover", "does not follow the committed"), `
		cluster
		put k=old                => confirmed
		advance 300ms
		hold b,c a
		put k=new                => pending
		pause a
		heal a b,c
		advance 10ms
		wipe b c
		start b c
		advance 3s
		rescue careless          => promoted
		advance 3s
		get b k 0s               => old
	`, `
		resume a
		advance 4s
		answer k=new             => UNKNOWN
	`)
}
