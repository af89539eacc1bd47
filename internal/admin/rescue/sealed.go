package rescue

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (e evidence) sealed(c Copy) bool { return e.Status[c.Member.Node].Store.Floor == e.floor }

// withoutUnsealed counts as silent the copies that may still adopt a config of the lost store, and returns them.
func (e evidence) withoutUnsealed() (_ evidence, unsealed []Copy) {
	all := e.copies
	e.copies, e.silent = nil, slices.Clone(e.silent)
	for _, c := range all {
		if e.sealed(c) {
			e.copies = append(e.copies, c)
		} else {
			e.silent, unsealed = append(e.silent, c.Member.Node), append(unsealed, c)
		}
	}
	return e, unsealed
}

// awaitSeal returns nil for an unsealed copy that cannot record the rebuild, and need not. few says that the blind nodes,
// among which it counts, cannot have gone on alone. It runs, whatever the operator says. But it could then commit only with a sealed
// node, which adopts no further config. So it does not matter unless it is a member, or knows more than the others.
func (e evidence) awaitSeal(c Copy, few bool) error {
	node, advice, stuck := c.Member.Node, "check its --control and its disk", true
	switch status := e.Status[node]; {
	case status.Disk.Space != wire.Ample:
		advice = "its disk is full, so free some room"
	case status.Disk.Stalled > 0:
		advice = "its disk has stalled, so mend that"
	default:
		stuck = status.Store.Cut
	}
	members := shard.Nodes(e.latestMembers())
	if stuck && few && len(members) > 0 && !slices.Contains(members, node) && c.Role != wire.Primary && max(c.Config.Epoch, c.Last.Epoch) <= e.latestEpoch() {
		return nil
	}
	return fmt.Errorf("%s %w; %s, or stop it and add --members-stopped", node, errUnsealed, advice)
}
