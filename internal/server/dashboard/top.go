package dashboard

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// PrintTop writes the cluster's rates, and its first rows hot shards and keys.
func (o *Overview) PrintTop(w io.Writer, rows int) {
	total := o.Total
	fmt.Fprintf(w, "%.0f reads/s and %.0f writes/s on %d of %d nodes. Reads and keys are estimated from a sample.\n",
		total.Reads, total.Writes, total.Up, total.Nodes)
	if len(o.HotShards) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSHARD\tREADS/S\tWRITES/S\tSHARE\tPRIMARY")
	for _, hot := range o.HotShards[:min(rows, len(o.HotShards))] {
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%.1f%%\t%s\n", hot.Shard, hot.Reads, hot.Writes, 100*hot.load()/total.load(), hot.Primary)
	}
	if len(o.HotKeys) == 0 {
		fmt.Fprintln(table, "\nNo key stands out.")
	} else {
		fmt.Fprintln(table, "\nSHARD\tREADS/S\tWRITES/S\tSHARE\tKEY")
	}
	for _, hot := range o.HotKeys[:min(rows, len(o.HotKeys))] {
		if hot.Cut {
			hot.Key += " (cut)"
		}
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%.1f%%\t%s\n", hot.Shard, hot.Reads, hot.Writes, 100*hot.load()/total.load(), hot.Key)
	}
	table.Flush()
}
