package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// lateChanges is what a source has done during the last check.
type lateChanges struct {
	write        [][]byte // The last command that was no deletion, and so cannot have been an expiry or an eviction.
	deletions    int64
	deletedUntil shard.WallTime // The latest deadline of a deleted key.
	deletedKey   []byte         // That key.
}

// mostChecks bounds the repeats of a last check during which a full source evicts keys.
const mostChecks = 4

// conclude catches up, checks the copy, and makes sure that no other server has taken the source's writers.
// The check lasts until every primary's is over, so that none is written unseen while the others are compared.
func (f *follower) conclude(ctx context.Context) error {
	end, evicting, err := f.check(ctx)
	for checks := 1; err == nil && evicting && checks < mostChecks; checks++ { // The check's own reads take memory, and have now made room.
		end, evicting, err = f.check(ctx)
	}
	if err == nil {
		err = f.checkSkew(ctx)
	}
	if err == nil {
		if err = f.witnesses.confirm(ctx, &f.source, end); err == nil {
			err = f.compared.meet(ctx)
		}
		expired, uncounted := f.countExpiredFields(ctx)
		err = cmp.Or(uncounted, f.catchUp(ctx), f.source.checkSlots(ctx, f.slots), err)
		if f.late.write == nil {
			f.late.write = f.removals.unexplained(expired)
		}
	}
	if f.late.write != nil || f.late.deletions > 0 {
		f.changedLate.Add(int64(len(f.recent.newer)))
	}
	if !f.cutsOver && err != nil {
		return err
	}
	if !f.cutsOver { // Its writers may have gone on during the check.
		return f.restoreLifetimes(ctx)
	}
	written := f.checkUnwritten(ctx)
	if written != nil && evicting {
		written = fmt.Errorf("%w. It also evicts keys, so raise its maxmemory first", written)
	}
	return errors.Join(err, written)
}

// check catches up and compares. It says where the source stood, and whether evictions are all that has kept it from rest since.
func (f *follower) check(ctx context.Context) (end look, evicting bool, _ error) {
	end.when = time.Now()
	before, err := f.source.do(ctx, "INFO", "stats")
	if err == nil {
		f.removals.seen = nil
		f.removals.since, err = f.countExpiredFields(ctx)
	}
	if err == nil {
		err = f.catchUp(ctx)
	}
	if err == nil {
		err = f.recountGroups(ctx)
	}
	if err == nil {
		err = f.restoreLifetimes(ctx)
	}
	if end.at, f.late = f.at, (lateChanges{}); err != nil {
		return end, false, err
	}
	watchedUntil := time.Now().Add(leastWatch)
	if err := f.checkRecent(ctx); err != nil || !f.cutsOver {
		return end, false, err
	}
	if err := cmp.Or(clock.Sleep(ctx, time.Until(watchedUntil)), f.catchUp(ctx)); err != nil {
		return end, false, err
	}
	after, err := f.source.do(ctx, "INFO", "stats")
	rise := func(name string) int64 { return infoIn(after).number(name) - infoIn(before).number(name) }
	evicted := rise("evicted_keys")
	return end, evicted > 0 && f.late.write == nil && f.late.deletions <= evicted+rise("expired_keys"), err
}

// checkUnwritten fails if a change during the last check cannot have been an expiry. The source sends
// those as deletions, so a deletion is a writer's if the source's own clock has yet to reach the key's deadline.
func (f *follower) checkUnwritten(ctx context.Context) error {
	if words := f.late.write; words != nil {
		return stillWritten(words[:min(2, len(words))]...)
	} else if f.late.deletedUntil == 0 {
		return nil
	}
	now, err := f.source.do(ctx, "TIME")
	if err == nil && f.late.deletedUntil > f.skew.move(timeIn(now))+shard.WallTime(expirySlack.Milliseconds()) {
		return stillWritten([]byte("DEL"), f.late.deletedKey)
	}
	return err
}

func stillWritten(words ...[]byte) error {
	return fmt.Errorf("do not cut over: it was still being written during the last check, as by %.100q, and its later writes are not copied; "+
		"import again into an empty cluster, and stop all its writers before the interrupt", words)
}

// checkRecent compares the keys that changed last. One that the source changes again meanwhile cannot be judged.
func (f *follower) checkRecent(ctx context.Context) error {
	keys := slices.DeleteFunc(f.recent.all(), func(key string) bool { return f.omissions.has(f.Database, []byte(key)) })
	differing, err := f.compare(ctx, func(check func(expectation) error) error {
		return f.eachDump(ctx, keys, func(d *dump) error {
			if d.payload == nil {
				return check(expectation{key: string(d.Name)})
			}
			return d.visit(func(key *rdb.Key) error { return check(expect(key)) })
		})
	})
	if f.recent = (recentKeys{unbounded: true}); err == nil {
		err = f.catchUp(ctx)
	}
	if err = cmp.Or(err, f.source.checkSlots(ctx, f.slots)); err != nil {
		return err
	}
	return f.complain(slices.DeleteFunc(differing, func(key string) bool { return f.recent.newer[key] }))
}

// keptRecent is how many of the keys that changed last are compared at the end, at least. All of them would make a cut-over long.
const keptRecent = 10_000

type recentKeys struct {
	newer, older map[string]bool
	unbounded    bool // The comparison is over, and every key that is named from now on counts.
}

// add takes a key that a command has named. Unless the source has held it, it may be Cascade's own, and is not compared.
func (r *recentKeys) add(key []byte, held bool) {
	if r.newer == nil || len(r.newer) == keptRecent && !r.unbounded {
		r.newer, r.older = map[string]bool{}, r.newer
	}
	if !r.newer[string(key)] && (held || r.unbounded) {
		r.newer[string(key)] = true
	}
}

func (r *recentKeys) all() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(r.newer)), maps.Keys(r.older))
	slices.Sort(keys)
	return slices.Compact(keys)
}
