package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Rule S10, on a member that has restarted and cannot reach the control store, where it would name the runs that it speaks for.

func TestARestartedMemberNeedNotReachARestartedStore(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "restarted-member-cannot-vouch", unmetClaim), `
		cluster
		put k=v                  => confirmed
		advance 3s
		crash a
		kill b
		cut-store b
		start b
		restart-store
	`, "within 10s epoch!=1 writable=yes", `
		advance 10s
		expect c.problem~silent
		mend
		within 10s epoch!=1 writable=yes generation=0
		get primary k 0s         => v
	`)
}

// Its note shows no gap, and yet ends before the run that the config lists.
func TestS10AMembersOldFolderDoesNotSpeakForALaterRun(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		advance 1s
		backup c
		restart c
		within 5s epoch=2 writable=yes members=a,b,c
		advance 3s
		cut-store a b f1
		cut a,b,f1 c,f2
		within 15s members=c,f2
		advance 5s
		crash c f2
		rollback-silently c
		rollback-note c
		restart-store 2
		mend
		cut-store c
		start c
		during 15s a,b.serving=no
	`)
}
