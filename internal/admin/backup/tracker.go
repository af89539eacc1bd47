package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// maxReplayBytes of log bring a shard's next base forward, since a restore holds the changes since a base in memory.
const maxReplayBytes = 512 << 20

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
		switch gap, isGap := errors.AsType[*feed.GapError](err); {
		case isGap:
			t.abandonBase()
			fmt.Fprintf(t.progress, "ALERT: the archive has a gap in shard %d after %s, as %v; taking a new base\n", t.id, timeText(t.endLog(t.id)), gap.Reason)
			continue
		case isDenial(err):
			return err
		case err != nil && ctx.Err() == nil:
			t.complain(fmt.Errorf("archive shard %d: %w", t.id, err))
		}
		_ = feed.AwaitPoll(ctx, pollEvery)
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
		return &feed.GapError{Shard: t.id, After: end.Last.Position, Reason: "the storage has lost " + lost}
	case based == 0:
		if err := t.takeBase(ctx, end.Log+1); err != nil {
			return err
		}
		end, _ = t.tailOf(t.id)
	case due && !t.isRebasing.Swap(true):
		t.rebase(ctx, end.Log)
	}
	return t.catchUp(ctx, end, feed.MarkAge)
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
	asked, last := t.now(), end.Last
	err := t.logs.CatchUp(ctx, t.id, &last, age, func(entries []shard.Entry) error {
		latest, err := t.latestDate(ctx, t.id, entries)
		if err != nil {
			return err
		}
		var page []byte
		for _, e := range entries {
			page = datedEntry{Entry: e, shard: t.id, log: end.Log, date: end.take(e, latest)}.appendTo(page)
		}
		return t.extend(ctx, t.id, page, end)
	})
	if err != nil {
		return err
	}
	end.Through = max(end.Through, asked-millis(age))
	return t.extend(ctx, t.id, nil, end)
}
