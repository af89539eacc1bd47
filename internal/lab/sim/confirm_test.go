package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Rule S19: a member whose machine was away confirms that its config is the last, before it acknowledges or leads.

// Every member is still the listed run, so they need no swap.
func TestS19ResumedMembersDoNotGoOnInTheirOldEpoch(t *testing.T) {
	for name, story := range map[string]struct{ fault, resumed string }{
		"all three":                   {"kill c", "a b c"},
		"beside one that was cut off": {"isolate c", "a b"},
	} {
		for _, store := range []string{"restart-store 1", "store down"} {
			t.Run(name+"/"+store, func(t *testing.T) {
				tell(t, `
					cluster nodes=4
					put k=old                => confirmed
					backup a b c
					`+story.fault+`
					within 3s members=a,b,f1
					put k=new                => confirmed
					advance 6s
					crash f1
					restart-store 1
					cut a b,c
					rewind `+story.resumed+`
					advance 100ms
					`+store+`
					was-away `+story.resumed+`
					mend
					during 20s a,b,c.serving=no
					expect a.problem~snapshot
				`)
			})
		}
	}
}

// Only c knew that it had taken over. The shards rest, so a shared round must not speak for them either.
func TestS19AResumedSecondaryAnswersNoPrimaryThatItHasDeposed(t *testing.T) {
	tell(t, `
		cluster shards=4
		put k=old                => confirmed
		advance 3s
		backup c
		cut-store a b
		cut a,b c,f1,f2
		pause a b
		within 10s members=c,f1,f2 writable=yes
		put k=new                => confirmed
		advance 6s
		crash f1 f2
		restart-store 1
		rewind c
		was-away c
		advance 100ms
		mend
		resume a b
		advance 100ms
		during 20s a,b,c.serving=no
	`)
}

func TestS19MembersThatWereOnlyAwayGoOn(t *testing.T) {
	for name, story := range map[string]string{
		"with the store":                   "cluster \n crash f1 f2",
		"with a store that they vouch for": "cluster \n crash f1 f2 \n restart-store",
		"with every node":                  "cluster \n advance 1s \n store down",
		"with most of a large group":       "cluster nodes=20 \n advance 1s \n crash f1 f2 f3 \n store down",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, story+`
				load 20ms
				advance 1s
				was-away a b c
				advance 3s
				expect gap<1s epoch=1
			`)
		})
	}
}

func TestAMembersAbsenceBesideAnEvictedNodeStopsNoShard(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "absence-beside-a-dead-node-stops-the-shard", unmetClaim), `
		cluster nodes=3
		kill c
		advance 7s
		store down
		freeze a
		advance 3s
		resume a
		advance 3s
	`, "within 7s writable=yes", "store up \n within 10s writable=yes generation=0")
}

func TestAMembersAbsenceBesideADeadNodeStopsNoShard(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "absence-beside-a-dead-node-stops-the-shard", unmetClaim), `
		cluster
		crash f2
		advance 1s
		store down
		was-away a
		advance 3s
	`, "within 7s writable=yes", "advance 7s \n expect a.problem~snapshot \n start f2 \n within 10s writable=yes generation=0")
}
