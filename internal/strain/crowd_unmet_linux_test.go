//go:build faults && unmet

package strain

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Cascade does not always pass this yet, so it has a tag of its own. See docs/overload.md.
// The stop outlasts every follower's proof, so reads are refused too.
func TestCrowdIsServedAfterAllMembersStop(t *testing.T) {
	stopUnderACrowd(t, shard.FullSet, 7*time.Second)
}
