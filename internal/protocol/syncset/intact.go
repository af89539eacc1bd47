package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A folder that has lost something is intact again once all its copies have caught up. That may take hours, or wait
// for the very failover that needs its word. So until then it is a witness shard by shard (S10).

// intact reports that the copy has lost nothing since it last caught up, or since the run that its config lists began.
// That run is older than the config, and so than each of its intents.
func (s *Set) intact() bool {
	w, config := s.host.Witness, s.copy.Config()
	if w.Intact() || s.CaughtUp() {
		return true
	}
	return !w.Forgot() && (s.verifiedIn(config) || s.provenBy != 0 && s.host.Boots.Verified(s.provenBy))
}

// CaughtUp reports that the copy holds all that any earlier boot can have acknowledged. A proof
// from after this boot began shows that, and an older one, as a stale parent passes on, does not.
func (s *Set) CaughtUp() bool { return s.copy.Date().Anchor > s.host.BootedAt }

// withListedRuns counts a member as having vouched if the run that the config lists has, whatever its folder lost before that run.
func (s *Set) withListedRuns(vouches shard.Vouches) shard.Vouches {
	for _, m := range s.copy.Config().Members {
		if !slices.Contains(vouches.Nodes, m.Node) && slices.Contains(vouches.Runs, m) {
			vouches.Nodes = append(slices.Clip(vouches.Nodes), m.Node)
		}
	}
	return vouches
}
