package migrate

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// follower keeps Cascade in step with one server.
type follower struct {
	*job
	slots     slotMap
	witnesses *witnesses // Or nil.
	source    caller
	replica   replica
	commands  chan value
	lag       lag

	at       offset // The end of the last command taken.
	selected rdb.Database
	copiedAt map[string]offset // Of the keys that are ahead of the stream.
	stored   keySet            // The keys whose values in Cascade came from the source.
	recent   recentKeys

	writtenAt    offset         // The end of the last change that cannot have been an expiry.
	deletedUntil shard.WallTime // The latest deadline of a deleted key. The last check starts it anew.
}

func (j *job) newFollower(p primary) *follower {
	const parsedAhead = 64
	return &follower{
		job: j, slots: p.slots, witnesses: p.witnesses, source: caller{Server: p.Server}, replica: replica{Server: p.Server},
		commands: make(chan value, parsedAhead), copiedAt: map[string]offset{}, stored: keySet{},
	}
}

// run copies the server's snapshot, and then its changes until stop is closed and it has caught up.
func (f *follower) run(ctx context.Context, stop <-chan struct{}) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var files [2]*os.File
	for i := range files {
		var err error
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
	if f.selected, err = f.copySnapshot(ctx, io.NewSectionReader(files[0], 0, size), f.stored); err == nil {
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
			if err = source.checkSlots(ctx, f.slots); err == nil && f.witnesses != nil {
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

// conclude catches up, checks the copy, and makes sure that no other server has taken the source's writers.
func (f *follower) conclude(ctx context.Context) error {
	began := time.Now()
	if err := f.catchUp(ctx); err != nil {
		return err
	}
	end := look{f.at, began}
	f.deletedUntil = 0
	err := f.checkRecent(ctx)
	if err == nil && f.witnesses != nil {
		unconfirmed := f.witnesses.confirm(ctx, &f.source, end)
		err = cmp.Or(f.catchUp(ctx), unconfirmed) // A writer that was not stopped may have gone on meanwhile.
	}
	if f.changedLate.Add(int64(len(f.recent.newer))); f.cutsOver {
		return errors.Join(err, f.checkUnwritten(ctx, end.at))
	}
	return err
}

// checkUnwritten fails if a change during the last check cannot have been an expiry. The source sends
// those as deletions, so a deletion is a writer's if the source's own clock has yet to reach the key's deadline.
func (f *follower) checkUnwritten(ctx context.Context, since offset) error {
	if f.writtenAt > since || f.deletedUntil == never {
		return errStillWritten
	} else if f.deletedUntil == 0 {
		return nil
	}
	now, err := f.source.do(ctx, "TIME")
	if err == nil && f.deletedUntil > timeIn(now)+shard.WallTime(expirySlack.Milliseconds()) {
		return errStillWritten
	}
	return err
}

var errStillWritten = errors.New("do not cut over: it was still being written during the last check, and its later writes are not copied; " +
	"import again into an empty cluster, and stop all its writers before the interrupt")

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
	unbounded    bool
}

func (r *recentKeys) add(key []byte) {
	if r.newer == nil || len(r.newer) == keptRecent && !r.unbounded {
		r.newer, r.older = map[string]bool{}, r.newer
	}
	if !r.newer[string(key)] {
		r.newer[string(key)] = true
	}
}

func (r *recentKeys) all() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(r.newer)), maps.Keys(r.older))
	slices.Sort(keys)
	return slices.Compact(keys)
}
