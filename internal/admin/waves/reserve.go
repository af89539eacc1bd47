package waves

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// checkReserve names a shard whose writes would wait until a wave is back (S12).
func (p *planner) checkReserve(wave []string) error {
	for id := range shard.ID(p.Layout.Shards()) {
		hosts, regions := map[string]bool{}, map[shard.Region]bool{}
		for _, node := range p.Layout.Holders(id) {
			n, _ := p.Layout.Node(node)
			if _, stops := slices.BinarySearch(wave, n.Host); !stops && p.stores(node, id) {
				hosts[n.Host], regions[n.Region] = true, true
			}
			if len(hosts) >= shard.FullSet && len(regions) > 1 {
				break
			}
		}
		switch {
		case len(hosts) < shard.FullSet && p.Layout.NeedsThreeDisks(id):
			return fmt.Errorf("shard %d needs three disks, and has no fourth host that serves it with a sound disk and links; start, mend or add one", id)
		case len(regions) <= 1 && p.Layout.NeedsTwoRegions(id):
			return fmt.Errorf("shard %d needs two regions, and the next wave would leave it sound copies in only one; "+
				`start, mend or add a host in another, or see "cascade one-region --help"`, id)
		}
	}
	return nil
}

// stores reports that a node could confirm a shard's writes as a member.
func (p *planner) stores(node shard.NodeID, id shard.ID) bool {
	return p.serves(node, id) && p.Status[node].Disk.Sound() && !p.Status[node].Held
}
