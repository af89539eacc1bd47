package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/knownbug"
)

// No story shows this yet, so a change of the protocol that shifts the seeds hides it again.
func TestOneFaultLeavesNoOtherCopyWithoutAProof(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "one-fault-outlasts-a-proof")
	for _, seed := range []Seed{4268442948, 4268445014} {
		if _, err := Random(seed, nil); err != nil {
			bug.Error(err)
		}
	}
}
