package harm

import (
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Healed returns one thing that a fault has left amiss, or nil. Every shard must take writes on three members
// that have not restarted, and every copy must serve with a proof of at most this age.
func Healed(s *survey.Survey, age time.Duration) error {
	for node, why := range s.Silent {
		return fmt.Errorf("%s does not answer: %s", node, why)
	}
	for id := range shard.ID(s.Layout.Shards()) {
		config := s.Config(id)
		for _, member := range config.Members {
			if status := s.Status[member.Node]; status == nil || status.Boot != member.Boot {
				return fmt.Errorf("shard %d still lists an earlier run of %s", id, member.Node)
			}
		}
		for _, node := range s.Layout.Holders(id) {
			if c := s.Copy(node, id); c == nil || !c.Serving || c.Age > age {
				return fmt.Errorf("shard %d is not fresh on %s: %+v", id, node, c)
			}
		}
		if len(config.Members) < shard.FullSet || !s.Writable(id) {
			return fmt.Errorf("shard %d has the members %v, and its primary says %+v",
				id, shard.Nodes(config.Members), s.Copy(config.Primary().Node, id))
		}
	}
	return nil
}
