package sim

import (
	"io"
	"testing"
	"time"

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
