package resp

import (
	"context"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// watch notes the keys' versions at age 0, so that only a later write breaks the
// transaction.
func (c *conn) watch(a args) {
	if c.queuing {
		c.reject("watch", invalid("WATCH inside MULTI is not allowed"))
		return
	}
	t, keys := &c.multi, a.clone()[1:]
	var found []result
	bad := c.admit(&step{keys: keys}, a)
	if bad == nil {
		found, bad = c.readUnexpired(t.shard, keys)
	}
	if bad != nil {
		c.reject("watch", bad)
		return
	}
	for i, key := range keys {
		t.watches = append(t.watches, shard.Unchanged(key, found[i].rows[0].Version, found[i].position))
	}
	c.out.ok()
}

// readUnexpired reads keys at age 0, after the deletes of those that are due. Such a
// key is gone already, so its delete must not count as a change.
func (c *conn) readUnexpired(id shard.ID, keys [][]byte) ([]result, *wire.Refusal) {
	found, bad := c.readVersions(keys)
	if bad != nil {
		return nil, bad
	}
	var due []shard.Op
	for i := range found {
		if row := found[i].rows[0]; row.ExpiresAt != 0 && row.Due(c.server.backend.now().Latest) {
			due = append(due, shard.Op{Kind: shard.OpCheck, Key: keys[i], If: shard.IfExists, Optional: true})
		}
	}
	if len(due) == 0 {
		return found, nil
	}
	c.runLanes([]*job{{kind: ownRequest, shard: id}}, func(l *lane) {
		ctx, cancel := context.WithTimeout(l.ctx, l.timeout)
		defer cancel()
		_, bad = l.test(ctx, due)
	})
	if bad != nil {
		return nil, bad
	}
	return c.readVersions(keys)
}

// readVersions reads keys at age 0, and keeps no values. Where those are too large for one read, it takes several.
func (c *conn) readVersions(keys [][]byte) ([]result, *wire.Refusal) {
	found, bad := c.readSpread(keys, readOptions{})
	if half := len(keys) / 2; tooLarge(bad) && half > 0 {
		if found, bad = c.readVersions(keys[:half]); bad != nil {
			return nil, bad
		}
		rest, bad := c.readVersions(keys[half:])
		return append(found, rest...), bad
	}
	for i := range found {
		found[i].rows[0].Value = nil
	}
	return found, bad
}

func tooLarge(r *wire.Refusal) bool { return r != nil && r.Code == wire.TooLarge }

// judgeWatches decides whether a transaction that only reads is broken, given the
// rows of its watched keys. Only the primary knows whether an absent key has existed
// meanwhile, and whether a key is due.
func (t *transaction) judgeWatches(ctx context.Context, l *lane, rows []shard.Row) *wire.Refusal {
	for i, watch := range t.watches {
		t.broken = t.broken || rows[i].Version != watch.Version
	}
	if t.broken || !slices.ContainsFunc(rows, func(row shard.Row) bool { return !row.Exists() || row.ExpiresAt != 0 }) {
		return nil
	}
	return t.testWatches(ctx, l)
}

// testWatches has the primary decide whether the transaction is broken.
func (t *transaction) testWatches(ctx context.Context, l *lane) *wire.Refusal {
	for !t.broken {
		failed, bad := l.test(ctx, t.watches)
		if failed == nil {
			return bad
		}
		if bad := t.reviewWatches(ctx, l, failed); bad != nil {
			return bad
		}
	}
	return nil
}

var errLogUnread = wire.Refuse(wire.Unavailable, "nothing was written, because the log of a watched key could not be read in time")

// reviewWatches follows a write that failed on a watch. A primary also fails that of an absent
// key when it cannot remember far enough back, or the key's tag was deleted. The log tells
// whether such a key has existed, unless it has been trimmed. If none has, their watches go on from the failure.
func (t *transaction) reviewWatches(ctx context.Context, l *lane, failed *result) *wire.Refusal {
	if culprit := t.watches[failed.failedOp()]; culprit.Version != 0 || shard.Position(culprit.Number) > failed.position {
		t.broken = true
		return nil
	}
	since, at := map[string]shard.Position{}, failed.position
	for _, watch := range slices.Backward(t.watches) { // A key's first watch counts.
		if watch.Version == 0 {
			since[string(watch.Key)], at = shard.Position(watch.Number), min(at, shard.Position(watch.Number-1))
		}
	}
	for at < failed.position {
		page := l.backend.read(ctx, &wire.Request{Verb: wire.Follow, Shard: l.shard, After: at, MaxAge: shard.MaxAge}, l.view, false)
		if ctx.Err() != nil || page.refusal != nil && passing(page.refusal) {
			return errLogUnread
		}
		if at, t.broken = page.position, page.refusal != nil || writesAny(page.entries, since); t.broken {
			return nil
		}
	}
	for i, watch := range t.watches {
		t.watches[i] = shard.Unchanged(watch.Key, watch.Version, failed.position)
	}
	return nil
}

// writesAny reports whether the entries put any of the keys, at its position or later.
func writesAny(entries []shard.Entry, since map[string]shard.Position) bool {
	for _, entry := range entries {
		for effect := range entry.Effects() {
			if from, watched := since[string(effect.Key)]; watched && effect.Kind == shard.Put && entry.Position >= from {
				return true
			}
		}
	}
	return false
}

// impossible returns a check that cannot hold.
func (l *lane) impossible() shard.Op {
	return checkVersion(shard.KeyIn(l.shard, l.shards), math.MaxInt64)
}

// test has the primary try checks, and returns the result if one fails. Where there is room
// it adds one that fails, so that the primary logs nothing but the keys that are due.
func (l *lane) test(ctx context.Context, checks []shard.Op) (failed *result, _ *wire.Refusal) {
	ops := append(slices.Clip(checks), l.impossible())
	r := l.change(ctx, l.shard, []shard.Write{{Ops: ops[:min(len(ops), shard.MaxBatchKeys)]}}, true, nil)[0]
	switch {
	case r.refusal == nil || r.failure == shard.ConditionFailed && r.failedOp() == len(checks):
		return nil, nil
	case r.failure == shard.ConditionFailed:
		return &r, nil
	case r.refusal.Code == wire.Unknown: // Checks write nothing, whatever became of them.
		return nil, wire.Refuse(wire.Unavailable, "%s", r.refusal.Reason)
	default:
		return nil, r.refusal
	}
}
