package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A deleted row leaves the state in the next purge, and the log in the one after, so that
// feeds and followers keep a past. The last share of the time is for the work itself.
const purgesPerPromise = 3

func (n *node) eraseWithin() time.Duration { return cmp.Or(n.EraseWithin, DefaultEraseWithin) }

func (n *node) purgePeriod() time.Duration { return n.eraseWithin() / purgesPerPromise }

func (n *node) purgePoll() time.Duration { return min(n.purgePeriod()/10, maxPurgePoll) }

// maxUnpurged is the greatest age of the deleted rows in files that are sent whole.
func (n *node) maxUnpurged() time.Duration { return n.purgePeriod() * 3 / 2 }

// maxSnapshotAge ends a snapshot for another node. The log that it holds stays for a period more.
func (n *node) maxSnapshotAge() time.Duration { return n.purgePeriod() * 3 / 2 }

// dateBefore returns the date of an entry that surely has an age, in milliseconds.
func (n *node) dateBefore(age time.Duration) int64 {
	return int64(n.engine.time.span().Earliest) - age.Milliseconds()
}

// hurries reports that a snapshot must drop its pace, so as to finish before its donor has to erase what it holds.
func (n *node) hurries(began time.Time) bool { return time.Since(began) > n.purgePeriod()/2 }

// untilHurried is a pace for a snapshot that begins now.
func (n *node) untilHurried(pace transfer.Pace) transfer.Pace {
	began := time.Now()
	return func(id shard.ID) int64 {
		if own := pace(id); own == transfer.Urgent || !n.hurries(began) {
			return own
		}
		return 0
	}
}

// purges is how far the node has come in erasing.
type purges struct {
	mu    sync.Mutex
	saved folder.Purge
	// past is the date of the oldest entry that has come with a moved copy, and is not yet in saved.
	past time.Time
	// shipped is the same for saved.Shipped.
	shipped time.Time
	// kept has, for each snapshot that is being given or taken, the time since which its files may hold what was deleted.
	kept []time.Time
	// unerased counts the files for the operator that are older than Options.EraseWithin.
	unerased atomic.Int64
}

// earliest takes the zero time for none.
func earliest(times ...time.Time) (first time.Time) {
	for _, t := range times {
		if first.IsZero() || !t.IsZero() && t.Before(first) {
			first = t
		}
	}
	return first
}

// erasedUntil returns the time before which all that was deleted has left the disk, or zero.
func (p *purges) erasedUntil() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.saved.ErasedUntil.IsZero() {
		return time.Time{}
	}
	return earliest(p.saved.ErasedUntil, p.past, earliest(p.saved.Pasts[:]...), p.shipped, p.saved.Shipped, earliest(p.kept...))
}

func (p *purges) noteShipment(purged time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shipped = earliest(p.shipped, purged)
}

// purged is for transfer.Options. A receiver keeps the files for up to a period, or hands them on.
func (n *node) purged() (until time.Time, overdue bool) {
	p := &n.purges
	p.mu.Lock()
	defer p.mu.Unlock()
	until = earliest(p.saved.Began, p.saved.Shipped, p.shipped)
	return until, time.Since(until) > n.maxUnpurged()
}

// publish adds the pasts and shipments that have come since its last call to a record, and makes that the current one.
func (p *purges) publish(record folder.Purge) folder.Purge {
	p.mu.Lock()
	defer p.mu.Unlock()
	record.Pasts[0], record.Shipped = earliest(record.Pasts[0], p.past), earliest(record.Shipped, p.shipped)
	p.saved, p.past, p.shipped = record, time.Time{}, time.Time{}
	return record
}

// admitPast reports whether an entry from before a new copy's snapshot may go into the log. It stays there for
// up to a period and a half, so it must be no older than the period that feeds are promised.
func (n *node) admitPast(e shard.Entry) bool {
	date := time.UnixMilli(int64(e.Date()))
	if time.Since(date) > n.purgePeriod() {
		return false
	}
	n.purges.mu.Lock()
	defer n.purges.mu.Unlock()
	n.purges.past = earliest(n.purges.past, date)
	return true
}

// lastOutdated returns the last of some entries that is older than Options.EraseWithin, or zero. A log can
// hold such entries after a stop, on a full disk, or if they came late.
func (n *node) lastOutdated(entries []shard.Entry) (last shard.Position) {
	limit := n.dateBefore(n.eraseWithin())
	for _, e := range entries {
		if date := int64(e.Date()); date >= limit {
			break
		} else if date != 0 {
			last = e.Position
		}
	}
	return last
}

// purgeInTurn keeps the promise of Options.EraseWithin. The folder remembers the last purge,
// so restarts put none off.
func (n *node) purgeInTurn(ctx context.Context) {
	period, poll := n.purgePeriod(), n.purgePoll()
	insist := func(step func() error) {
		for ctx.Err() == nil {
			err := step()
			if err == nil || ctx.Err() != nil {
				return
			}
			n.Logger.Warn("cannot erase deleted data from the disk; trying again", "error", err)
			_ = clock.Sleep(ctx, poll)
		}
	}
	var last folder.Purge
	insist(func() (err error) {
		if last, err = n.folder.LoadPurge(); err != nil && !errors.Is(err, device.ErrBadSector) || !last.Began.IsZero() {
			return err
		}
		last.Began = time.Now().Add(-rand.N(period / 2)) // The copies of a shard should not all rewrite their files together.
		return n.folder.SavePurge(last)
	})
	// turnLog drops the log up to an earlier seal, and puts a new seal in its place.
	turnLog := func(record *folder.Purge, seal *replica.Mark) {
		insist(n.state.Flush)
		insist(func() error { return n.log.Forget(ctx, *seal) })
		opened := max(record.Sealed, record.HalfwaySealed)
		insist(func() (err error) {
			*seal, err = n.log.Seal(ctx)
			return err
		})
		record.Pasts[0] = earliest(record.Pasts[0], n.oldestEntry(opened)) // It may have been held, or have come late.
		record.Pasts = [...]time.Time{{}, record.Pasts[0], record.Pasts[1]}
	}
	passed := func(span time.Duration, from time.Time) bool {
		since := time.Since(from)
		return since >= span || since < 0 // The clock may have been set back.
	}
	n.awaitFirstProofs(ctx, min(poll, 2*shard.MaxAge))
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, poll) {
		n.purges.unerased.Store(int64(len(n.folder.OverwrittenBefore("", time.Now().Add(-n.eraseWithin())))))
		next := n.purges.publish(last)
		switch {
		case passed(period, last.Began):
			if next.Began = time.Now(); last.Sealed != 0 {
				next.ErasedUntil = n.fedUntil(last.ErasedUntil, last.Began)
			}
			turnLog(&next, &next.Sealed)
			insist(func() error { return n.state.Expunge(ctx) })
			next.Shipped = time.Time{}
			n.removeUncompared(earliest(last.Began, next.Began.Add(-period))) // The clock may have been set back.
		case passed(period/2, last.Began) && passed(period, last.HalfwayAt):
			next.HalfwayAt = time.Now()
			turnLog(&next, &next.HalfwaySealed)
		case !next.Shipped.IsZero() && passed(2*period, next.Shipped): // They were slow to come, and cannot wait for the next purge.
			insist(func() error { return n.state.Expunge(ctx) })
			next.Shipped = time.Time{}
		}
		if next != last && ctx.Err() == nil {
			last = n.purges.publish(next)
			insist(func() error { return n.folder.SavePurge(last) })
		}
	}
}
