package sim

import "testing"

// Rule S10: a swap can take effect although its proposer never hears that it has won.

// b reads the config from the store, and goes on with its new witnesses.
func TestS10AnUnheardWinMayHaveBroughtNewWitnesses(t *testing.T) {
	tell(t, `
		cluster nodes=6
		holders a,b,c *
		within 1s epoch=2
		advance 2s
		store parks
		holders a,b,c,f1,f2,f3 *
		within 3s parked=yes
		advance 1s
		isolate a,c
		store up
		within 15s primary=b writable=yes
		put k=new                => confirmed
		isolate b,f1,f2,f3
		restart-store 2
		mend-store a c
		during 15s primary=b
	`)
}

// The joiner reads the config from the store, and goes on without any old member.
func TestS10AnUnheardWinMayHaveSeatedAJoiner(t *testing.T) {
	for name, proposer := range map[string]string{"runs on": "", "restarts": "restart a", "hears only the store": "cut a b,c"} {
		t.Run("its proposer "+name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				store parks
				pause c
				within 3s parked=yes
				isolate a,b,c
				resume c
				store up
				within 15s a,b,c.member=no writable=yes
				put k=new                => confirmed
				isolate f1,f2,f3
				`+proposer+`
				restart-store 1
				mend-store a b c
				during 15s a,b,c.member=no
			`)
		})
	}
}

func TestThreeMembersGoOnWithoutTheFollowersOfAnUnsettledSwap(t *testing.T) {
	tellOfBug(t, "unsettled-swap-waits-for-dead-followers", `
		cluster
		store parks
		pause c
		within 3s parked=yes
		crash f1,f2
		isolate a,b,c
		restart c
		store up
		advance 500ms
		restart-store 1
		mend
		advance 3s
	`, "within 7s writable=yes", "start f1,f2 \n within 10s writable=yes generation=0")
}

func TestS10ADeadJoinerIsNotAwaitedOnceItsWitnessesHaveAnswered(t *testing.T) {
	tell(t, `
		cluster nodes=4
		store parks
		pause c
		within 3s parked=yes
		crash f1
		resume c
		restart-store
		store up
		within 10s epoch!=1 members=a,b,c writable=yes
	`)
}
