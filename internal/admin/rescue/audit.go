package rescue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

var (
	errForked      = errors.New("one must be given up, and its copies then keep their logs in `overwritten`; add " + lossFlags)
	errUncompared  = errors.New("has yet to compare its copy with the primary's")
	errInterrupted = errors.New("all their members had stopped")
)

// forked reports two copies that cannot be of one history, as far as their ends show.
func (e evidence) forked() error {
	for i, a := range e.copies {
		for _, b := range e.copies[:i] {
			rivals := a.Role == wire.Primary && b.Role == wire.Primary && a.Config.Rivals(b.Config)
			if rivals || a.Committed.Contradicts(b.Committed) {
				return fmt.Errorf("%s and %s hold different histories; %w", b.Member.Node, a.Member.Node, errForked)
			}
		}
	}
	return nil
}

// doubt says why a rebuilt shard is not known to hold every confirmed write, or returns nil.
// Only a copy itself can tell whether its whole log agrees with the primary's, which a
// proof from within age shows. before is from before the shard got its config.
func doubt(before, now evidence, age time.Duration) error {
	if before.forked() != nil {
		return errors.New("their copies held different histories")
	}
	// A node that is leaving frees its copy once the shard works again. It reports a conflict all the same (S15).
	// The layout may not show yet that it is leaving, but a run gives up a copy in no other way.
	freed := slices.DeleteFunc(slices.Clone(before.copies), func(c Copy) bool {
		node, status := c.Member.Node, now.Status[c.Member.Node]
		return !slices.Contains(now.silent, node) || status == nil || status.Boot != c.Member.Boot && !now.Layout.Unwanted(c.Config.Shard, node)
	})
	if silent := slices.DeleteFunc(slices.Clone(now.silent), func(n shard.NodeID) bool {
		return slices.ContainsFunc(freed, func(c Copy) bool { return c.Member.Node == n })
	}); len(silent) > 0 {
		return fmt.Errorf("%s did not answer", names(silent))
	}
	// A member that has come back since has cut its tail, and could not know whether that was confirmed.
	if slices.ContainsFunc(before.silent, func(n shard.NodeID) bool {
		return now.Status[n] == nil || before.Status[n] == nil && before.wasLastListed(n)
	}) {
		return fmt.Errorf("%s did not answer", names(before.silent))
	}
	primary := now.primary()
	for _, c := range slices.Concat(now.copies, freed) {
		if node := c.Member.Node; now.Status[node].Store.Conflicts > 0 || now.Status[node].Counts.Alarms > 0 {
			return fmt.Errorf("%s has found a conflicting or damaged copy; see its log", node)
		}
	}
	for _, c := range now.copies {
		if primary == nil || c.Config.Epoch < now.floor || c.Age < 0 || c.Age > age {
			return fmt.Errorf("%s %w", c.Member.Node, errUncompared)
		}
	}
	for _, c := range before.copies {
		if c.Committed.Position > primary.Committed.Position {
			return fmt.Errorf("%s had committed more than the primary holds", c.Member.Node)
		}
	}
	if !before.memberRanOn() {
		return errInterrupted
	}
	return nil
}

// audit says of the rebuilt shards whether they are known to have lost nothing.
func (r *rescuer) audit(ctx context.Context) {
	var counts map[string]int
	for began, waiting := time.Now(), true; waiting && time.Since(began) < sealTime && clock.Sleep(ctx, writablePoll) == nil; {
		age := time.Since(began)
		answers := survey.All(ctx, r.router)
		counts, waiting = map[string]int{}, false
		for _, config := range r.rebuilt {
			reason := ""
			if err := doubt(r.before[config.Shard], collect(answers, config.Shard, r.store.Floor(), r.origin), age); err != nil {
				reason, waiting = err.Error(), waiting || errors.Is(err, errUncompared)
			}
			counts[reason]++
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintln(r.Out, verdict(reason, counts[reason]))
	}
}

// verdict words what doubt has said of some shards.
func verdict(reason string, shards int) string {
	switch reason {
	case "":
		return fmt.Sprintf("Sync sets rebuilt without loss: %d.", shards)
	case errInterrupted.Error():
		return fmt.Sprintf("Sync sets rebuilt with every write that their nodes hold: %d. Since %s, this rests on --no-other-nodes.", shards, reason)
	}
	return fmt.Sprintf("Sync sets that may have lost writes: %d, since %s.", shards, reason)
}
