package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// It draws a new boot (S19), and must not take the commits that it had as a joiner for ones that its disk lacked.
func TestAJoinerThatWasAwayRecoversBesideTwoDamagedDisks(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		within 5s members=a,b
		put k=v                  => confirmed
		start c
		store parks
		within 5s parked=yes
		advance 100ms
		cut c a,b
		put k=w                  => pending
		was-away c
		store up
		within 1s members=a,b,c
		crash a b
		lose-boots a b
		mend
		start a b
		within 10s writable=yes generation=0
		get primary k 0s         => !absent
	`)
}

// A follower asks for no fsync of what it is fed.
func TestAFollowerThatWasAwayRecoversWithWhatItWasFedBefore(t *testing.T) {
	tell(t, followerThatCannotJoin+`
		put k=v                  => confirmed
		get c k 0s               => v
		drop a,b c Append Proof
		was-away c
	`+joinsAndIsLeftAlone+`
		within 10s writable=yes generation=0
		get primary k 0s         => v
	`)
}

// The others' logs reach the epoch that lists c, which began after its absence.
func TestAMemberThatWasFedAfterAnAbsenceRecoversItsShard(t *testing.T) {
	tell(t, followerThatIsFedAfterAnAbsence+joinsAndIsLeftAlone+`
		within 20s writable=yes generation=0
		get primary k 0s         => v
	`)
}

// No log reaches that epoch, so c may have forgotten commits that the damaged ones have lost.
func TestAMemberThatWasFedAfterAnAbsenceWaitsIfNoLogIsFromAfterIt(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "member-fed-after-an-absence", unmetClaim), followerThatIsFedAfterAnAbsence+`
		store parks
		drop a,b c Proof
		within 10s parked=yes
		cut c a,b
		put other=v              => pending
		advance 10ms
		crash a b
		lose-boots a b
		store up
		mend
		start a b
	`, "within 20s writable=yes generation=0", `
		advance 20s
		rescue                   => promoted
		within 10s writable=yes
		get primary k 0s         => v
	`)
}

const followerThatIsFedAfterAnAbsence = followerThatCannotJoin + `
	drop a,b c Append Proof
	was-away c
	put k=v                  => confirmed
	advance 100ms
`

const followerThatCannotJoin = `
	cluster nodes=3
	kill c
	within 5s members=a,b
	drop a c Append
	start c
	within 5s c.serving=yes
`

const joinsAndIsLeftAlone = `
	drop a,b c Proof
	within 10s members=a,b,c
	cut c a,b
	put other=v              => pending
	advance 10ms
	crash a b
	lose-boots a b
	mend
	start a b
`
