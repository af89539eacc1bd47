package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxTagWriteBytes holds 2 MiB of keys and values, with their framing.
const maxTagWriteBytes = 5 << 19

var errHasExisted error = wire.Refuse(wire.Conflict, "the key has existed")

// tagWriter makes writes that fail if one of their keys is not as it was listed, or as the write before left it.
type tagWriter struct {
	cluster *Cluster
	writes  int
	last    shard.Position
	touched bool // Some write was applied, or may have been.

	// An absent key has no version to show that it was written and deleted, so the log must.
	tag      []byte
	searched shard.Position
	written  map[string]bool // From the list through searched.
	erased   bool            // The whole tag was deleted in that time. Its feed hides what was written before.
}

// writeAll makes one write if that may fit. Otherwise it makes small ones, since a primary takes no other write
// while it works on a large one, even if it then refuses that.
func (w *tagWriter) writeAll(ctx context.Context, steps []tagStep) error {
	members := 0
	for _, step := range steps {
		members += step.members
	}
	if len(steps) > 0 && members <= shard.MaxWriteVisits {
		if fitted, err := w.try(ctx, steps); fitted {
			return err
		}
	}
	for len(steps) > 0 {
		n, cost := 1, steps[0].cost
		for ; n < len(steps) && n < shard.MaxBatchKeys && cost+steps[n].cost <= batchBytes; n++ {
			cost += steps[n].cost
		}
		if err := w.write(ctx, steps[:n]); err != nil {
			return err
		}
		steps = steps[n:]
	}
	return nil
}

// try makes one write of some steps, unless it reports that they are too much for one. A single step never is.
func (w *tagWriter) try(ctx context.Context, steps []tagStep) (fitted bool, _ error) {
	ops, bytes := w.guarded(steps)
	if len(steps) > 1 && (len(ops) > shard.MaxBatchKeys || bytes > maxTagWriteBytes) {
		return false, nil
	}
	if err := w.guardAbsent(ctx, ops); err != nil {
		return true, err
	}
	err := w.commit(ctx, ops)
	return !isTooLarge(err) || len(steps) == 1, err
}

// commit makes a guarded write.
func (w *tagWriter) commit(ctx context.Context, ops []shard.Op) error {
	at, err := w.cluster.commit(ctx, ops)
	w.touched = w.touched || !conflicts(err) && !isTooLarge(err)
	if err == nil {
		w.writes, w.last = w.writes+1, at
	}
	return err
}

// changed reports that the search of the log has found a write to a key, or a deletion of its tag.
func (w *tagWriter) changed(key []byte) bool { return w.erased || w.written[string(key)] }

// adds reports that an op's only condition is that its key is absent.
func adds(op shard.Op) bool { return op.If == shard.IfVersion && op.Version == 0 }

// write halves steps that are too much for one write. Only the primary knows what they would log and look up.
func (w *tagWriter) write(ctx context.Context, steps []tagStep) error {
	if fitted, err := w.try(ctx, steps); fitted {
		return err
	}
	if err := w.write(ctx, steps[:len(steps)/2]); err != nil {
		return err
	}
	return w.write(ctx, steps[len(steps)/2:])
}

// guardAbsent fails if a key that some ops add has existed since the list, or its tag has been deleted.
// It has their conditions cover the time that follows.
func (w *tagWriter) guardAbsent(ctx context.Context, ops []shard.Op) error {
	if !slices.ContainsFunc(ops, adds) {
		return nil
	}
	head, err := w.cluster.committed(ctx, shard.OfTag(w.tag, w.cluster.shards))
	if err != nil {
		return err
	}
	if err := w.searchLog(ctx, head); err != nil {
		return err
	}
	for i, op := range ops {
		switch {
		case !adds(op):
		case w.changed(op.Key):
			return errHasExisted
		default:
			ops[i].If, ops[i].Version = shard.IfStillAbsent, w.searched
		}
	}
	return nil
}

func (w *tagWriter) searchLog(ctx context.Context, through shard.Position) error {
	id := shard.OfTag(w.tag, w.cluster.shards)
	for w.searched < through {
		result := w.cluster.ask(ctx, &wire.Request{Verb: wire.Follow, Shard: id, Tag: w.tag, After: w.searched, MaxAge: shard.MaxAge})
		if result.Err != nil {
			return fmt.Errorf("read the tag's changes since the list: %w", result.Err)
		}
		for _, entry := range result.Response.Entries {
			for effect := range entry.Effects() {
				switch {
				case entry.Position > through, !effect.Under(w.tag):
				case effect.Kind == shard.Put, effect.Kind == shard.SetExpiry:
					w.written[string(effect.Key)] = true
				case effect.Kind == shard.DeleteTag:
					w.erased = true
				}
			}
		}
		w.searched = min(result.Response.Position, through)
	}
	return nil
}

func (w *tagWriter) guarded(steps []tagStep) (ops []shard.Op, bytes int) {
	for _, step := range steps {
		first := len(ops)
		if ops = append(ops, step.ops...); !step.continues {
			ops[first].If, ops[first].Version = shard.IfVersion, step.version
		} else if first == 0 {
			ops[first].If, ops[first].Version = shard.IfVersion, w.last
		}
	}
	for _, op := range ops {
		bytes += len(op.Key) + len(op.Value)
	}
	return ops, bytes
}
