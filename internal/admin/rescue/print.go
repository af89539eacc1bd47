package rescue

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Print shows every copy's position, the copy that would be promoted, and what
// may be lost. Copies that are alike share a line.
func (p *Proposal) Print(w io.Writer) {
	best := p.Copies[0]
	fmt.Fprintf(w, "shard %d: epoch %d, members %s\n", p.Stored.Shard, p.Stored.Epoch, names(shard.Nodes(p.Stored.Members)))
	type ends struct{ last, committed shard.Point }
	alike, order := map[ends][]shard.NodeID{}, []ends(nil)
	for _, c := range p.Copies {
		e := ends{c.Last, c.Committed}
		if alike[e] == nil {
			order = append(order, e)
		}
		alike[e] = append(alike[e], c.Member.Node)
	}
	for _, e := range order {
		fmt.Fprintf(w, "  log ends at %d (epoch %d), committed to %d: %s\n", e.last.Position, e.last.Epoch, e.committed.Position, names(alike[e]))
	}
	if len(p.Silent) > 0 {
		fmt.Fprintf(w, "  no answer, and may hold more: %s\n", names(p.Silent))
	}
	fmt.Fprintf(w, "  promote %s, with %s, as epoch %d of generation %d\n", best.Member.Node, p.Next.Members[1].Node, p.Next.Epoch, p.Next.Generation)
	if best.Last.Position == 0 {
		fmt.Fprintln(w, "  lost for good: every write, since the shard starts again empty")
		return
	}
	fmt.Fprintf(w, "  lost for good: any confirmed write after position %d\n", best.Last.Position)
	if unsure := best.Last.Position - min(best.Last.Position, p.Committed().Position); unsure > 0 {
		fmt.Fprintf(w, "  kept, though perhaps never confirmed: the last %d entries\n", unsure)
	}
}

// printRecovered counts the shards that can commit again. A restore or a full disk may still turn their writes away.
func printRecovered(w io.Writer, refusals []string) {
	counts := map[string]int{}
	for _, reason := range refusals {
		counts[reason]++
	}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		if reason == "" {
			fmt.Fprintf(w, "Shards recovered and taking writes: %d. Their other copies catch up by themselves.\n", counts[reason])
		} else {
			fmt.Fprintf(w, "Shards recovered, but refusing writes: %d, since %s.\n", counts[reason], reason)
		}
	}
}

func names(nodes []shard.NodeID) string {
	return strings.Trim(fmt.Sprint(nodes), "[]")
}
