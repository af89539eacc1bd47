package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

// trustLoneMembers lets each restarted member go on that waits only for a second disk (S9), and
// returns the configs that those wait in. Such a member takes over by itself, with its whole log.
// Its disk may have gone back, so without a confirmation they are only shown, and counted as proposed.
func (r *rescuer) trustLoneMembers(ctx context.Context) (trusted []shard.Config, proposed int, err error) {
	answers := survey.All(ctx, r.router)
	byNode := map[shard.NodeID][]shard.ID{}
	for id := range shard.ID(answers.Layout.Shards()) {
		copies, _ := copiesOf(answers, id)
		i := slices.IndexFunc(copies, func(c Copy) bool { return c.Problem == syncset.Alone })
		if i < 0 || len(r.Shards) > 0 && !slices.Contains(r.Shards, id) {
			continue
		}
		lone := copies[i]
		r.lone = append(r.lone, id)
		if !r.Confirmed {
			proposed, byNode[lone.Member.Node] = proposed+1, append(byNode[lone.Member.Node], id)
			continue
		}
		done, err := insist(ctx, func(ctx context.Context) (bool, error) { return r.store.TrustAlone(ctx, lone.Config, lone.Member) })
		if err != nil {
			return trusted, 0, fmt.Errorf("%w; run this again", err)
		}
		if done {
			trusted, byNode[lone.Member.Node] = append(trusted, lone.Config), append(byNode[lone.Member.Node], id)
		}
	}
	goes, otherwise := "goes", ""
	if !r.Confirmed {
		goes, otherwise = "would go", " If it then fails to take over, a copy is promoted, with a loss."
	}
	for _, node := range answers.Layout.Nodes {
		if ids := byNode[node.ID]; ids != nil {
			fmt.Fprintf(r.Out, "%s %s on alone in %s. Nothing is lost unless its disk was restored from a snapshot.%s\n", node.ID, goes, survey.Named("shard", ids), otherwise)
		}
	}
	return trusted, proposed, nil
}

// soonWritable reports whether these shards take writes within settleTime.
func (r *rescuer) soonWritable(ctx context.Context, configs []shard.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	return r.awaitWritable(ctx, configs) == nil
}
