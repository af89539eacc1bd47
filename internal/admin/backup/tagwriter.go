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

// tagWriter makes writes that fail if one of their keys is not as it was listed, or as the write before left it.
type tagWriter struct {
	cluster *Cluster
	writes  int
	last    shard.Position

	// An absent key has no version to show that it was written and deleted, so the log must.
	tag      []byte
	searched shard.Position
	written  map[string]bool // From the list through searched.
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
	at, err := w.cluster.commit(ctx, ops)
	if err == nil {
		w.writes, w.last = w.writes+1, at
	}
	return !isTooLarge(err) || len(steps) == 1, err
}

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

// guardAbsent fails if a key that some ops add has existed since the list. It has their conditions cover the time that follows.
func (w *tagWriter) guardAbsent(ctx context.Context, ops []shard.Op) error {
	adds := func(op shard.Op) bool { return op.If == shard.IfVersion && op.Version == 0 }
	if !slices.ContainsFunc(ops, adds) {
		return nil
	}
	if err := w.searchLog(ctx); err != nil {
		return fmt.Errorf("read the tag's changes since the list: %w", err)
	}
	for i, op := range ops {
		switch {
		case !adds(op):
		case w.written[string(op.Key)]:
			return wire.Refuse(wire.Conflict, "the key has existed")
		case w.cluster.router.Layout().Level >= shard.Level4:
			ops[i].If, ops[i].Version = shard.IfStillAbsent, w.searched
		}
	}
	return nil
}

func (w *tagWriter) searchLog(ctx context.Context) error {
	id := shard.OfTag(w.tag, w.cluster.shards)
	head, err := w.cluster.committed(ctx, id)
	for err == nil && w.searched < head {
		result := w.cluster.ask(ctx, &wire.Request{Verb: wire.Follow, Shard: id, Tag: w.tag, After: w.searched, MaxAge: shard.MaxAge})
		if result.Err != nil {
			return result.Err
		}
		for _, entry := range result.Response.Entries {
			for effect := range entry.Effects() {
				if effect.Kind == shard.Put && effect.Under(w.tag) {
					w.written[string(effect.Key)] = true
				}
			}
		}
		w.searched = result.Response.Position
	}
	return err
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
