// Package feed follows the logs of a cluster's shards from outside, for the archiver, the stream of all changes and a
// live copy. Its readers are ordinary clients of the followers, for which no node waits or keeps anything.
//
// A reader polls. It asks how far a shard has come, which is a plain read, and reads the log only if that has grown.
// Each entry must follow from the one before by its hash. See journal/stream-of-changes.md.
package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// MarkAge is that of the read which says how far a shard has come. A smaller one would wake resting copies.
	MarkAge = time.Second
	// PollEvery is how often a stream asks that.
	PollEvery     = 250 * time.Millisecond
	markTimeout   = 3 * time.Second
	accessTimeout = time.Second
	// pagesAtOnce bounds a reader's memory while it is behind in every shard.
	pagesAtOnce = 512
)

// GapError says why a shard's log does not go on from a reader's place. It matches route.Word(wire.Trimmed).
type GapError struct {
	Shard  shard.ID
	After  shard.Position
	Reason string
	// Trimmed says that the history is still the same, so an archive may have what is missing.
	Trimmed bool
}

func (e *GapError) Error() string {
	return fmt.Sprintf("the changes of shard %d do not go on from position %d, as %s", e.Shard, e.After, e.Reason)
}

// Unwrap returns the gap as a failed call.
func (e *GapError) Unwrap() error {
	return &route.Error{Refusal: wire.Refusal{Code: wire.Trimmed, Reason: e.Reason}, Shard: e.Shard}
}

// Outage marks a failure of the cluster that may pass.
type Outage struct{ Err error }

func (o Outage) Error() string { return o.Err.Error() }

// Unwrap returns the failure.
func (o Outage) Unwrap() error { return o.Err }

func failureOf(err *route.Error) error {
	if err.Code == wire.NoAuth || err.Code == wire.NoPerm || errors.Is(err, route.ErrClosed) {
		return err
	}
	return Outage{err}
}

// Logs reads those of one cluster. It is safe for concurrent use.
type Logs struct {
	router   *route.Router
	pages    *semaphore.Weighted
	complain func(error)
}

// New returns the logs of a router's cluster. complain is told of each Outage that is waited out.
func New(router *route.Router, complain func(error)) *Logs {
	return &Logs{router: router, pages: semaphore.NewWeighted(pagesAtOnce), complain: complain}
}

// Taker gets a shard's next entries, which it may keep. If it fails, the reader stays where it was.
type Taker func([]shard.Entry) error

// CheckAccess fails if the token may not read whole shards, which a reader would otherwise learn only at the next write.
// Any node refuses that at once. The answer to an allowed request may wait for a copy that is down, and is not needed.
func (l *Logs) CheckAccess(ctx context.Context) error {
	denied := l.router.Do(ctx, &wire.Request{Verb: wire.Follow, MaxAge: shard.MaxAge}, route.Plan{Timeout: accessTimeout}).Err
	if denied != nil && (denied.Code == wire.NoAuth || denied.Code == wire.NoPerm) {
		return denied
	}
	return nil
}

// head returns a position at or past every write that had been acknowledged an age ago.
func (l *Logs) head(ctx context.Context, id shard.ID, age time.Duration) (shard.Position, error) {
	key := shard.RestoreLock(id, l.router.Layout().Shards()) // A shard that is being restored answers for no other.
	mark := l.router.Do(ctx, &wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{key}, MaxAge: age}, route.Plan{Timeout: markTimeout})
	if mark.Err != nil {
		return 0, failureOf(mark.Err)
	}
	return mark.Response.Position, nil
}

// CatchUp moves last over every entry that had been acknowledged an age ago, and perhaps further. It gives up at an Outage.
func (l *Logs) CatchUp(ctx context.Context, id shard.ID, last *shard.Point, age time.Duration, take Taker) error {
	head, err := l.head(ctx, id, age)
	if err == nil && head < last.Position { // The copy may only be behind the one that gave the last entry.
		head, err = l.head(ctx, id, 0)
	}
	if err != nil {
		return err
	}
	return l.read(ctx, id, last, head, math.MaxUint64, take)
}

// ReadTo moves last exactly to a position that has been committed. It waits out any Outage.
func (l *Logs) ReadTo(ctx context.Context, id shard.ID, last *shard.Point, end shard.Position, take Taker) error {
	return l.Outlast(ctx, func() error { return l.read(ctx, id, last, end, end, take) })
}

// read moves last at least to head, and not past limit.
func (l *Logs) read(ctx context.Context, id shard.ID, last *shard.Point, head, limit shard.Position, take Taker) error {
	switch {
	case head.Generation() > last.Position.Generation():
		return &GapError{Shard: id, After: last.Position, Reason: "a recovery with a loss, or a restore, has replaced its history"}
	case head < last.Position:
		return &GapError{Shard: id, After: last.Position, Reason: "its log has gone back"}
	}
	for last.Position < head {
		if err := l.readPage(ctx, id, last, limit, take); err != nil {
			return err
		}
	}
	return nil
}

func (l *Logs) readPage(ctx context.Context, id shard.ID, last *shard.Point, limit shard.Position, take Taker) error {
	if err := l.pages.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.pages.Release(1)
	result := l.router.Do(ctx, &wire.Request{Verb: wire.Follow, Shard: id, After: last.Position, MaxAge: shard.MaxAge}, route.Plan{})
	switch {
	case result.Err == nil:
	case result.Err.Code == wire.Trimmed:
		return &GapError{Shard: id, After: last.Position, Reason: "no node's log reaches back that far", Trimmed: true}
	default:
		return failureOf(result.Err)
	}
	entries, end := result.Response.Entries, *last
	entries = entries[:min(shard.Position(len(entries)), limit-last.Position)]
	for _, e := range entries {
		if !GoesOn(end, e) {
			return &GapError{Shard: id, After: end.Position, Reason: "another history has taken the place of its log"}
		}
		end = e.Point
	}
	if len(entries) == 0 {
		return nil
	}
	if err := take(entries); err != nil {
		return err
	}
	*last = end
	return nil
}

// GoesOn reports that e is the entry after last. A point without an epoch is only a position, as a read returns one.
func GoesOn(last shard.Point, e shard.Entry) bool {
	if last.Epoch == 0 && last.Position != 0 {
		return e.Position == last.Position+1
	}
	return e.Follows(last)
}

// Follow gives take a shard's entries after last, until ctx ends or there is another error than an Outage.
func (l *Logs) Follow(ctx context.Context, id shard.ID, last shard.Point, take Taker) error {
	for {
		if err := l.Outlast(ctx, func() error { return l.CatchUp(ctx, id, &last, MarkAge, take) }); err != nil {
			return err
		}
		if err := AwaitPoll(ctx, PollEvery); err != nil {
			return err
		}
	}
}

// Outlast repeats an attempt for as long as it meets an Outage.
func (l *Logs) Outlast(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if _, passing := errors.AsType[Outage](err); !passing {
			return err
		}
		if ctx.Err() == nil {
			l.complain(err)
		}
		if err := AwaitPoll(ctx, PollEvery); err != nil {
			return err
		}
	}
}

// AwaitPoll sleeps until the next multiple of a period. So the shards are asked in step, and share frames.
func AwaitPoll(ctx context.Context, period time.Duration) error {
	return clock.Sleep(ctx, time.Until(time.Now().Truncate(period).Add(period)))
}

// EachShard runs a job for all shards at once, until one fails.
func (l *Logs) EachShard(ctx context.Context, job func(context.Context, shard.ID) error) error {
	jobs, ctx := errgroup.WithContext(ctx)
	for id := range shard.ID(l.router.Layout().Shards()) {
		jobs.Go(func() error { return job(ctx, id) })
	}
	return jobs.Wait()
}
