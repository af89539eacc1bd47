package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// The held links stand for the time that a far region's new head needs to dial a member and catch up.
func TestFollowersStayWithANewHeadWhileItAttaches(t *testing.T) {
	const setUp = `
		cluster nodes=9
		planner
		load 20ms
		delay a,b,c f6 100ms
		expect f3.parent=f1 f6.parent=f1
		contend f1 8
		within 10s f6.parent!=f1
		hold a,b,c f6
	`
	const moves, stays = "within 500ms f3.parent=f6\n", "during 2s f3.parent=f6"
	bug := knownbug.Always(t, "followers-leave-a-new-head", stays)
	tell(t, setUp+"advance 2s \n mend \n within 20s f3.parent=f6")
	for seed := range Seed(100) {
		if Play(setUp+moves, seed, traceOutput(t)) != nil {
			continue // The follower has found the head late before moving.
		}
		if err := Play(setUp+moves+stays, seed, traceOutput(t)); err != nil {
			bug.Error(err)
			return
		}
	}
}
