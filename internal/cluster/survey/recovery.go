package survey

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

// noRestoresAdvice names the setting that ends the waits which guard against restored snapshots.
const noRestoresAdvice = `If no disk or memory of these machines is ever restored from a snapshot, "cascade control set --no-snapshot-restores" ends such waits. ` +
	`A restore could then lose confirmed writes.`

// examineRecovery names the silent nodes for which a shard that still takes writes would wait after a loss of power.
func (s *Survey) examineRecovery(f *findings, id shard.ID) {
	if len(s.Silent) == 0 || s.Layout.TrustsDisks() || !s.Writable(id) {
		return
	}
	witnesses := s.Layout.Witnesses(id)
	silent := slices.DeleteFunc(slices.Clone(witnesses), func(node shard.NodeID) bool { return s.Status[node] != nil || s.Layout.GivenUp(node) })
	if !syncset.StopRecovery(len(silent), witnesses) {
		return
	}
	advice := "Start them. "
	if len(witnesses)-len(silent) >= shard.FullSet {
		advice = "Nothing needs doing, since this ends once they have been silent for a minute. "
	}
	for _, node := range silent {
		f.add(finding{Warning, NodeDown, "writes go on, but if every machine lost power now, the recovery would wait for these silent nodes", advice + noRestoresAdvice}, node, id)
	}
}

// adviceOn returns what to do about the problem of a copy.
func (s *Survey) adviceOn(problem string) string {
	const advice = "The copy carries on by itself once this is put right. "
	if syncset.GuardsAgainstRestores(problem) && !s.Layout.TrustsDisks() {
		return advice + noRestoresAdvice
	}
	return advice + "The node's log has more."
}
