package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rules S9, S10 and S19 once an operator has ruled restores out.

// tellOfWait is tellOfUnmetClaim for a wait that guards against restores. The claim must hold if those were ruled out.
func tellOfWait(t *testing.T, bug *knownbug.Bug, setUp, claim, limit string) {
	t.Helper()
	tellOfUnmetClaim(t, bug, setUp, claim, limit)
	cluster, faults, _ := strings.Cut(strings.TrimSpace(setUp), "\n")
	t.Run("without restores", func(t *testing.T) {
		tell(t, cluster+"\n restores never \n advance 10ms \n"+faults+"\n"+claim)
	})
}

// Each of these waits by default. The shard must go on whether the setting came before the faults or ends the wait.
func TestWithoutRestoresNoShardWaitsForASilentNode(t *testing.T) {
	for name, story := range map[string]struct{ cluster, faults string }{
		"a member stays away":      {"", "crash * \n restart-store \n start b c f1 f2"},
		"two members stay away":    {"", "crash * \n restart-store \n start c f1 f2"},
		"a follower stays away":    {"", "crash * \n restart-store \n start a b c f1"},
		"one of three stays away":  {"nodes=3", "crash * \n restart-store \n start b c"},
		"most followers stay away": {"nodes=20", "crash * \n restart-store \n start c f1 f2"},
		"a lone member runs on":    {"nodes=9", "crash a b f3 f4 f5 f6"},
		"three of five run on":     {"", "kill f2 \n advance 5s \n crash a \n restart-store"},
		"the clocks step":          {"", "crash a \n wall b 3s \n wall c 3s"},
		"a member was away":        {"", "crash f2 \n store down \n cut a b \n was-away a b c \n advance 1s \n restart-store \n store up \n mend"},
	} {
		begin := "cluster " + story.cluster + "\n put k=v => confirmed \n advance 1s \n"
		const recovers = "\n within 10s writable=yes generation=0 \n get primary k 0s => v \n put k=w => confirmed"
		t.Run(name+"/before", func(t *testing.T) {
			tell(t, begin+"restores never \n advance 10ms \n"+story.faults+"\n advance 1s"+recovers)
		})
		t.Run(name+"/while it waits", func(t *testing.T) {
			tell(t, begin+story.faults+"\n advance 15s \n get c k 0s => !v \n restores never"+recovers)
		})
	}
}

func TestWithoutRestoresADamagedDiskStillWaitsForTheIntactOne(t *testing.T) {
	for _, damage := range []string{"wipe", "truncate", "rollback"} {
		t.Run(damage, func(t *testing.T) {
			tell(t, `
				cluster
				restores never
				put k=old                => confirmed
				backup a b
				cut a,b,c f1,f2
				cut-store a b c
				put k=new                => confirmed
				crash *
				`+damage+` a b
				restart-store
				mend
				start a b f1 f2
				during 20s a,b.serving=no
				start c
				within 10s writable=yes generation=0
				get primary k 0s         => new
			`)
		})
	}
}

// The operator was wrong, and the nodes that run show it before any swap.
func TestWithoutRestoresRunningNodesStillExposeARestoredStore(t *testing.T) {
	tell(t, `
		cluster
		restores never
		put k=old                => confirmed
		isolate a,f2
		within 5s members=b,c,f1 writable=yes
		put k=new                => confirmed
		advance 10s
		cut-store b c f1
		restart-store 1
		mend-store a f2
		advance 1500ms
		heal a,f2 b,c,f1
		advance 5s
		get a k 0s               => !old
	`)
}

// A rebuild of the store believes the members, so the intent must be on the proposer's own disk if few others have it.
func TestWithoutRestoresALoneMemberSavesItsOwnIntent(t *testing.T) {
	tell(t, `
		cluster nodes=9
		restores never
		advance 10ms
		fsync c 1h
		crash a b f3 f4 f5 f6
		during 15s members=a,b,c
	`)
}

// If c were lost with the store, a rebuild from the others' layout would know nothing of f3 and f4.
func TestWithoutRestoresAnEarlierNodeStillWitnessesASwap(t *testing.T) {
	tell(t, `
		cluster nodes=7
		restores never
		holders a,b,c,f1,f2 *
		within 2s witnesses=a,b,c,f1,f2
		advance 1s
		crash a b f1 f2
		holders * c,f3,f4
		during 15s members=a,b,c
		start f1
		within 10s primary=c writable=yes
	`)
}

// All power is lost with the store's data, and one node stays away.
func TestWithoutRestoresARebuildNeedsNoLossForOneSilentNode(t *testing.T) {
	for _, gone := range []shard.NodeID{"a", "f2"} {
		for word, rebuilds := range map[placement.Restores]bool{placement.NoRestores: true, placement.RestoresPossible: false} {
			c, err := newCluster(1, shape{nodes: 5}, traceOutput(t))
			if err != nil {
				t.Fatal(err)
			}
			c.sayOfRestores(word)
			r, l := c.newRebuilder(), c.newLoad(20*time.Millisecond, 10)
			c.advance(warmUp)
			l.stopped, c.store.lost = true, true
			for _, n := range c.nodes {
				n.cutPower(true)
			}
			for _, n := range c.nodes {
				if n.ID != gone {
					n.start()
				}
			}
			if c.await(writableWithin, lookEvery, c.store.sound) != rebuilds {
				t.Errorf("without %s, and with restores %s: the rebuild says %v", gone, word, r.refusal)
			}
			if rebuilds {
				c.requireWrites()
			}
			if c.err != nil {
				t.Error(c.err)
			}
		}
	}
}

func TestTheWaitsReturnOnceRestoresArePossibleAgain(t *testing.T) {
	tell(t, "cluster nodes=4 \n restores never \n advance 1s \n restores possible \n advance 10ms"+rollbackPastAnArrival+`
		start a b c
		during 30s a,b,c.serving=no
	`)
}

// TestRandomWithoutRestores plays the random runs that restore nothing in place. The setting comes at a drawn time.
func TestRandomWithoutRestores(t *testing.T) {
	runs := []play{Random, Forgetting, Reshaping, Remaking, Forgetting}
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return runs[int(seed%Seed(len(runs)))](seed|noRestores|seed%2*hastyExcuses, trace)
	})
}

// TestRandomBlackoutsWithoutRestores cuts all power during other faults. Some disks are then damaged, and some nodes stay away.
// Each shard must go on if the disk of one member is left, with the hosts and regions that a write needs.
func TestRandomBlackoutsWithoutRestores(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		rng := rand.New(rand.NewPCG(uint64(seed), 21))
		s := shape{nodes: pick(rng, 3, 4, 5, 5, 9, 20), regions: pick(rng, 1, 3), shards: pick(rng, 1, 4), syncSets: 1}
		c, err := newCluster(seed, s, trace)
		if err != nil {
			return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
		}
		c.sayOfRestores(placement.NoRestores)
		r, l := c.newRebuilder(), c.newLoad(20*time.Millisecond, 10)
		c.advance(warmUp)
		for range c.rng.IntN(3) { // So that a change of members may be under way.
			pick(c.rng, (*node).kill, (*node).pause, (*node).leave)(c.victim())
			c.advance(c.upTo(pick(c.rng, 20*time.Millisecond, 2*time.Second)))
		}
		l.stopped = true
		c.blackOut()
		c.requireWrites()
		return r.finish(seed, s, 1, func() {})
	})
}

// blackOut cuts all power, and then starts all nodes but some that every shard can spare. Others that they can spare lose data.
func (c *cluster) blackOut() {
	for _, n := range c.nodes {
		n.cutPower(true)
	}
	c.advance(time.Second) // The swaps that were on their way land.
	c.store.restart(func([]shard.Config) int { return 0 })
	away, spoilt := map[*node]bool{}, map[*node]bool{}
	needed := func(t *truth) bool {
		isAway := func(n *node) bool { return away[n] }
		left := slices.DeleteFunc(c.survivors(t.id), func(n *node) bool { return away[n] || spoilt[n] })
		return len(left) == 0 || len(c.nodes)-len(away) < shard.MinSet || c.lacksThirdHost(t.id, isAway) || c.leavesOneRegion(isAway)
	}
	for range c.rng.IntN(2 * len(c.nodes)) {
		n, fate := c.victim(), pick(c.rng, away, away, spoilt)
		if fate[n] = true; slices.ContainsFunc(c.truths, needed) {
			delete(fate, n)
		}
	}
	for _, n := range c.nodes {
		if spoilt[n] {
			pick(c.rng, n.wipe, n.truncate)()
		}
		if !away[n] {
			c.after(c.upTo(time.Second), n.start)
		}
	}
}

// requireWrites is awaitWrites with no operator.
func (c *cluster) requireWrites() {
	k := c.newClient(c.nodes[0].Region)
	for _, t := range c.truths {
		w := c.newWrite(t.id, shard.Op{Kind: shard.OpPut, Key: []byte("probe")})
		k.submit(w)
		c.after(time.Second+writableWithin, func() {
			if !w.done {
				c.failf("P5: shard %d takes no writes without an operator:%s", t.id, c.describe(t.id))
			}
		})
	}
	c.advance(2*time.Second + writableWithin)
}
