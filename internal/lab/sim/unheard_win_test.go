package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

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

// The node that went on is restored with the store, so only the new witnesses that it seated know of that.
func TestS10TheHeirOfAnUnheardWinMayHaveGoneBack(t *testing.T) {
	for name, story := range map[string]string{
		"a secondary": `
			cluster nodes=6
			holders a,b,c *
			within 1s epoch=2
			advance 2s
			store parks
			holders a,b,c,f1,f2,f3 *
			within 3s parked=yes
			advance 1s
			isolate a,c
			backup b
			store up
			within 15s primary=b writable=yes
			put k=new                => confirmed
			isolate f1,f2,f3
			rollback-silently b
			restart-store 2
			heal a,c b
			mend-store a c
			start b
			during 15s a,c.member=no
		`,
		"a joiner": `
			cluster nodes=6
			store parks
			pause c
			within 3s parked=yes
			isolate a,b,c
			resume c
			backup f3
			store up
			within 15s primary=f3 a,b,c.member=no writable=yes
			put k=new                => confirmed
			isolate f1,f2
			rollback-silently f3
			restart-store 1
			heal a,b,c f3
			mend-store a b c
			start f3
			during 15s a,b,c.member=no
		`,
		"a joiner, which made a majority with a secondary that is silent": `
			cluster nodes=9
			store parks
			pause c
			within 3s parked=yes
			isolate a,c,f2,f3,f4,f5
			resume c
			backup f6
			store up
			within 15s a,c.member=no writable=yes
			put k=new                => confirmed
			isolate b,f1
			rollback-silently f6
			restart-store 1
			heal a,c,f2,f3,f4,f5,f6 a,c,f2,f3,f4,f5,f6
			mend-store a c f2 f3 f4 f5
			start f6
			during 15s a,c.member=no
		`,
	} {
		t.Run(name, func(t *testing.T) { tell(t, story) })
	}
}

// The other two members are in every proposed config, so the joiner and the dead one are no majority of any.
func TestS10ARebootedJoinerDoesNotStopAFailover(t *testing.T) {
	for nodes, joiner := range map[string]string{"6": "f3", "7": "f4", "9": "f6"} {
		t.Run(nodes+" nodes", func(t *testing.T) {
			tell(t, `
				cluster nodes=`+nodes+`
				put k=v                  => confirmed
				advance 3s
				store down
				crash `+joiner+`
				advance 3s
				crash c
				start `+joiner+`
				advance 2s
				restart-store
				store up
				within 8s writable=yes
			`)
		})
	}
}

// The first proposal kept c, so it and the joiner are a majority of a config that the store may have forgotten.
func TestAFailoverOutlastsARebootedJoinerAfterBothSecondariesFailed(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "rebooted-joiner-waits-for-a-dead-member", unmetClaim), `
		cluster nodes=6
		put k=v                  => confirmed
		advance 3s
		store parks
		pause b
		within 3s parked=yes
		store down
		resume b
		crash f3
		advance 3s
		crash c
		start f3
		advance 2s
		restart-store
		store up
	`, "within 8s writable=yes", "start c \n within 10s writable=yes generation=0")
}

// The holders change again while the swap is on its way. A proposer that runs on still names its first list.
// One that restarts names another, and nobody can then tell whose witnesses its swap has stored.
func TestS10AnUnheardWinMayLieBetweenTwoChangesOfHolders(t *testing.T) {
	const goesBack = "isolate f1,f2,f3 \n rollback-silently b \n heal a,c,f4,f5,f6 b \n start b"
	for name, c := range map[string]struct{ proposer, heir string }{
		"its proposer runs on":                          {},
		"its proposer restarts":                         {proposer: "restart a \n advance 3s"},
		"its proposer runs on, and its heir goes back":  {heir: goesBack},
		"its proposer restarts, and its heir goes back": {"restart a \n advance 3s", goesBack},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=9
				holders a,b,c *
				within 1s epoch=2
				advance 2s
				store parks
				holders a,b,c,f1,f2,f3 *
				within 3s parked=yes
				advance 1s
				isolate a,c,f4,f5,f6
				holders a,b,c,f4,f5,f6 a,c,f4,f5,f6
				backup b
				`+c.proposer+`
				store up
				within 15s primary=b writable=yes
				put k=new                => confirmed
				isolate b,f1,f2,f3
				`+c.heir+`
				restart-store 2
				mend-store a c
				during 15s primary=b
			`)
		})
	}
}

// Its plan keeps the first list, so the dead member need not be heard.
func TestS10AFailoverOutlastsARestartOfTheStoreAndAChangeOfHolders(t *testing.T) {
	tell(t, `
		cluster nodes=7
		store down
		crash a
		advance 3s
		holders a,b,c,f1,f2,f3 b,c,f1,f2,f3,f4
		advance 1s
		restart-store
		store up
		within 8s writable=yes
	`)
}

func TestThreeMembersGoOnWithoutTheFollowersOfAnUnsettledSwap(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "unsettled-swap-waits-for-dead-followers", unmetClaim), `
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

// The store keeps the win, and forgets only the heir's takeover. The proposer's next swap is ready before it
// has read that config's witnesses, and its own layout has dropped those that saw the takeover.
func TestS10ASwapWaitsUntilItsConfigsWitnessesAreKnown(t *testing.T) {
	tell(t, `
		cluster nodes=6
		holders a,b,c *
		within 1s epoch=2
		advance 2s
		backup b
		store parks
		holders a,b,c,f1,f2,f3 *
		within 3s parked=yes
		advance 1s
		isolate a,c
		holders a,b,c a,c
		advance 3s
		store up
		within 15s primary=b writable=yes
		put k=new                => confirmed
		isolate f1,f2,f3
		rollback-silently b
		restart-store 3
		start b
		advance 500ms
		mend-store a c
		advance 700ms
		heal a,c b
		during 15s primary=b
	`)
}
