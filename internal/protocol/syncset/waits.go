package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// GuardsAgainstRestores reports that a copy with this problem would go on if an operator ruled restores out.
func GuardsAgainstRestores(problem string) bool {
	waits := []string{Unheard, Uncorroborated, Absent, Unconfirmed, Unwitnessed}
	return slices.ContainsFunc(waits, func(wait string) bool { return wire.SameCause(wait, problem) })
}

// StopRecovery reports that, after a loss of all power, a shard would wait for so many silent ones among its witnesses (S10).
func StopRecovery(silent int, witnesses []shard.NodeID) bool {
	return silent > 0 && Blind{Members: shard.FullSet, Unheard: silent}.MayHideASwap(shard.FullSet, witnesses)
}
