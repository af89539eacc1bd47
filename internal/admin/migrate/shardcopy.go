package migrate

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// lastChanges is how many of a cluster's last changes, at least, have their keys compared at the end.
const lastChanges = 10_000

// shardCopy keeps the target's keys equal to those of one shard of another Cascade.
type shardCopy struct {
	*clusterCopy
	id   shard.ID
	last shard.Point // The target has every change up to here, except in the outdated keys.
	// outdated has the keys that must be copied again. One may have expired here, just before the change that let it live on arrived.
	outdated map[string]bool
	recent   []string     // The keys of its last changes.
	caughtUp atomic.Int64 // The shard.Instant before which it has every write.
}

func (s *shardCopy) run(ctx context.Context) error {
	s.caughtUp.Store(int64(clock.Now()))
	if err := s.source.WithRows(ctx, s.id, func(rows *backup.Rows) error { return s.copyRows(ctx, rows) }); err != nil {
		return fmt.Errorf("shard %d of the source: %w", s.id, err)
	}
	if s.loading.Add(-1) == 0 && !s.cutsOver {
		s.stopping.Store(true)
	}
	for {
		asked, age, stopping := clock.Now(), feed.MarkAge, s.stopping.Load()
		if stopping {
			age = 0
		}
		err := s.catchUp(ctx, age, func(entries []shard.Entry) error { return s.apply(ctx, entries) })
		if err == nil && len(s.outdated) > 0 {
			err = s.source.WithRows(ctx, s.id, func(rows *backup.Rows) error { return s.copyOutdated(ctx, rows) })
		}
		s.caughtUp.Store(int64(asked))
		if err != nil || stopping {
			return err
		}
		if err := feed.AwaitPoll(ctx, feed.PollEvery); err != nil {
			return err
		}
	}
}

func (s *shardCopy) catchUp(ctx context.Context, age time.Duration, take feed.Taker) error {
	logs := s.source.Logs()
	return logs.Outlast(ctx, func() error { return logs.CatchUp(ctx, s.id, &s.last, age, take) })
}

// copyRows stores the shard's keys, and reads them all back.
func (s *shardCopy) copyRows(ctx context.Context, rows *backup.Rows) error {
	s.last = rows.Point
	if rows.Lines == 0 {
		return nil
	}
	if err := s.store(ctx, rows, func([]byte) bool { return true }); err != nil {
		return err
	}
	differing, err := s.readBack(ctx, s.target, func(check func(expectation) error) error { return s.expectRows(rows, check) })
	return cmp.Or(err, s.complain(differing))
}

func (s *shardCopy) store(ctx context.Context, rows *backup.Rows, wanted func(key []byte) bool) error {
	l := loader{round: s.newRound()}
	err := rows.Each(func(p backup.Piece) (err error) {
		if !wanted(p.Key) {
			return nil
		}
		for _, op := range p.Ops() {
			err = cmp.Or(err, l.write(ctx, op))
		}
		return err
	})
	return cmp.Or(err, l.finish(ctx))
}

func (s *shardCopy) expectRows(rows *backup.Rows, check func(expectation) error) error {
	var e *expectation
	finish := func() error {
		if e == nil {
			return nil
		}
		s.checked.Add(1)
		return check(*e)
	}
	err := rows.Each(func(p backup.Piece) (err error) {
		if !p.Continues() {
			err = finish()
			e = &expectation{key: string(p.Key), database: shard.DatabaseOf(p.Key), digest: digest{holds: p.Type}, expiresAt: p.ExpiresAt}
			e.after = s.generations.lastWrite(shard.Of(p.Key, s.Shards))
		}
		if p.Type == shard.TypeString {
			e.add(nil, p.Value, 0)
		}
		for _, m := range p.Members() {
			e.addMember(m)
		}
		return err
	})
	return cmp.Or(err, finish())
}

// apply repeats the changes of some entries in the target.
func (s *shardCopy) apply(ctx context.Context, entries []shard.Entry) error {
	r := s.newRound()
	for _, entry := range entries {
		for change := range command.Changes(entry) {
			r.add(s.opsFor(&change)...)
		}
	}
	return r.commit(ctx, func(batch []shard.Op, results []int64, refusal error) error {
		for i, result := range results {
			if batch[i].Kind == shard.OpCheck && result == 0 {
				s.outdated[string(batch[i].Key)] = true
			}
		}
		return insist(batch, results, refusal)
	})
}

// opsFor notes a change, and returns the ops that repeat it.
func (s *shardCopy) opsFor(change *command.Change) []shard.Op {
	s.changes.Add(1)
	ops, repeatable := backup.OpsFor(change)
	if change.Kind == shard.DeleteTag {
		return ops
	}
	key := string(change.Key)
	s.noteRecent(key)
	if partial := !repeatable || ops[0].Kind == shard.OpCheck; !partial {
		delete(s.outdated, key)
	} else if !repeatable || s.outdated[key] {
		s.outdated[key] = true
		return nil
	}
	return ops
}

func (s *shardCopy) noteRecent(key string) {
	share := lastChanges/len(s.shards) + 1
	if len(s.recent) == 2*share {
		s.recent = append(s.recent[:0], s.recent[share:]...)
	}
	s.recent = append(s.recent, key)
}

// copyOutdated takes the target to the point of some newer rows, and the outdated keys from those.
func (s *shardCopy) copyOutdated(ctx context.Context, rows *backup.Rows) error {
	err := s.source.Logs().ReadTo(ctx, s.id, &s.last, rows.Position, func(entries []shard.Entry) error { return s.apply(ctx, entries) })
	if err != nil {
		return err
	}
	r := s.newRound()
	for key := range s.outdated {
		r.add(deletion([]byte(key)))
	}
	if err := r.commit(ctx, insist); err != nil {
		return err
	}
	defer clear(s.outdated)
	return s.store(ctx, rows, func(key []byte) bool { return s.outdated[string(key)] })
}
