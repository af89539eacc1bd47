package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxTagWriteBytes holds 2 MiB of keys and values, with their framing.
const maxTagWriteBytes = 5 << 19

var (
	errWrittenSince = errors.New("a listed key has been written since the list was made, and that write is kept")
	errKeepsLapsing = errors.New("a listed hash's fields expire faster than it can be written; delete that hash first")
	errTooMuch      = errors.New("the changes are too much for one write")
)

// tagWriter makes writes that fail if a program has written one of their keys since the list.
//
// Each write names its keys' versions. An expiry changes a version too, and an absent key has none to show that it was
// written and deleted. So the tag's log decides, and a write that only an expiry has failed is made again.
type tagWriter struct {
	cluster    *Cluster
	tag        []byte
	writes     int
	touched    bool   // Some write was applied, or may have been.
	unfinished string // The key that has had some of its writes, and not all.

	// The log from the list through searched has given these.
	searched shard.Position
	versions map[string]shard.Position // Zero for a key that is absent.
	written  map[string]bool           // By programs.
	erased   bool                      // The whole tag was deleted. Its feed hides what was written before.

	own []shard.Position // Of this writer's writes after searched.
}

func newTagWriter(c *Cluster, tag []byte, listedAt shard.Position, versions map[string]shard.Position) *tagWriter {
	return &tagWriter{cluster: c, tag: tag, searched: listedAt, versions: versions, written: map[string]bool{}}
}

// writeAll makes one write if that fits. Otherwise it makes small ones, since a primary takes no other write
// while it works on a large one, even if it then refuses that. It splits a key only if that fits no write alone.
func (w *tagWriter) writeAll(ctx context.Context, changes []keyChange) error {
	if len(changes) == 0 {
		return nil
	}
	if err := w.writeAtOnce(ctx, changes); !errors.Is(err, errTooMuch) {
		return err
	}
	for len(changes) > 0 {
		n, cost := 1, w.shortest(changes[0]).cost()
		for ; n < len(changes) && n < shard.MaxBatchKeys; n++ {
			if cost += w.shortest(changes[n]).cost(); cost > batchBytes {
				break
			}
		}
		if err := w.writeKeys(ctx, changes[:n]); err != nil {
			return err
		}
		changes = changes[n:]
	}
	return nil
}

// writeKeys halves changes that are too much for one write. Only the primary knows what they would log and look up.
func (w *tagWriter) writeKeys(ctx context.Context, changes []keyChange) error {
	if err := w.writeAtOnce(ctx, changes); !errors.Is(err, errTooMuch) {
		return err
	}
	if len(changes) == 1 {
		return w.writeInPieces(ctx, changes[0])
	}
	if err := w.writeKeys(ctx, changes[:len(changes)/2]); err != nil {
		return err
	}
	return w.writeKeys(ctx, changes[len(changes)/2:])
}

// safest returns the steps that lose least if only some are made.
func (w *tagWriter) safest(c keyChange) tagSteps {
	if c.patch != nil && w.versions[c.key] != 0 {
		return c.patch
	}
	return c.whole
}

func (w *tagWriter) shortest(c keyChange) tagSteps {
	if safest := w.safest(c); safest.cost() < c.whole.cost() {
		return safest
	}
	return c.whole
}

// writeAtOnce makes one write, or else returns errTooMuch.
func (w *tagWriter) writeAtOnce(ctx context.Context, changes []keyChange) error {
	err := w.write(ctx, func() (steps tagSteps) {
		for _, c := range changes {
			steps = append(steps, w.shortest(c)...)
		}
		return steps
	})
	if isTooLarge(err) {
		return errTooMuch
	}
	return err
}

// writeInPieces changes a collection that fits no write. Once it has begun, an interrupt waits for its end.
func (w *tagWriter) writeInPieces(ctx context.Context, c keyChange) error {
	var left, batch tagSteps
	touched := w.touched
	w.touched = false
	err := w.write(ctx, func() tagSteps {
		left = w.safest(c)
		batch = left.firstBatch()
		return batch
	})
	if w.touched {
		w.unfinished = c.key
	}
	w.touched = w.touched || touched
	for left = left[len(batch):]; err == nil && len(left) > 0; left = left[len(batch):] {
		err = w.write(context.WithoutCancel(ctx), func() tagSteps {
			now := w.cluster.now()
			batch = left.firstBatch()
			return slices.DeleteFunc(slices.Clone(batch), func(step tagStep) bool { return step.lapses != 0 && step.lapses <= now })
		})
	}
	if err == nil {
		w.unfinished = ""
	}
	return err
}

// write makes one write of the steps that next returns, which it calls again whenever it has learned of expiries.
func (w *tagWriter) write(ctx context.Context, next func() tagSteps) error {
	searched := false
	for began := time.Now(); time.Since(began) < route.MaxWriteTimeout; searched = true {
		steps := next()
		switch {
		case len(steps) == 0:
			return nil
		case !steps.fitOneWrite():
			return errTooMuch
		}
		ops, err := w.guarded(steps)
		if err != nil {
			return err
		}
		// A primary remembers deletions only briefly, so the condition on an absent key needs a recent position.
		if searched || !slices.ContainsFunc(ops, adds) {
			if err := w.commit(ctx, ops); !conflicts(err) {
				return err
			}
		}
		if err := w.searchLog(ctx); err != nil {
			return err
		}
	}
	return errKeepsLapsing
}

func (w *tagWriter) commit(ctx context.Context, ops []shard.Op) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	at, err := w.cluster.commit(ctx, ops)
	w.touched = w.touched || !conflicts(err) && !isTooLarge(err)
	if err == nil {
		w.writes, w.own = w.writes+1, append(w.own, at)
	}
	return err
}

// adds reports that an op's condition is that its key is absent.
func adds(op shard.Op) bool { return op.If == shard.IfStillAbsent }

// guarded returns the steps' ops, with a condition on the first for each key.
func (w *tagWriter) guarded(steps tagSteps) (ops []shard.Op, _ error) {
	for _, step := range steps {
		first, key := len(ops), step.ops[0].Key
		ops = append(ops, step.ops...)
		op := &ops[first]
		switch version := w.versions[string(key)]; {
		case first > 0 && bytes.Equal(ops[first-1].Key, key):
		case w.erased || w.written[string(key)]:
			return nil, errWrittenSince
		case string(key) == w.unfinished && len(w.own) > 0: // Most likely the last write has changed it.
			op.If, op.Version = shard.IfVersion, w.own[len(w.own)-1]
		case version != 0:
			op.If, op.Version = shard.IfVersion, version
		default:
			op.If, op.Version = shard.IfStillAbsent, w.searched
		}
	}
	return ops, nil
}

// searchLog reads all that the tag's shard has committed.
func (w *tagWriter) searchLog(ctx context.Context) error {
	id := shard.OfTag(w.tag, w.cluster.shards)
	head, err := w.cluster.committed(ctx, id)
	if err != nil {
		return err
	}
	for w.searched < head {
		result := w.cluster.ask(ctx, &wire.Request{Verb: wire.Follow, Shard: id, Tag: w.tag, After: w.searched, MaxAge: shard.MaxAge})
		if result.Err != nil {
			return fmt.Errorf("read the tag's changes since the list: %w", result.Err)
		}
		for _, entry := range result.Response.Entries {
			w.note(entry)
		}
		w.searched = result.Response.Position
	}
	w.own = nil
	return nil
}

func (w *tagWriter) note(entry shard.Entry) {
	_, own := slices.BinarySearch(w.own, entry.Position)
	for effect := range entry.Effects() {
		if effect.Kind.OfElements() || !effect.Under(w.tag) {
			continue
		}
		key := string(effect.Key)
		switch effect.Kind {
		case shard.DeleteTag:
			w.erased = true
		case shard.Delete:
			delete(w.versions, key)
		default:
			w.versions[key] = entry.Position
		}
		if !own && !entry.IsExpiry() {
			w.written[key] = true
		}
	}
}
