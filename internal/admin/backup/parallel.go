package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// jobsPerProcessor bounds the shards that one process works on, and so its memory.
const jobsPerProcessor = 2

func firstShards(n int) []shard.ID {
	ids := make([]shard.ID, n)
	for i := range ids {
		ids[i] = shard.ID(i)
	}
	return ids
}

// each runs job for the shards in order, several at a time, until one fails.
func each(ctx context.Context, ids []shard.ID, atOnce int, job func(context.Context, shard.ID) error) error {
	jobs, running := errgroup.WithContext(ctx)
	jobs.SetLimit(atOnce)
	for _, id := range ids {
		jobs.Go(func() error {
			if err := running.Err(); err != nil {
				return err
			}
			return job(running, id)
		})
	}
	return jobs.Wait()
}

func eachShardBy(ctx context.Context, n, atOnce int, job func(context.Context, shard.ID) error) error {
	return each(ctx, firstShards(n), atOnce, job)
}

// sideBySide runs job for a few shards of every group at a time.
func (c *Cluster) sideBySide(ctx context.Context, ids []shard.ID, job func(context.Context, shard.ID) error) error {
	order, atOnce := inTurns(ids, c.groupOf)
	return each(ctx, order, atOnce, job)
}

// inTurns orders shards so that their groups take turns, and says how many to work on at once.
func inTurns(ids []shard.ID, groupOf func(shard.ID) placement.GroupID) (order []shard.ID, atOnce int) {
	taken, turn := map[placement.GroupID]int{}, map[shard.ID]int{}
	for _, id := range ids {
		group := groupOf(id)
		turn[id] = taken[group]
		taken[group]++
	}
	order = slices.SortedStableFunc(slices.Values(ids), func(a, b shard.ID) int { return cmp.Compare(turn[a], turn[b]) })
	return order, jobsFor(len(taken))
}

func jobsFor(groups int) int {
	return max(shardsAtOnce, min(shardsAtOnce*groups, jobsPerProcessor*runtime.GOMAXPROCS(0)))
}

func (c *Cluster) groupOf(id shard.ID) placement.GroupID { return c.router.Layout().Homes[id].Group }

// groups returns the shards of each group. One that has closed has none.
func (c *Cluster) groups() [][]shard.ID {
	layout := c.router.Layout()
	groups := make([][]shard.ID, len(layout.Groups))
	for id, home := range layout.Homes {
		groups[home.Group] = append(groups[home.Group], shard.ID(id))
	}
	return groups
}

func checkGroup(group placement.GroupID, groups int) error {
	if group < 0 || int(group) >= groups {
		return fmt.Errorf("there is no group %d; they are numbered from 0 to %d", group, groups-1)
	}
	return nil
}

// DescribeGroups returns a line for each group, which says where its share of the work is best run.
func (c *Cluster) DescribeGroups() (lines []string) {
	layout := c.router.Layout()
	for group, ids := range c.groups() {
		regions := map[string]bool{}
		for _, id := range ids {
			regions[string(layout.RegionOf(layout.Homes[id].Members[0]))] = true
		}
		if len(ids) > 0 {
			lines = append(lines, fmt.Sprintf("group %d has %d shards, with primaries in %s", group, len(ids), strings.Join(slices.Sorted(maps.Keys(regions)), ", ")))
		}
	}
	return lines
}
