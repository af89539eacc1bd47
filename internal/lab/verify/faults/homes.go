package faults

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// With two groups for three homes, shards both move between groups and change sync sets within one.
var twoGroups = devcluster.Options{Nodes: 12, Followers: 3, Shards: 8, Regions: 3, Fanout: 2, Controls: 1}

var withHomes = []Scenario{
	{"homes", "turn homes on and point one elsewhere, when no request may fail; then lose its region", twoGroups, (*nemesis).homes},
}

func (n *nemesis) homes() {
	if layout := n.router.Layout(); len(layout.RegionHomes) == 0 {
		end := n.planned(n.cluster.Nodes[0], "give every region a home")
		n.operate("homes", "add", "all")
		n.awaitHomes(layout.Regions()...)
		end()
	}
	homes, tags := n.router.Layout().RegionHomes, n.tags()
	if len(homes) == 0 {
		return
	}
	home := homes[n.IntN(len(homes))]
	target := homes[(homes.Index(home.Region)+1)%len(homes)].Name
	end := n.planned(n.cluster.Nodes[0], "point the home %s at %s", home.Name, target)
	n.operate("homes", "point", string(home.Name), string(target))
	n.awaitHomes(home.Name) // Others may still wait for calm, after the last loss.
	end()
	if first, _ := home.Shards(n.router.Layout().Shards()); len(homes) > 2 && n.awaitHealth() {
		n.aim(n.ask().Config(first))
		n.destroyRegion(target)
	}
	var changed error
	if now := n.tags(); !maps.Equal(now, tags) {
		changed = fmt.Errorf("%v became %v", tags, now)
	}
	n.expect("no tag changes", changed)
}

func (n *nemesis) awaitHomes(names ...shard.Region) {
	n.awaitLayout("a home's shards are in its groups, and led from its region", func(l *placement.Layout, _ survey.Progress) bool {
		for id, home := range l.RegionHomes.ByShard(l.Shards()) {
			if at := l.Homes[id]; at.Ordered || home.Name != "" && !slices.Contains(l.Groups[at.Group].Leads, home.Name) {
				return false
			}
		}
		return len(l.RegionHomes) > 0 && !slices.ContainsFunc(n.ask().Homes(nil), func(h survey.HomeSummary) bool {
			return len(h.Away) > 0 && slices.Contains(names, h.Name)
		})
	})
}

// tags returns one id's tag in each home.
func (n *nemesis) tags() map[shard.Region]string {
	tags := map[shard.Region]string{}
	for _, home := range n.router.Layout().RegionHomes {
		n.expect("a home gives tags", n.within(failoverLimit, func() (err error) {
			tags[home.Name], err = n.recorder.Client().Tag(n.ctx, home.Name, "u42")
			return err
		}))
	}
	return tags
}

// destroyRegion kills a region's nodes, and brings them back with empty folders once the others have taken over.
func (n *nemesis) destroyRegion(region shard.Region) {
	defer n.begin("destroy the region %s", region)()
	lost := slices.DeleteFunc(n.others(), func(node *devcluster.Node) bool { return node.Region != region })
	killTogether(processes(lost)...)
	n.write("a shard takes writes away from its home")
	for _, node := range lost {
		n.empty(node.Process)
	}
	n.restart(processes(lost)...)
}
