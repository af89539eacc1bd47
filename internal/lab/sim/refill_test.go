package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Rule S10, on a node that has lost its disk, and has some of its shards back while it still copies another.

// f2 never gets shard 1, and takes c's place in shard 0.
const memberThatStillCopies = `
	cluster shards=2
	put k=old                => confirmed
	crash f2
	wipe f2
	drop * f2 Feed@1 Append@1 Offer@1
	restart-store
	start f2
	advance 1s
	drain c f2
	within 10s members=a,b,f2
	put k=new                => confirmed
	advance 3s
	expect members=a,b,f2 f2.caught-up=no
`

func TestS10AMemberThatStillCopiesAnotherShardStopsNoFailover(t *testing.T) {
	for name, faults := range map[string]string{
		"the primary dies":              "crash a",
		"a follower dies too":           "crash a f1",
		"it restarts too":               "crash a \n restart f2",
		"it reboots too":                "crash a f2 \n start f2",
		"the store restarts again":      "crash a \n restart-store",
		"it and the store both restart": "crash a \n restart f2 \n restart-store",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, memberThatStillCopies+faults+`
				within 10s primary!=a writable=yes generation=0
				get primary k 0s         => new
			`)
		})
	}
}

func TestS10AFollowerThatStillCopiesAnotherShardIsAWitness(t *testing.T) {
	for name, then := range map[string]string{"first run": "", "second run": "restart f1"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster shards=2
				put k=v                  => confirmed
				crash f1
				wipe f1
				drop * f1 Feed@1 Append@1 Offer@1
				restart-store
				start f1
				advance 3s
				get f1 k                 => v
				expect f1.caught-up=no
				crash a
				`+then+`
				restart-store
				within 10s primary!=a writable=yes generation=0
			`)
		})
	}
}

func TestAnEmptiedFollowerBesideADeadPrimaryStopsNoShard(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "emptied-follower-beside-a-dead-member-stops-the-shard", unmetClaim), `
		cluster
		put k=v                  => confirmed
		crash a f1
		wipe f1
		restart-store
		start f1
	`, "within 10s epoch!=1 writable=yes", "advance 10s \n start a \n within 10s epoch!=1 writable=yes generation=0")
}

// What the dead member and that follower may have done before, for all that the others can tell.
func TestS10AnEmptiedFollowerDoesNotSpeakForTheSwapThatItWitnessed(t *testing.T) {
	for name, then := range map[string]string{"first run": "", "second run": "advance 1ms \n restart f2"} {
		t.Run(name, func(t *testing.T) {
			tell(t, twoOfFiveBehindACut+`
				crash c f2
				wipe f2
				restart-store 1
				start f2
				`+then+`
				mend
				during 30s a,b.serving=no
			`)
		})
	}
}

// It is listed, but as a run whose disk is gone.
func TestS10AnEmptiedMemberDoesNotVouchForItsEarlierRun(t *testing.T) {
	tell(t, twoOfFiveBehindACut+`
		crash c f2
		wipe c
		restart-store 1
		mend
		start c
		during 15s a,b.serving=no
		restart c
		during 15s a,b.serving=no
	`)
}
