package sim

import (
	"fmt"
	"testing"
)

// Rule S10 must hold for a member that has only just joined. Its links to the witnesses take 10 s to open.

// withACohort tells a story with a cohort of shards, whose frames have repeats.
func withACohort(t *testing.T, nodes int, script string) {
	t.Helper()
	tell(t, fmt.Sprintf("cluster nodes=%d shards=4\n%s", nodes, script))
}

// The power fails before any follower has synced an entry of the last epoch.
func TestS10ALargeGroupWaitsForAMemberThatHadJustJoinedByATakeover(t *testing.T) {
	withACohort(t, 10, `
		put k=old                => confirmed
		backup b c
		kill a
		within 3s members=b,c,f7
		put k=new                => confirmed
		crash *
		rollback-silently b c
		restart-store 1
		start a b c f1 f2 f3 f4 f5 f6
		during 15s a,b,c.serving=no
	`)
}

func TestS10ALargeGroupWaitsForTheJoinerOfASecondFailover(t *testing.T) {
	withACohort(t, 12, `
		put k=old                => confirmed
		kill c
		within 3s epoch=2 members=a,b,f9
		put k=between            => confirmed
		backup a b
		kill f9
		within 3s epoch=3 members=a,b,f8
		put k=new                => confirmed
		crash *
		rollback-silently a b
		restart-store 2
		start a b c f1 f2 f3 f4 f5 f6 f7 f9
		during 15s a,b,f9.serving=no
	`)
}

// Nobody has had time to read the witnesses of the config between, and the layout changes meanwhile.
func TestS10TwoQuickTakeoversOutlastARollbackAndAChangeOfHolders(t *testing.T) {
	withACohort(t, 12, `
		holders a,b,c,f1,f2,f3,f4,f5,f6,f7 *
		within 1s epoch=2
		advance 2s
		isolate a
		within 3s epoch=3 primary=b
		isolate b,f1,f2
		holders * *
		within 10s primary!=b writable=yes
		put k=new                => confirmed
		heal a b,f1,f2
		isolate c,f3,f4,f5,f6,f7,f8,f9
		restart-store 3
		mend-store a b f1 f2
		during 15s primary!=b
	`)
}
