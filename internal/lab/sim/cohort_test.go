package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Shard 0 cannot have the recruit that the others take, until its link has healed.
func TestS17ASplinterRejoinsByItself(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		drop a f5 Append@0
		kill c
		within 5s members=a,b,f4 sets=2
		heal a f5
		within 7s sets=1 members=a,b,f5
		during 10s sets=1
	`)
}

func TestS17ASplinterWithAnotherPrimaryRejoinsToo(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		kill c
		within 2s members=a,b,f5 sets=1
		drop a b,f5 Append@0
		drop a f1,f2,f3,f4 Append@0
		within 10s primary!=a
		mend
		within 15s sets=1 primary=a
	`)
}

func TestS17ASplinterThatCannotRejoinKeepsWorking(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		drop a f5 Append@0
		kill c
		within 5s members=a,b,f4 sets=2
		advance 1s
		mark
		during 30s members=a,b,f4
		expect gap<100ms
	`)
}

// Only b has the last write of shard 0. The other shards' logs are all the same.
func TestS9OneMemberRecoversAWholeCohort(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=6
		put k=old                => confirmed
		advance 1s
		fsync a,c 10s
		put k=new                => pending
		crash *
		fsync a,c 500us
		start *
		within 5s primary=b writable=yes
		within 300ms sets=1
	`)
}

func heardBy(nodes []*node, kind string) (count uint64) {
	for _, n := range nodes {
		if n.process != nil {
			tally := n.process.core.Heard()
			kinds := maps.Collect(tally.Kinds())
			count += kinds[kind] + kinds["Full"+kind]
		}
	}
	return count
}

func TestS13OnePollServesAllShards(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 12, shards: 32})
	c.newLoad(20*time.Millisecond, 10)
	c.advance(time.Second)
	stored, before := maps.Clone(c.store.watermarks), heardBy(c.nodes, "Polled")+heardBy(c.nodes, "Deposition")
	c.advance(2 * time.Second)
	answers := heardBy(c.nodes, "Polled") + heardBy(c.nodes, "Deposition") - before
	if c.err != nil || answers == 0 || answers > 9*9 || !maps.Equal(stored, c.store.watermarks) {
		t.Errorf("nine followers gave %d answers in 2 s, and the store has %v: %v", answers, c.store.watermarks, c.err)
	}
}

func TestS13AFollowerThatHasSeenMoreThanAPollSaysSo(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5})
	load := c.newLoad(20*time.Millisecond, 10)
	c.advance(time.Second)
	load.stopped = true
	c.advance(2 * time.Second)
	primary, end := c.byID["a"], c.truths[0].head.point.Position
	for _, test := range []struct {
		commit      wire.PolledCommit
		depositions uint64
	}{{wire.PolledCommit{Epoch: 1, Known: end}, 0}, {wire.PolledCommit{Epoch: 1, Known: end - 1}, 1}, {wire.PolledCommit{Known: end}, 1}} {
		var frame wire.Encoder
		frame.Add(primary.process.core.Self().Boot, 0, &wire.Poll{Commits: []wire.PolledCommit{test.commit}})
		before := heardBy([]*node{primary}, "Deposition")
		primary.process.Send("f1", wire.Control, frame.Take())
		c.advance(100 * time.Millisecond)
		if got := heardBy([]*node{primary}, "Deposition") - before; got != test.depositions || c.err != nil {
			t.Errorf("%+v brought %d depositions: %v", test.commit, got, c.err)
		}
	}
}

func TestS13ACommitThatFollowersLackGoesToTheStore(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		c, err := newCluster(seed, shape{nodes: 8, shards: 2}, nil)
		if err != nil {
			t.Fatal(err)
		}
		c.newLoad(20*time.Millisecond, 10)
		c.advance(2 * warmUp)
		for _, l := range c.network.between(c.nodes, c.nodes) {
			l.dropped = []string{"Feed@1"}
		}
		c.advance(100 * time.Millisecond)
		lacked := c.truths[1].head.point.Position
		if c.advance(time.Second); c.err != nil || c.store.watermarks[1].Position < lacked {
			t.Errorf("seed %d: the store has %v, and the followers lack %d of shard 1: %v", seed, c.store.watermarks, lacked, c.err)
		}
	}
}

// The restarted member's inquiries are read, and the answers wait on their way back.
func TestAQuestionWhoseAnswerIsLateIsNotRepeated(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 8, shards: 4})
	asker := c.byID["a"]
	for _, m := range c.store.config(0).Members {
		c.byID[m.Node].cutPower(false)
	}
	for _, l := range c.network.between(c.nodes, []*node{asker}) {
		l.hold()
	}
	asker.start()
	c.advance(5 * time.Second)
	if asked := heardBy(c.nodes, "Inquiry"); c.err != nil || asked != 5*4 {
		t.Errorf("five followers got %d inquiries about four shards: %v", asked, c.err)
	}
}

func TestEightySixShardsOnSlowMachinesRecoverAsOne(t *testing.T) {
	t.Parallel()
	s := newSlice(t, Seed(max(*seedFlag, 1)), shape{nodes: 30, shards: 86, hosts: 2})
	s.inject("blackout", 0.2)
	s.advance(7 * time.Second)
	if !s.await(8*time.Second, 100*time.Millisecond, func() bool { return s.serving() >= 99 && s.sets() == 1 }) {
		t.Fatalf("%d%% of the copies serve, in %d sync sets: %v", s.serving(), s.sets(), s.err)
	}
}

// Such a cohort is not reviewed in every tick, and its copies take turns to probe.
func TestALargeCohortFailsOverAndRecoversAsOne(t *testing.T) {
	t.Parallel()
	err := Play(`
		cluster nodes=6 shards=600
		crash a
		within 2s primary=b writable=yes
		within 500ms sets=1
		crash *
		start *
		within 5s writable=yes
		within 500ms sets=1
		within 2s *.serving=yes
	`, Seed(max(*seedFlag, 1)), traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
}

// The work for each pair of a shard and a witness is a few bytes and a few lookups.
func TestS10ACohortHasOneClaimAndOneAnswerForEachWitness(t *testing.T) {
	t.Parallel()
	const nodes, shards = 40, 50
	c := calmCluster(t, shape{nodes: nodes, shards: shards})
	a := c.byID["a"].process.core
	heard, effort := a.Heard(), a.Effort()
	c.byID["c"].kill()
	c.advance(200 * time.Millisecond)
	if c.err != nil || c.sets() != 1 || c.store.config(0).Epoch != 2 || heardBy([]*node{c.byID["a"]}, "Deposition") < (nodes-3)*shards {
		t.Fatalf("the sync set is %v: %v", c.store.config(0), c.err)
	}
	messages, lookups, reviews := a.Heard().Messages-heard.Messages, a.Effort().Lookups-effort.Lookups, a.Effort().Reviews-effort.Reviews
	if messages >= nodes*shards || lookups > 10*nodes*shards || reviews > 10*shards {
		t.Errorf("the primary read %d messages, looked up %d answers and reviewed %d shards", messages, lookups, reviews)
	}
}

// The next follower's disk is quicker, but it would take a second search, and a third swap to give the seat back.
func TestS5ANewPrimaryAsksBothRestartedMembersBackAtOnce(t *testing.T) {
	tell(t, `
		cluster nodes=12
		put k=v                  => confirmed
		advance 1s
		crash *
		fsync b,c 200ms exactly
		start *
		within 5s epoch=2
		within 350ms epoch=3 members=a,b,c
	`)
}

func TestS18ARecoveryAsksEachFollowerOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	const nodes = 20
	c := calmCluster(t, shape{nodes: nodes})
	c.store.forgotten = map[shard.ID]shard.Config{}
	c.store.keepVisiting()
	c.store.swapTime = time.Second
	for _, n := range c.nodes {
		n.cutPower(false)
	}
	c.store.restart(func([]shard.Config) int { return 0 })
	for _, n := range c.nodes {
		n.start()
	}
	c.advance(5 * time.Second)
	answers := heardBy([]*node{c.byID["a"]}, "Deposition")
	if c.err != nil || c.store.config(0).Epoch != 3 || answers > 2*nodes {
		t.Errorf("the primary heard %d answers on the way to %v: %v", answers, c.store.config(0), c.err)
	}
	for _, n := range c.nodes {
		if roster := n.disk.intents[0].Roster; len(roster.Nodes) > 0 {
			t.Fatalf("%s has saved a roster, although the holders are the same", n.ID)
		}
	}
}

// The recruit's answers are late, though less so than a member's may be.
func TestS7ATakeoverKeepsARecruitThatIsLate(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 12, regions: 2})
	b := c.byID["b"]
	recruits := func() []shard.NodeID {
		return slices.DeleteFunc(slices.Clone(b.disk.intents[0].Nodes), func(n shard.NodeID) bool { return n == "b" || n == "c" })
	}
	c.store.swapTime = time.Second
	c.network.link(c.byID["c"], b).dropped = []string{"Claim"} // Those name recruits of its own.
	c.byID["a"].kill()
	for began := c.now; len(recruits()) == 0 && c.now.sub(began) < time.Second; {
		c.advance(time.Millisecond)
	}
	named := recruits()
	if len(named) != 1 {
		t.Fatalf("the successor has named the recruits %v", named)
	}
	recruit := c.network.link(c.byID[named[0]], b)
	c.advance(10 * time.Millisecond)
	recruit.hold()
	c.advance(490 * time.Millisecond)
	c.network.heal(recruit)
	c.advance(200 * time.Millisecond)
	if others := recruits(); c.err != nil || len(others) != 1 {
		t.Errorf("the successor went on to name %v: %v", others, c.err)
	}
}
