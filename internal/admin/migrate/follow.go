package migrate

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// follower keeps Cascade in step with one server.
type follower struct {
	*job
	slots     slotMap
	owned     slotSet
	witnesses *witnesses
	source    caller
	replica   replica
	commands  chan value
	lag       lag
	skew      skew

	at       offset // The end of the last command taken.
	selected rdb.Database
	copiedAt map[string]offset // Of the keys that are ahead of the stream.
	stored   keySet            // The keys whose values in Cascade came from the source.
	recent   recentKeys
	late     lateChanges // Since the last check began.
	removals fieldRemovals

	uncounted uncountedGroups
	// sendsSumsAsHSET is true of the first releases of Redis 7.4 and 8.0, which send HINCRBYFLOAT as an HSET. Here that ends the field's lifetime.
	sendsSumsAsHSET bool
	inDoubt         map[string]struct{} // The hashes in which a field may have lost its lifetime so.
}

var sumsAsHSETVersions = regexp.MustCompile(`^(7\.4\.[0-6]|8\.0\.[0-3])$`)

func (j *job) newFollower(p primary) *follower {
	const parsedAhead = 64
	return &follower{
		job: j, slots: p.slots, owned: p.slots.owned(), witnesses: p.witnesses,
		source: caller{Server: p.Server}, replica: replica{Server: p.Server, guard: guard{source: caller{Server: p.Server}}},
		commands: make(chan value, parsedAhead), copiedAt: map[string]offset{}, stored: keySet{},
		uncounted: uncountedGroups{}, inDoubt: map[string]struct{}{},
	}
}

// run copies the server's snapshot, and then its changes until stop is closed and it has caught up.
func (f *follower) run(ctx context.Context, stop <-chan struct{}) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := f.learnSkew(ctx); err != nil {
		return err
	}
	about, err := f.source.do(ctx, "INFO", "server")
	if err != nil {
		return err
	}
	f.sendsSumsAsHSET = sumsAsHSETVersions.MatchString(infoIn(about)["redis_version"])
	var files [2]*os.File
	for i := range files {
		if files[i], err = namelessFile(); err != nil {
			return err
		}
		defer files[i].Close()
	}
	size, err := f.replica.fetchSnapshot(ctx, files[0])
	if err != nil {
		return err
	}
	f.at, f.replica.commands = offset(f.replica.applied.Load()), &spool{file: files[1], grown: make(chan struct{}, 1), done: ctx.Done()}
	f.lag.note(f.at)
	var helpers sync.WaitGroup
	for _, help := range []func(context.Context) error{f.replica.receive, f.parse, f.watch} {
		helpers.Go(func() { fail(help(ctx)) })
	}
	defer helpers.Wait()
	defer fail(nil)
	summary, err := f.copySnapshot(ctx, io.NewSectionReader(files[0], 0, size), f.skew, f.owned, f.stored)
	if err == nil {
		f.selected = summary.StreamDatabase
		err = cmp.Or(files[0].Truncate(0), f.follow(ctx, stop))
	}
	if err != nil {
		fail(err)
		return context.Cause(ctx)
	}
	return nil
}

func (f *follower) parse(ctx context.Context) error {
	for in := bufio.NewReaderSize(f.replica.commands, chunkBytes); ctx.Err() == nil; {
		command, err := readValue(in)
		if err != nil {
			return err
		}
		select {
		case f.commands <- command:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// watch notes how far the source has come, and fails if its role or its slots change.
func (f *follower) watch(ctx context.Context) (err error) {
	source := caller{Server: f.source.Server}
	for looks := time.Duration(0); err == nil; looks++ {
		var at offset
		if at, err = source.reached(ctx); err != nil {
			return err
		}
		if f.lag.note(at); looks%(reportEvery/lookEvery) == 0 {
			if err = source.checkSlots(ctx, f.slots); err == nil {
				_, err = f.witnesses.look(ctx, &source)
			}
		}
		err = cmp.Or(err, clock.Sleep(ctx, lookEvery))
	}
	return err
}

func (f *follower) follow(ctx context.Context, stop <-chan struct{}) error {
	for f.loading.Add(-1); ; {
		select {
		case first := <-f.commands:
			if err := f.replayFrom(ctx, first); err != nil {
				return err
			}
		case <-stop:
			return f.conclude(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *follower) next(ctx context.Context) (command value, _ error) {
	select {
	case command = <-f.commands:
	case <-ctx.Done():
	}
	return command, ctx.Err()
}

// replayFrom repeats a command, and a round of those that have come behind it.
func (f *follower) replayFrom(ctx context.Context, command value) (err error) {
	r := replay{follower: f, round: f.newRound(), stale: map[string]struct{}{}}
	for end := offset(f.replica.received.Load()); ; {
		f.at += offset(command.size)
		if err = r.take(command); err != nil || f.at >= end || r.round.bytes >= roundBytes {
			break
		}
		if command, err = f.next(ctx); err != nil {
			break
		}
	}
	if err == nil {
		err = r.finish(ctx)
	}
	if err == nil {
		f.replica.applied.Store(int64(f.at))
	}
	return err
}

var errWentBack = errors.New("it has restarted")

// catchUp repeats all that the source has run so far.
func (f *follower) catchUp(ctx context.Context) error {
	end, err := f.source.reached(ctx)
	if err == nil && end < f.at {
		return errWentBack
	}
	for err == nil && f.at < end {
		var first value
		if first, err = f.next(ctx); err == nil {
			err = f.replayFrom(ctx, first)
		}
	}
	return err
}
