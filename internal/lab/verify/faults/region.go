package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// wrongRegion starts a member in a region that the cluster lacks, before and after the
// operator adds that region.
func (n *nemesis) wrongRegion() {
	node, emptied := n.secondary(), n.IntN(2) == 0
	regions := n.router.Layout().Regions()
	region := shard.Region(fmt.Sprint(node.Region, "-", len(regions)))
	defer n.begin("start %s in the unknown region %s (with an empty folder: %t), then add that", n.name(node), region, emptied)()
	if node.Terminate(); emptied {
		n.empty(node.Process)
	}
	*flagOf(node.Process, "--region") = string(region)
	n.expect("a node in an unknown region is refused", n.refusedStart(node.Process, placement.ErrRegion))
	n.write("writes go on without the refused node")

	add := []string{"regions", "add", string(region)}
	for _, other := range regions {
		add = append(add, fmt.Sprintf("%s=1ms", other))
	}
	n.operate(add...)
	for _, next := range []shard.Region{region, node.Region} {
		node.Terminate()
		*flagOf(node.Process, "--region") = string(next)
		n.restart(node.Process)
		n.awaitLayout("a node is admitted in a region of the table", func(l *placement.Layout, _ survey.Progress) bool {
			return l.RegionOf(node.ID) == next && slices.Contains(l.Regions(), region)
		})
		if !n.awaitHealth() {
			return
		}
	}
}

// refusedStart runs a stopped process's command, and returns nil if that ends for this reason.
func (n *nemesis) refusedStart(p *devcluster.Process, reason error) error {
	ctx, cancel := context.WithTimeout(n.ctx, failoverLimit)
	defer cancel()
	out, err := exec.CommandContext(ctx, p.Argv[0], p.Argv[1:]...).CombinedOutput()
	if err != nil && ctx.Err() == nil && strings.Contains(string(out), reason.Error()) {
		return nil
	}
	return fmt.Errorf("%s was not refused, and said: %s", p.Name, out)
}
