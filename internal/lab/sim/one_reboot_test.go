package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Rule S10, in a group so small that one member and one follower can witness a swap.

func TestOneRebootBesideADeadFollowerStopsNoShard(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "one-reboot-beside-a-dead-follower-stops-the-shard", unmetClaim), `
		cluster
		put k=old                => confirmed
		crash f2
		advance 12s
		store down
		crash c
		advance 2s
		restart-store
		store up
		start c
	`, "within 10s epoch!=1 writable=yes", "advance 10s \n start f2 \n within 10s epoch!=1 writable=yes generation=0")
}

// What c and f2 may have done meanwhile, for all that the others can tell.
const twoOfFiveBehindACut = `
	cluster
	put k=old                => confirmed
	advance 1s
	backup c
	cut-store a b f1
	cut a,b,f1 c,f2
	within 15s members=c,f2
	advance 5s
`

func TestS10TwoOfFiveConfirmAWriteOnceTheOthersAreRemoved(t *testing.T) {
	tell(t, twoOfFiveBehindACut+`
		remove a,b
		within 15s writable=yes
		put k=new                => confirmed
		log f2                   => k=new
		log a                    => !k=new
		log b                    => !k=new
		log f1                   => !k=new
	`)
}

func TestS10MembersThatRanOnWaitForTheWitnessOfARestoredOne(t *testing.T) {
	tell(t, twoOfFiveBehindACut+`
		crash c f2
		rollback-silently c
		restart-store 1
		mend
		start c
		during 30s a,b.serving=no
		expect a.problem~snapshots
	`)
}

func TestARebootedFollowerBesideADeadMemberStopsNoGroupOfFive(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "rebooted-follower-stops-a-group-of-five", unmetClaim), `
		cluster
		put k=v                  => confirmed
		advance 3s
		store down
		crash f2
		advance 3s
		crash c
		start f2
		advance 2s
		restart-store
		store up
	`, "within 10s writable=yes", "advance 10s \n start c \n within 10s writable=yes generation=0")
}
