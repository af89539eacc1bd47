package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Rule S10, in a group whose bare majority does not overlap every half, since that is rounded down.

func TestThreeOfFiveFailOverAsTheStoreRestarts(t *testing.T) {
	tellOfWait(t, knownbug.Limit(t, "most-nodes-are-not-enough", unmetClaim), `
		cluster
		put k=v                  => confirmed
		kill f2
		advance 5s
		pause a
		restart-store
	`, "within 10s primary!=a writable=yes", `
		advance 10s
		start f2
		within 10s primary!=a writable=yes generation=0
		get primary k 0s         => v
	`)
}

// What the two silent ones may have done, for all that the other three can tell.
func TestS10ThreeOfFiveWaitForTwoThatConfirmedAWrite(t *testing.T) {
	tell(t, twoOfFiveBehindACut+`
		remove a,b
		within 15s writable=yes
		put k=new                => confirmed
		pause c f2
		restart-store 1
		mend
		during 30s a,b.serving=no
	`)
}
