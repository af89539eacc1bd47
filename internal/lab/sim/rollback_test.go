package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestRollingBack(t *testing.T) { runRandom(t, RollingBack) }

func TestRollingAroundStops(t *testing.T) { runRandom(t, RollingAroundStops) }

func TestS9AnOldDiskThatHasCaughtUpIsStillOld(t *testing.T) {
	tellOfLoneMember(t, `
		cluster
		backup c
		put k=seen               => confirmed
		advance 100ms
		cut f1,f2 a,b,c
		put k=unseen             => confirmed
		crash a b c
		mend
		rollback-silently c
		start c
		during 5s epoch=1
		restart c
		during 5s epoch=1
		start b
		within 5s writable=yes
		get f2 k 0s              => unseen
	`)
}

func TestS9AnOldDiskDoesNotSpeakForAnotherThatCaughtUp(t *testing.T) {
	tell(t, `
		cluster
		backup b c
		put k=seen               => confirmed
		advance 100ms
		cut f1,f2 a,b,c
		put k=unseen             => confirmed
		crash a b c
		mend
		rollback-silently b c
		rollback-note b c
		drop f1,f2,c b Feed
		start b c
		during 6s epoch=1
		start a
		within 5s writable=yes
		get a k 0s               => unseen
	`)
}

func TestS13AnOldDiskFallsShortOfTheWatermark(t *testing.T) {
	tell(t, `
		cluster
		advance 1500ms
		cut f1,f2 a,b,c
		backup c
		put k=v                  => confirmed
		advance 1s
		crash a b c
		mend
		rollback-silently c
		rollback-note c
		start c
		during 8s epoch=1
		expect c.problem~back
		start a b
		within 5s writable=yes
		get f2 k 0s              => v
	`)
}

func TestS10ALoneMemberWaitsForHalfOfTheNodes(t *testing.T) {
	tell(t, `
		cluster nodes=8
		kill a b f1 f2 f3
		during 5s epoch=1
		expect c.problem~half
		start f1
		within 3s primary=c writable=yes
	`)
}

func TestS13FollowersThatKeepUpSpareTheStore(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 30, regions: 6, shards: 4})
	c.newLoad(20*time.Millisecond, 10)
	c.advance(2 * time.Second)
	before := maps.Clone(c.store.watermarks)
	if c.advance(10 * time.Second); !maps.Equal(before, c.store.watermarks) {
		t.Errorf("the watermarks went from %v to %v", before, c.store.watermarks)
	}
}

func TestS9EmptyFollowersAreNoWitnesses(t *testing.T) {
	tell(t, `
		cluster nodes=6
		backup c
		put k=v                  => confirmed
		advance 3s
		crash *
		rollback-silently c
		wipe f1 f2
		start c f1 f2
		during 6s epoch=1
		expect c.problem~every
		start a
		start b
		within 5s writable=yes
		get a k 0s               => v
	`)
}

func TestS13AFollowerTestifiesOnlyToWhatItHasSynced(t *testing.T) {
	tell(t, `
		cluster nodes=6
		fsync f1,f2,f3 1h
		never-flush f1 f2 f3
		advance 2s
		backup c
		put k=v                  => confirmed
		advance 1s
		crash *
		fsync f1,f2,f3 1ms
		rollback-silently c
		rollback-note c
		start c f1 f2 f3
		during 6s epoch=1
		expect c.problem~back
		start a b
		within 5s writable=yes
		get a k 0s               => v
	`)
}

func TestS9AFollowerIsNoWitnessForItsOwnMachine(t *testing.T) {
	for _, member := range []string{"a", "b", "c"} {
		t.Run(member, func(t *testing.T) {
			tell(t, strings.ReplaceAll(`
				cluster nodes=4 hosts=3
				backup @M
				put k=v                  => confirmed
				advance 3s
				crash *
				rollback-silently @M
				start @M f1
				during 6s epoch=1
				start *
				within 5s writable=yes
				get f1 k 0s              => v
			`, "M", member))
		})
	}
}

// Only f1 gets the write, and its disk goes back with a's.
func TestS13AFollowerOnAMembersMachineSparesNoWatermark(t *testing.T) {
	tell(t, `
		cluster nodes=5 hosts=3
		advance 1500ms
		cut f2 a,b,c,f1
		backup @a
		put k=v                  => confirmed
		advance 1s
		crash *
		mend
		rollback-silently @a
		start @a f2
		during 6s epoch=1
		expect a.problem~back
		start *
		within 5s writable=yes
		get f2 k 0s              => v
	`)
}

func TestS9WithoutFollowersAnEmptyMemberIsNoWitness(t *testing.T) {
	tell(t, `
		cluster nodes=3
		store down
		backup c
		put k=v                  => confirmed
		advance 3s
		put k=w                  => confirmed
		crash *
		store up
		rollback-silently c
		wipe b
		start b c
		during 6s epoch=1
		start a
		within 5s writable=yes
		get a k 0s               => w
	`)
}

func TestS9ALoneRestartedMemberWaitsForTheOthers(t *testing.T) {
	for name, witnesses := range map[string]string{"in the last second": "", "with no witness": "isolate a,b,c"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				`+witnesses+`
				backup c
				put k=v                  => confirmed
				crash *
				mend
				rollback-silently c
				start c f1 f2
				during 15s epoch=1
				expect c.problem~recover
				start a
				during 6s epoch=1
				start b
				within 3s writable=yes
				get primary k 0s         => v
			`)
		})
	}
}

func TestS9AnOperatorLetsALoneMemberGoOnAtNewPositions(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		wipe a b
		crash c
		start c
		during 5s epoch=1
		promote
		within 3s writable=yes generation=1
		get f1 k 0s              => v
	`)
}

func TestS9AReportAboutAnEarlierConfigCountsForNobody(t *testing.T) {
	tell(t, `
		cluster
		crash a b c
		lose-boots b
		hold c b
		cut-store b c
		drop a b Announce Append   # Or c might report on epoch 2 as well.
		start a b c
		tell b 1
		within 1s epoch=2
		wipe a c
		mend-store b
		advance 5s
		heal c b
		during 2s epoch=2
	`)
}

func TestS10NewNodesDoNotWitnessTheirOwnArrival(t *testing.T) {
	tell(t, `
		cluster
		holders a,b,c *
		within 1s epoch=2
		advance 2s
		keep-notes
		crash b c
		holders f1,f2,a,b,c a,f1,f2
		advance 5s
		isolate a,f1,f2
		restart-store 2
		start b c
		within 8s primary!=a     # The simulator fails if a has gone on meanwhile.
		mend
		within 8s writable=yes
	`)
}

func TestS10NewNodesWitnessOnceASwapHasNamedThem(t *testing.T) {
	tell(t, `
		cluster
		holders a,b,c *
		within 1s epoch=2
		advance 2s
		holders f1,f2,a,b,c *
		within 1s epoch=3
		during 3s epoch=3 members=a,b,c
		wipe a b
		within 5s primary=c writable=yes
	`)
}

func TestS10APassingSuspicionLeavesNoIntent(t *testing.T) {
	for _, lost := range []string{"b", "c"} {
		t.Run(lost, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				store down
				mute a b,c
				drop b,c a Canvass Claim
				pause a
				advance 1200ms
				mend
				resume a
				advance 2s
				restart-store
				store up
				during 3s epoch=1
				advance 10s
				expect members=a,b,c primary=a
				kill *
				restart-store
				start a f1 f2 f3 `+map[string]string{"b": "c", "c": "b"}[lost]+`
				within 10s writable=yes
			`)
		})
	}
}

// The snapshot is so recent that nobody can stop the takeover, but the old disk finds no partner.
func TestS9APrimaryThatIsShownACommitWhichItLacksResigns(t *testing.T) {
	tell(t, `
		cluster
		cut f1,f2 a,b,c
		backup c
		put k=v                  => confirmed
		put k=w                  => confirmed
		advance 50ms
		kill a b
		mend
		drop c f1,f2 Append
		rewind c
		restart c                # Its note has gone back with it.
		within 5s primary=c
		advance 1s
		start a b
		within 8s primary!=c writable=yes
		get c k 0s               => w
	`)
}

// The follower that has the write cannot be recruited, so only its testimony can show what c lacks.
func TestS13AResumedMemberBelievesAWitnessThatIsAhead(t *testing.T) {
	tell(t, `
		cluster nodes=7
		cut f3,f4 a,b,c,f1,f2
		backup c
		put k=v                  => confirmed
		put k=w                  => confirmed
		advance 2s
		kill a b
		heal c f3,f4
		drop c f1,f2 Append
		drop f1,f2 c Feed        # It would follow them until it has read its config.
		rewind c
		during 8s writable=no
		expect c.problem~back
		heal a,b f3,f4
		start a b
		within 8s writable=yes
		get primary k 0s         => w
	`)
}

// A start checks only part of the state, so a member may find damage at any step of its recovery, and empty itself.
func TestS9AMemberThatFindsDamageAfterItsTakeoverLosesNothing(t *testing.T) {
	for _, after := range []string{"0s", "1ms", "2ms", "4ms", "8ms", "20ms", "100ms", "1s"} {
		t.Run(after, func(t *testing.T) {
			tell(t, `
				cluster
				cut f1,f2 a,b,c
				put k=v                  => confirmed
				kill a b c
				mend
				start c
				within 5s primary=c
				advance `+after+`
				wipe c
				start *
				within 10s writable=yes
				expect generation=0
				get primary k 0s         => v
			`)
		})
	}
}

// The store takes a swap, forgets it, and gets the proposer's vouch before its answer arrives.
func TestS10ANodeThatHasVouchedIgnoresALateWin(t *testing.T) {
	t.Parallel()
	tempted := 0
	for seed := range Seed(20) {
		c, err := newCluster(seed, shape{nodes: 5}, nil)
		if err != nil {
			t.Fatal(err)
		}
		s := &c.store
		s.forgotten, s.lastWords = map[shard.ID]shard.Config{}, 1
		s.keepVisiting()
		c.advance(3 * time.Second)
		c.byID["a"].kill()
		c.await(time.Second, time.Millisecond, func() bool { return s.restarts > 0 })
		won := s.config(0)
		proposer, vouched := c.byID[won.Primary().Node], false
		s.lastWords, s.parking = 0, true
		misled := c.await(5*time.Second, time.Millisecond, func() bool {
			vouched = !s.sound() && slices.Contains(s.vouchers.Nodes, proposer.ID)
			return vouched && proposer.status(0).Config.Epoch == won.Epoch
		})
		if misled || c.err != nil {
			t.Fatalf("seed %d: %s leads in a forgotten epoch: %v", seed, proposer.ID, c.err)
		}
		if vouched {
			tempted++
		}
	}
	if tempted == 0 {
		t.Error("no proposer vouched for a store that had forgotten its swap")
	}
}
