package sim

import "github.com/cascade-kv/cascade/internal/protocol/syncset"

// Under a seed with largeCohorts set, two shards make a large cohort. So random runs can afford to try those rules (S18).
const largeCohorts Seed = 1 << 40

func (c *cluster) smallCohort() int {
	if c.seed&largeCohorts != 0 {
		return 1
	}
	return syncset.DefaultSmallCohort
}
