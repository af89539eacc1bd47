package sim

import (
	"io"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// The primary dies with a write under way, and leaves two hosts of five.
const inheritedOnTwoDisks = `
	cluster
	put other=old         => confirmed
	kill f1 f2
	mute b,c a
	put k=v               => pending
	wipe a
	within 5s primary=b size=2
	advance 4s
`

func TestP2NoReadShowsAWriteThatItsWriterIsRefused(t *testing.T) {
	tell(t, inheritedOnTwoDisks+`
		get b k 0s            => STALE
		get c k               => STALE
		mark
		during 30s took-over=none b.problem~three
		start f1
		within 3s size=3 writable=yes
		retry k=v             => confirmed
		get c k 0s            => v
	`)
}

func TestTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone(t *testing.T) {
	tell(t, inheritedOnTwoDisks+`
		get b other 0s        => old
		advance 20s
		expect b.problem~meanwhile
		get b other           => old
		restart b c
		advance 12s
		get primary other 0s  => old
		get primary k         => STALE
		settle
	`)
}

func TestTwoHostsServeEveryKey(t *testing.T) {
	tellOfBug(t, "two-hosts-take-no-writes", inheritedOnTwoDisks, "advance 10s \n expect b.refuses=none", `
		start f1
		within 10s size=3 writable=yes
		get primary k 0s      => v
	`)
}

func TestBothOfTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone(t *testing.T) {
	tell(t, inheritedOnTwoDisks+`
		get c other 0s        => old
		advance 1s
		during 10s b,c.refuses=inherited
		get c other           => old
		cut c *
		get c other 0s        => STALE
		advance 5s
		get c other           => STALE
		settle
	`)
}

// The two members take turns, since each might do better with the third host.
func TestS12ASuccessorWithNoThirdDiskDropsOnlyWhatNeverCommitted(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=old             => confirmed
		fsync f1 1h
		kill c
		put k=new             => pending
		within 10s primary=b b.role=primary
		log b                 => k=old !k=new
		advance 2s
		get b k               => old
	`)
}

// Neither secondary hears of the commit, so the first successor cannot speak for the write.
func TestS12AConfirmedWriteOutlastsTurnsWithNoThirdDisk(t *testing.T) {
	tell(t, `
		cluster nodes=4
		fsync f1 1h
		hold b,c a
		put k=v               => pending
		heal a b,c
		mute a b,c
		advance 10ms
		answer k=v            => confirmed
		wipe a
		mend
		within 3s primary=b
		within 30s primary=c c.role=primary
		log c                 => k=v
		start a
		within 10s writable=yes
		get primary k 0s      => v
	`)
}

// TestRandomOnTwoHosts begins with a dead member, and a follower that has no room until the faults end.
func TestRandomOnTwoHosts(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return randomOn(shape{nodes: 4, shards: 2, syncSets: 1}, seed, trace, func(c *cluster) *client {
			c.after(time.Second, func() {
				c.byID["f1"].setSpace(wire.Exhausted)
				c.byID["c"].kill()
			})
			c.after(faultTime, func() { c.byID["f1"].setSpace(wire.Ample) })
			return c.newClient(c.nodes[0].Region)
		})
	})
}

// TestRandomStandstills kills a follower, and then the primary with a write under way.
func TestRandomStandstills(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return randomOn(shape{nodes: 4, shards: 2, syncSets: 1}, seed, trace, func(c *cluster) *client {
			c.advance(warmUp)
			c.byID["f1"].kill()
			c.await(5*time.Second, 100*time.Microsecond, func() bool {
				s := c.byID["b"].status(0)
				return s.Last != s.Committed
			})
			c.byID["a"].kill()
			c.advance(4 * time.Second)
			return c.newClient(c.nodes[0].Region)
		})
	})
}
