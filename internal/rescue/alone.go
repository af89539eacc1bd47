package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/survey"
	"github.com/cascade-kv/cascade/internal/syncset"
)

// trustLoneMembers lets each restarted member go on that waits only for a second disk (S9), and
// returns the configs that those wait in. Such a member takes over by itself, with its whole log.
func (r *rescuer) trustLoneMembers(ctx context.Context) (trusted []shard.Config, err error) {
	answers := survey.All(ctx, r.router)
	byNode := map[shard.NodeID][]shard.ID{}
	for id := range shard.ID(answers.Layout.Shards()) {
		copies, _ := copiesOf(answers, id)
		i := slices.IndexFunc(copies, func(c Copy) bool { return c.Problem == syncset.Alone })
		if i < 0 || len(r.Shards) > 0 && !slices.Contains(r.Shards, id) {
			continue
		}
		lone := copies[i]
		done, err := insist(ctx, func(ctx context.Context) (bool, error) { return r.store.TrustAlone(ctx, lone.Config, lone.Member) })
		if err != nil {
			return trusted, fmt.Errorf("%w; run this again", err)
		}
		if done {
			trusted, byNode[lone.Member.Node] = append(trusted, lone.Config), append(byNode[lone.Member.Node], id)
		}
	}
	for _, node := range answers.Layout.Nodes {
		if ids := byNode[node.ID]; ids != nil {
			fmt.Fprintf(r.Out, "%s goes on alone in %s. Its disk holds every write that the other nodes know of.\n", node.ID, survey.Named("shard", ids))
		}
	}
	return trusted, nil
}

// soonWritable reports whether these shards take writes within settleTime.
func (r *rescuer) soonWritable(ctx context.Context, configs []shard.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	return r.awaitWritable(ctx, configs) == nil
}
