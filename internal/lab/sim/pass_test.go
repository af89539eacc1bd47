package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rule S10: a member that a silent proposer meant to keep takes over, and skips that one's epoch.

func TestS10AKeptMemberPassesASilentProposerOver(t *testing.T) {
	for name, story := range map[string]string{
		"a secondary that meant to take over": "pause a \n advance 1500ms \n crash b \n resume a",
		"the same, and the others are killed": "kill a \n advance 1s \n kill * \n start a c f1 f2 f3",
		"a primary that meant to evict":       "pause c \n advance 1500ms \n crash a \n resume c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				restart-store
				put k=v                  => confirmed
				advance 1s
				store down
				`+story+`
				restart-store
				store up
				within 10s epoch!=1 epoch!=2 writable=yes generation=0
				get primary k 0s         => v
				settle
			`)
		})
	}
}

// The primary dies with the swap under way that names the new witnesses.
func TestS10AProposerIsPassedOverWhileTheWitnessesChange(t *testing.T) {
	for name, holders := range map[string][2]string{
		"a node comes":    {"a,b,c,f1,f2", "a,b,c,f1,f2,f3"},
		"a node goes":     {"a,b,c,f1,f2,f3", "a,b,c,f1,f2"},
		"one is replaced": {"a,b,c,f1,f2,f3", "a,b,c,f1,f2,f4"},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=7
				put k=v                  => confirmed
				holders `+holders[0]+` *
				within 1s epoch=2
				advance 2s
				store parks
				holders `+holders[1]+` *
				within 3s parked=yes
				crash a
				restart-store
				store up
				within 10s primary!=a writable=yes generation=0
				get primary k 0s         => v
			`)
		})
	}
}

// The new nodes are half of the next witnesses, so the primary has gone on with them alone.
func TestS10NobodyIsPassedOverWhileHalfOfItsWitnessesAreSilent(t *testing.T) {
	tell(t, `
		cluster nodes=6
		holders a,b,c *
		within 1s epoch=2
		advance 2s
		store parks
		cut-store b c
		holders a,b,c,f1,f2,f3 *
		within 3s parked=yes
		cut a,f1,f2,f3 b,c
		store up
		within 10s b,c.member=no writable=yes
		put k=new                => confirmed
		isolate a,f1,f2,f3
		restart-store 2
		mend-store b c
		mark
		during 15s took-over=none primary=a
	`)
}

func TestPassingProposersOverInMoves(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return rollingBack(seed, trace, (*cluster).silenceAWinnerInAMove)
	})
}

// silenceAWinnerInAMove lets followers come or go, and cuts the primary off with some of them as it stores the new witnesses.
func (c *cluster) silenceAWinnerInAMove(config shard.Config) {
	id, winner := config.Shard, c.byID[config.Primary().Node]
	all := c.layout.Holders(id)
	few := slices.DeleteFunc(slices.Clone(all), func(node shard.NodeID) bool {
		return !slices.ContainsFunc(c.layout.Homes, func(h placement.Home) bool { return slices.Contains(h.Members, node) }) && c.chance(0.6)
	})
	for _, holders := range pick(c.rng, [][]shard.NodeID{few}, [][]shard.NodeID{few, all}) {
		c.advance(2 * time.Second)
		epoch := c.store.config(id).Epoch
		c.relayout(func(l *placement.Layout) {
			l.Groups = slices.Clone(l.Groups)
			l.Groups[l.Homes[id].Group].Nodes = holders
		})
		c.await(2*time.Second, 100*time.Microsecond, func() bool { return c.store.config(id).Epoch > epoch })
	}
	kept := len(c.store.history[id]) - 1
	side := slices.DeleteFunc(c.holders(id), func(n *node) bool { return n != winner && (slices.Contains(few, n.ID) || c.chance(0.3)) })
	rest := c.split(side)
	for _, n := range rest {
		n.storeCut = true
	}
	c.advance(pick(c.rng, 0, c.upTo(6*time.Second)))
	for _, n := range c.nodes {
		n.storeCut = slices.Contains(side, n)
	}
	c.store.restart(func(history []shard.Config) int { return max(0, len(history)-kept) })
	c.after(c.upTo(temptFor), pick(c.rng, c.network.healAll, winner.kill, func() {}))
}

func TestPassingProposersOver(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return rollingBack(seed, trace, (*cluster).silenceAWinner)
	})
}

// silenceAWinner cuts a proposer off as it wins, and lets the store forget that. It may come back at any moment.
func (c *cluster) silenceAWinner(config shard.Config) {
	lost := c.shuffledMembers(config)[0]
	pick(c.rng, lost.pause, lost.kill, lost.leave)()
	c.await(5*time.Second, 100*time.Microsecond, func() bool { return c.store.config(config.Shard).Epoch > config.Epoch })
	winner := c.byID[c.store.config(config.Shard).Primary().Node]
	c.split([]*node{winner})
	c.advance(c.upTo(300 * time.Millisecond))
	winner.storeCut = true
	c.store.restart(func([]shard.Config) int { return 1 })
	lost.resume()
	lost.start()
	c.after(c.upTo(temptFor), pick(c.rng, c.network.healAll, winner.kill, func() {}))
}

// Nobody but the primary hears of the epoch in which c lost its seat.
func TestS10ADroppedMemberPassesNobodyOver(t *testing.T) {
	tell(t, `
		cluster nodes=6
		store parks
		cut-store b c f1 f2 f3
		drop a * Announce
		cut a c
		within 3s parked=yes
		put k=new                => pending
		mute a *
		store up
		advance 50ms
		answer k=new             => pending
		crash a
		restart-store 1
		mend
		cut-store b
		during 15s epoch=2
		mend
		within 10s writable=yes generation=0
		get primary k 0s         => new
	`)
}
