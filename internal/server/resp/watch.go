package resp

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/route"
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
	t := &c.multi
	var found []result
	keys, bad := c.stored(a.clone()[1:])
	if bad == nil {
		bad = c.admit(&step{keys: keys}, a)
	}
	if bad == nil {
		marked := c.markWatch(t.shard, keys)
		found, bad = c.readUnexpired(t.shard, keys)
		bad = cmp.Or(bad, marked())
	}
	if bad != nil {
		c.reject("watch", bad)
		return
	}
	for i, key := range keys {
		t.watches = append(t.watches, shard.Unchanged(key, found[i].rows[0].Version, found[i].position))
	}
	c.out.OK()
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
	if bad != nil && !mayNotWrite(bad) {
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

// mayNotWrite reports that a test was refused to a gateway, whose own token is read-only.
func mayNotWrite(r *wire.Refusal) bool { return r != nil && r.Code == wire.NoPerm }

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
		if mayNotWrite(bad) {
			return t.readWatches(ctx, l, t.watches)
		} else if failed == nil {
			return bad
		}
		if bad := t.reviewWatches(ctx, l, failed); bad != nil {
			return bad
		}
	}
	return nil
}

// readWatches is testWatches by reads alone.
func (t *transaction) readWatches(ctx context.Context, l *lane, watches []shard.Op) *wire.Refusal {
	req := wire.Request{Verb: wire.Get, Shard: l.shard}
	for _, watch := range watches {
		req.Keys = append(req.Keys, watch.Key)
	}
	r := l.read(ctx, &req, l.view, false)
	if half := len(watches) / 2; tooLarge(r.refusal) && half > 0 {
		return cmp.Or(t.readWatches(ctx, l, watches[:half]), t.readWatches(ctx, l, watches[half:]))
	}
	for i, row := range r.rows {
		t.broken = t.broken || row.Version != watches[i].Version
	}
	if r.refusal != nil || t.broken {
		return r.refusal
	}
	return t.searchWatches(ctx, l, watches, r.position)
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
	if bad := t.searchWatches(ctx, l, t.watches, failed.position); bad != nil || t.broken {
		return bad
	}
	for i, watch := range t.watches {
		t.watches[i] = shard.Unchanged(watch.Key, watch.Version, failed.position)
	}
	return nil
}

// searchWatches breaks the transaction unless the log shows that the keys which were absent have stayed so, up to a position.
func (t *transaction) searchWatches(ctx context.Context, l *lane, watches []shard.Op, through shard.Position) *wire.Refusal {
	s, since := search{shard: l.shard, after: through, through: through}, map[string]shard.Position{}
	for _, watch := range slices.Backward(watches) { // A key's first watch counts.
		if from := shard.Position(watch.Number); watch.Version == 0 {
			since[string(watch.Key)], s.after, s.keys = from, min(s.after, from-1), append(s.keys, watch.Key)
		}
	}
	switch bad := l.searchLog(ctx, l.view, s, func(at shard.Position, effect shard.Effect) bool {
		t.broken = (effect.Kind == shard.Put || effect.Kind == shard.SetExpiry) && at >= since[string(effect.Key)]
		return !t.broken
	}); {
	case bad == nil:
	case passing(bad):
		return errLogUnread
	case bad.Code == wire.Trimmed, bad.Code == wire.NoPerm && !l.gateway: // No log that it may read reaches back.
		t.broken = true
	default:
		return bad
	}
	return nil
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
	default:
		return nil, wroteNothing(r.refusal)
	}
}

// wroteNothing takes the refusal of a write that has only checks, whose outcome matters to nobody.
func wroteNothing(r *wire.Refusal) *wire.Refusal {
	if r.Code == wire.Unknown {
		return wire.Refuse(wire.Unavailable, "%s", strings.TrimPrefix(r.Reason, route.MayCommit))
	}
	return r
}
