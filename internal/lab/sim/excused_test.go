package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rule S10: a node that has been silent for a minute is no witness.

// layoutArrives is the only step that takes chance: the simulator's planner reaches a node in every other round.
const layoutArrives = "\n within 10s a.layout=current \n"

const twoOfFiveAreExcused = `
	cluster
	planner
	put k=old                => confirmed
	crash f1 f2
	during 59s witnesses=a,b,c,f1,f2
	within 2s excused=f1,f2` + layoutArrives + `
	within 1s witnesses=a,b,c
	advance 1s
`

func TestS10ARecoveryWaitsForNoExcusedNode(t *testing.T) {
	for name, fault := range map[string]string{
		"all power is lost": "crash a b c \n restart-store \n start a b c",
		"a member reboots":  "store down \n leave c \n advance 3s \n crash c \n restart-store \n store up \n start c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, twoOfFiveAreExcused+fault+`
				advance 1s
				within 9s c.role!=follower writable=yes generation=0
				get primary k 0s         => old
			`)
		})
	}
}

// Each of these waits for f2 until that is excused.
func TestS10AFailoverWaitsForNoExcusedNode(t *testing.T) {
	for name, fault := range map[string]string{
		"the primary dies as the store restarts": "crash a \n restart-store",
		"a member was away, with no store":       "store down \n was-away a",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				crash f2
				excuse f2
				within 1s witnesses=a,b,c,f1
				advance 1s
				`+fault+`
				advance 3s
				within 7s writable=yes generation=0
				put k=v                  => confirmed
			`)
		})
	}
}

// Otherwise its intent would name a config whose witnesses are silent, and everybody would wait for those.
func TestS10AMemberWithAnOldLayoutCallsNoExcusedNodeBack(t *testing.T) {
	tell(t, `
		cluster
		crash f1 f2
		excuse f1,f2
		within 1s witnesses=a,b,c
		advance 1s
		crash a b c
		restart-store
		start a b c
		excuse
		within 10s writable=yes
	`)
}

func TestS10MostOfALargeGroupCanBeExcused(t *testing.T) {
	tell(t, `
		cluster nodes=20
		planner
		put k=v                  => confirmed
		crash f1 f2 f3 f4 f5 f6 f7 f8 f9 f10 f11
		within 61s excused!=none`+layoutArrives+`
		within 1s epoch=2
		advance 1s
		crash *
		restart-store
		start a b c f12 f13 f14 f15 f16 f17
		within 10s writable=yes generation=0
		get primary k 0s         => v
	`)
}

// The silent ones may be all that is left of a later config, until the shard has stored one without them.
func TestS10NobodyIsExcusedWhileTheShardWaits(t *testing.T) {
	tell(t, "cluster nodes=4 \n planner"+rollbackPastAnArrival+`
		start a b c
		during 90s a,b,c.serving=no
	`)
}

// Two nodes of three would need each other for every change.
func TestS10ThreeWitnessesAlwaysStay(t *testing.T) {
	tell(t, `
		cluster nodes=3
		put k=v                  => confirmed
		excuse c
		crash c
		advance 10s
		crash a
		start c
		within 10s members=b,c writable=yes
	`)
}

// Otherwise c could go on with them behind a cut and be restored with the store, and the recovery would not hear them.
func TestS10ExcusedNodesWitnessNoSwap(t *testing.T) {
	tell(t, twoOfFiveAreExcused+`
		backup c
		isolate a,b
		start f1 f2
		during 20s members=a,b,c
		expect c.problem~half
	`)
}

func TestWithoutRestoresExcusedNodesLetALoneMemberGoOn(t *testing.T) {
	tell(t, twoOfFiveAreExcused+`
		crash a b
		start f1 f2
		during 15s members=a,b,c
		restores never
		within 10s members=c,f1,f2 writable=yes generation=0
		get c k 0s               => old
	`)
}

// A rebuild of the store takes three silent nodes of nine for too few to have witnessed a swap.
func TestS10ExcusingLowersNoCountThatARebuildReliesOn(t *testing.T) {
	tell(t, `
		cluster nodes=9
		planner
		crash f3 f4 f5 f6
		within 61s excused=f3,f4,f5,f6`+layoutArrives+`
		within 1s witnesses=a,b,c,f1,f2
		advance 1s
		crash a b
		during 15s members=a,b,c
		start f3
		within 10s primary=c writable=yes
	`)
}

// The rebuild may go by the layout from before the change.
func TestS10AChangeOfHoldersLowersNoCountThatARebuildReliesOn(t *testing.T) {
	for name, holders := range map[string]string{"a witness leaves": "b,c,f1,f2,f3,f4,f5,f6", "two nodes come": "*"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=11
				holders a,b,c,f1,f2,f3,f4,f5,f6 *
				advance 2s
				crash f3 f4 f5 f6
				excuse f3,f4,f5,f6
				within 2s witnesses=a,b,c,f1,f2
				advance 2s
				crash a b
				holders `+holders+` c,f1,f2,f7,f8
				during 15s members=a,b,c
				start f3
				within 10s primary=c writable=yes
			`)
		})
	}
}

// The excuses end as two nodes come, so c cannot tell those from the ones that were excused. Three nodes of the old nine witness its swap.
func TestS10ARebuildCountsAmongTheWitnessesOfTheLastConfig(t *testing.T) {
	tell(t, `
		cluster nodes=11
		holders a,b,c,f1,f2,f3,f4,f5,f6 *
		advance 2s
		put k=old                => confirmed
		isolate f3,f4,f5,f6
		excuse f3,f4,f5,f6
		within 2s witnesses=a,b,c,f1,f2
		advance 2s
		backup c
		isolate a,b
		excuse
		holders * c,f1,f2,f7,f8
		within 15s primary=c writable=yes
		put k=new                => confirmed
		crash c f1 f2 f7 f8
		rollback-silently c
		rollback-layout c
		lose-store
		mend
		start c
		advance 5s
		during 20s a,b,c.serving=no
	`)
}

func TestS10ANodeThatReturnsIsAWitnessAgain(t *testing.T) {
	tell(t, twoOfFiveAreExcused+`
		start f1 f2
		within 1s excused=none`+layoutArrives+`
		within 1s witnesses=a,b,c,f1,f2
		advance 1s
		crash a b
		within 10s members=c,f1,f2 writable=yes
	`)
}

// The followers hear nothing of the config that lists f4, and only its intent tells them that f4 is back.
func TestS10TheFollowersAreToldBeforeAnExcusedNodeJoins(t *testing.T) {
	t.Run("as a member at once", func(t *testing.T) { tellOfAnUnseenReturn(t, "") })
	t.Run("as a witness first", func(t *testing.T) { tellOfAnUnseenReturn(t, "excuse \n within 2s epoch=3") })
	t.Run("in another's place", func(t *testing.T) { tellOfAnUnseenReturn(t, "excuse f3 \n within 2s epoch=3") })
}

func tellOfAnUnseenReturn(t *testing.T, then string) {
	tell(t, `
		cluster nodes=7
		put k=old                => confirmed
		crash f4
		excuse f4
		within 1s witnesses=a,b,c,f1,f2,f3
		advance 1s
		backup a b
		drop * f1,f2,f3 Announce Feed Append Poll
		cut-store f1 f2 f3
		fill-disk f1 f2 f3
		start f4
		`+then+`
		advance 2s
		kill c
		within 10s members=a,b,f4 writable=yes
		put k=new                => confirmed
		crash *
		rollback-silently a b
		wipe c
		restart-store 2
		mend
		start a b c f1 f2 f3
		excuse f4                # The layout has gone back too.
		during 30s a,b,c.serving=no
	`)
}

// Every node that saw the return is restored, or was down. That looks like a loss of power beside an excused node.
func TestARollbackPastTheReturnOfAnExcusedNodeLosesItsWrites(t *testing.T) {
	tellOfLoss(t, knownbug.Limit(t, "rollback-past-the-return-of-an-excused-node", "S10"), `
		cluster
		crash f1 f2
		excuse f1,f2
		within 1s witnesses=a,b,c
		advance 2s               # That config is settled.
		put k=old                => confirmed
		backup a b
		crash c
		start f1
		within 10s members=a,b,f1 writable=yes
		put k=new                => confirmed
		crash a b f1
		rollback-silently a b
		restart-store 2
		start a b c
	`, "during 30s a,b,c.serving=no")
}

// TestRandomExcuses excuses nodes at random, also running ones. Only a disk that goes back could then cause a loss.
func TestRandomExcuses(t *testing.T) { runRandom(t, withHastyExcuses) }

func withHastyExcuses(seed Seed, trace io.Writer) (Summary, error) {
	storeGoesBack := func(seed Seed, trace io.Writer) (Summary, error) {
		return rollingBack(seed, trace, (*cluster).rollStoreBack)
	}
	runs := []play{Random, Forgetting, Reshaping, storeGoesBack, Remaking}
	return runs[int(seed%Seed(len(runs)))](seed|hastyExcuses, trace)
}

// TestRandomSnapshotsBesideExcusedNodes plays the faults of TestRandomSnapshots while some followers are silent, and are being excused or have been.
func TestRandomSnapshotsBesideExcusedNodes(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		rng := rand.New(rand.NewPCG(uint64(seed), 22))
		s := shape{nodes: pick(rng, 5, 6, 7, 9), regions: 1, shards: pick(rng, 1, 1, 6), syncSets: 1}
		c, err := newCluster(seed, s, trace)
		if err != nil {
			return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
		}
		r, l := c.newRebuilder(), c.newLoad(20*time.Millisecond, 10)
		c.newClient(c.nodes[0].Region).every(lookEvery/5, c.noteCaughtUp)
		c.advance(warmUp)
		var silent []*node
		for i := range 1 + c.rng.IntN(s.nodes-shard.FullSet-1) {
			silent = append(silent, c.byID[shard.NodeID(fmt.Sprint("f", i+1))])
		}
		for _, n := range silent {
			n.storeCut = true
		}
		c.split(silent)
		c.after(c.upTo(4*time.Second), func() { c.excuse(silent) })
		c.advance(3 * time.Second)
		pick(c.rng, c.rollBackPastAnEviction, c.rollBackPastAnEviction, c.resumeMembers)(c.store.config(0))
		for _, n := range silent {
			n.cutPower(true)
		}
		c.store.lost = c.store.lost || c.chance(0.2)
		c.advance(temptFor)
		l.stopped = true
		return r.finish(seed, s, 1, func() {})
	})
}
