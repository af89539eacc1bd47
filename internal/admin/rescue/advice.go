package rescue

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// An accepted loss is the last resort. So each advice names the steps that lose nothing first,
// and names the flags only if some node is silent or has lost its disk.

const lossFlags = "--members-stopped --accept-loss"

// NextSteps follows the proposals of a run that has accepted no loss.
const NextSteps = "Nothing was changed in these shards. First start any node that does not answer, which loses nothing. " +
	"Only if that cannot be done, or does not help, add " + lossFlags + "."

// adviseOnVouches explains swaps that wait for nodes to vouch for a control store which has restarted.
func adviseOnVouches(answers *survey.Survey) error {
	const cause = "the control store restarted, and sync sets cannot change until more nodes have checked it"
	var silent, emptied []shard.NodeID
	for _, node := range answers.Layout.Nodes {
		switch status := answers.Status[node.ID]; {
		case answers.Layout.States[node.ID] == placement.Removed:
		case status == nil:
			silent = append(silent, node.ID)
		case !status.Store.Intact:
			emptied = append(emptied, node.ID)
		}
	}
	slices.Sort(silent)
	slices.Sort(emptied)
	switch {
	case len(silent) > 0:
		return fmt.Errorf("%s; start %s, or `cascade remove` followers that are gone for good. Only if neither can be done, add %s", cause, names(silent), lossFlags)
	case len(emptied) > 0:
		return fmt.Errorf("%s; start %s with their own disks. Only if those are gone, add %s", cause, names(emptied), lossFlags)
	}
	return fmt.Errorf("%s; every node answers with its disk, so put right what `cascade status` shows, such as a full disk or a link to the store", cause)
}
