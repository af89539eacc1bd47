package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxReplayBytes of log bring a shard's next base forward, since a restore holds the changes since a base in memory.
const maxReplayBytes = 512 << 20

// gapError says why a shard's log does not go on from the archive's last entry.
type gapError struct{ reason string }

func (e gapError) Error() string { return e.reason }

// tracker fetches one shard's bases and entries.
type tracker struct {
	*groupWriter
	id shard.ID

	// A base that only shortens the replay is taken while the log goes on.
	rebasing     sync.WaitGroup
	isRebasing   atomic.Bool
	stopRebasing context.CancelFunc
}

func (t *tracker) run(ctx context.Context) error {
	defer t.abandonBase()
	// Shards get their bases at different times, and not all in the same hour of each day.
	period := min(baseEvery, t.retention)
	period -= rand.N(period / 4)
	for ctx.Err() == nil {
		err := t.poll(ctx, period)
		switch gap, isGap := errors.AsType[gapError](err); {
		case isGap:
			t.abandonBase()
			fmt.Fprintf(t.progress, "ALERT: the archive has a gap in shard %d after %s, as %v; taking a new base\n", t.id, timeText(t.endLog(t.id)), gap)
			continue
		case isDenial(err):
			return err
		case err != nil && ctx.Err() == nil:
			t.complain(fmt.Errorf("archive shard %d: %w", t.id, err))
		}
		_ = clock.Sleep(ctx, time.Until(time.Now().Truncate(pollEvery).Add(pollEvery))) // In step, so that the shards share frames.
	}
	return t.finish(ctx)
}

// finish fetches all that was acknowledged before ctx ended.
func (t *tracker) finish(ctx context.Context) error {
	if _, based := t.tailOf(t.id); based == 0 || t.lostFile(t.id) != "" {
		return fmt.Errorf("shard %d has no base yet; run the command again to go on", t.id)
	}
	ctx, cancel := withGrace(ctx)
	defer cancel()
	_ = clock.Sleep(ctx, longestTrip) // So that the archive covers the moment of the interrupt.
	for {
		end, _ := t.tailOf(t.id)
		if err := t.catchUp(ctx, end, 0); err == nil {
			return nil
		} else if clock.Sleep(ctx, retryPause) != nil {
			return fmt.Errorf("the archive may lack the last writes to shard %d: %w", t.id, err)
		}
	}
}

func (t *tracker) poll(ctx context.Context, basePeriod time.Duration) error {
	end, based := t.tailOf(t.id)
	lost := t.lostFile(t.id)
	switch due := t.now()-based >= millis(basePeriod) || end.Bytes >= maxReplayBytes; {
	case lost != "":
		return gapError{"the storage has lost " + lost}
	case based == 0:
		if err := t.takeBase(ctx, end.Log+1); err != nil {
			return err
		}
		end, _ = t.tailOf(t.id)
	case due && !t.isRebasing.Swap(true):
		t.rebase(ctx, end.Log)
	}
	return t.catchUp(ctx, end, markAge)
}

func (t *tracker) rebase(ctx context.Context, log unbroken) {
	ctx, stop := context.WithCancel(ctx)
	t.stopRebasing = stop
	t.rebasing.Go(func() {
		defer t.isRebasing.Store(false)
		defer stop()
		if err := t.takeBase(ctx, log); err != nil && ctx.Err() == nil {
			t.complain(fmt.Errorf("take a base of shard %d: %w", t.id, err))
			_ = clock.Sleep(ctx, complainEvery)
		}
	})
}

func (t *tracker) abandonBase() {
	if t.stopRebasing != nil {
		t.stopRebasing()
	}
	t.rebasing.Wait()
}

func (t *tracker) takeBase(ctx context.Context, log unbroken) error {
	for _, places := range [...]*semaphore.Weighted{t.places, t.bases} {
		if err := places.Acquire(ctx, 1); err != nil {
			return err
		}
		defer places.Release(1)
	}
	// Nothing is written in the place of a volume that is away.
	if err := t.claim.check(ctx); err != nil {
		return err
	}
	segment, began := t.nextNumber(), t.now()
	part, err := t.saveShard(ctx, t.claim.check, t.archive.store, Part{Shard: t.id, File: baseName(t.group, segment, t.id)}, nil, new(tally))
	if err != nil {
		return err
	}
	from, err := t.askTime(ctx, t.id)
	if err == nil {
		t.addBase(base{Part: *part, Point: part.point, Log: log, Segment: segment, From: from}, began)
	}
	return err
}

// catchUp fetches every entry that had been acknowledged an age ago.
func (t *tracker) catchUp(ctx context.Context, end tail, age time.Duration) error {
	asked := t.now()
	mark := t.router.Do(ctx, &wire.Request{Verb: wire.Get, Shard: t.id, Keys: [][]byte{shard.RestoreLock(t.id, t.shards)}, MaxAge: age}, route.Plan{Timeout: attemptLife})
	if mark.Err != nil {
		return mark.Err
	}
	head := mark.Response.Position
	if head.Generation() > end.Last.Position.Generation() {
		return gapError{"a recovery with a loss, or a restore, has replaced its history"}
	}
	if head < end.Last.Position { // The copy may only be behind the one that gave the last entry.
		if committed, err := t.committed(ctx, t.id); err != nil || committed < end.Last.Position {
			return cmp.Or[error](err, gapError{"its log has gone back"})
		}
	}
	for end.Last.Position < head {
		if err := t.fetchPage(ctx, &end); err != nil {
			return err
		}
	}
	end.Through = max(end.Through, asked-millis(age))
	return t.extend(ctx, t.id, nil, end)
}

// fetchPage moves end over some entries.
func (t *tracker) fetchPage(ctx context.Context, end *tail) error {
	entries, err := t.entriesAfter(ctx, end.Last.Position)
	if err != nil {
		return err
	}
	var page []byte
	latest := t.now() + millis(tolerableSkew)
	for _, e := range entries {
		if !e.Follows(end.Last) {
			return gapError{"another history has taken the place of its log"}
		}
		page = datedEntry{Entry: e, shard: t.id, log: end.Log, date: end.take(e, latest)}.appendTo(page)
	}
	return t.extend(ctx, t.id, page, *end)
}

func (t *tracker) entriesAfter(ctx context.Context, after shard.Position) ([]shard.Entry, error) {
	result := t.router.Do(ctx, &wire.Request{Verb: wire.Follow, Shard: t.id, After: after, MaxAge: shard.MaxAge}, route.Plan{})
	switch {
	case result.Err == nil:
		return result.Response.Entries, nil
	case result.Err.Code == wire.Trimmed:
		return nil, gapError{"no node's log reaches back that far"}
	}
	return nil, result.Err
}
