package migrate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Options say where the keys go.
type Options struct {
	Shards int
	Level  shard.Level // The cluster's, which decides how long a member may be.
	// Commit writes ops that share a shard, once. If they fail as a whole, the error is a *wire.Refusal.
	Commit func(context.Context, []shard.Op) (shard.Outcome, shard.Position, error)
	Dial   func(context.Context) (*cascade.Client, error)
	Now    func() shard.WallTime // By the cluster's clock, which decides what has expired.
	// AskTime reads that clock afresh, from a node that another host agrees with. Only FromServer calls it.
	AskTime func(context.Context) (shard.WallTime, error)

	Database rdb.Database   // The one to copy.
	Into     shard.Database // Where to. It is also that of the client from Dial.
	Progress io.Writer      // Gets a line a second.
	Keys     io.Writer      // Gets a line for each key that is left out or differs.
}

// Result is what an import has done.
type Result struct {
	Keys              int64 // Of the snapshot, stored and read back.
	Expired           int64 // Among those, the ones whose time had passed.
	Changes           int64 // The source's writes after its snapshot.
	ChangedLate       int64 // Keys that the source changed while the import was ending.
	LeftOut           int
	FunctionLibraries int64 // Cascade runs none.
}

// job is what all of an import's sources share.
type job struct {
	Options
	omissions   omissions
	generations generations
	fields      firstDeadlines
	cutsOver    bool // The sources' writers must have stopped by the end.

	compared *meeting // Within the last check.

	loading                                  atomic.Int64 // Sources that have yet to finish their snapshot.
	found, read, checked, expired, libraries atomic.Int64
	changes, changedLate                     atomic.Int64
}

func newJob(o Options, sources int) *job {
	j := &job{Options: o, omissions: omissions{out: o.Keys, named: map[xxh3.Uint128]struct{}{}}}
	j.generations.of = map[shard.ID]shard.Position{}
	j.fields.of = keySet{}
	j.compared = newMeeting(sources)
	j.loading.Store(int64(sources))
	return j
}

func (j *job) result() Result {
	return Result{
		Keys: j.checked.Load(), Expired: j.expired.Load(), Changes: j.changes.Load(), ChangedLate: j.changedLate.Load(),
		LeftOut: j.omissions.count(), FunctionLibraries: j.libraries.Load(),
	}
}

// FromFile imports an RDB file. It writes nothing if that is damaged.
func FromFile(ctx context.Context, path string, o Options) (Result, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return Result{}, err
	case !info.Mode().IsRegular():
		return Result{}, fmt.Errorf("%s is not a plain file, and an RDB file must be read more than once", path)
	case strings.HasSuffix(path, ".base.rdb"): // A Valkey replica takes its primary's snapshot for a base, and does not mark it as one.
		return Result{}, fmt.Errorf("%s: %w", path, rdb.ErrOnlyABase)
	}
	file, err := os.Open(path)
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	j := newJob(o, 1)
	defer j.report(nil)()
	summary, err := j.copySnapshot(ctx, io.NewSectionReader(file, 0, info.Size()), 0, nil, nil)
	if err != nil {
		return j.result(), fmt.Errorf("%s: %w", path, err)
	}
	if expired := j.expired.Load(); expired > 0 && summary.SavedAt != 0 { // Only the operator can tell an old file from a slow clock.
		age := time.Duration(j.Now()-summary.SavedAt) * time.Millisecond
		fmt.Fprintf(j.Progress, "%d keys have expired, and the file says that it was saved %v ago; if it is newer, its server's clock was slow, so import from that server\n",
			expired, age.Truncate(time.Second))
	}
	return j.result(), nil
}

// FromServer imports a live server, or all of its cluster. With follow it goes on with the changes. The end of ctx
// then asks for an orderly end, which takes all that the source had run by that time, unless a snapshot is still being copied.
func FromServer(ctx context.Context, server Server, said Assurance, follow bool, o Options) (Result, error) {
	primaries, err := server.findPrimaries(ctx)
	if err != nil {
		return Result{}, fmt.Errorf("%s: %w", server.Addr, err)
	}
	for i, p := range primaries {
		if primaries[i].witnesses, err = p.findWitnesses(ctx, said, len(primaries) > 1); err != nil {
			return Result{}, fmt.Errorf("%s: %w", p.Addr, err)
		}
	}
	j, stop := newJob(o, len(primaries)), make(chan struct{})
	working, abort := context.WithCancel(context.WithoutCancel(ctx))
	defer abort()
	if j.cutsOver = follow; !follow {
		close(stop)
	}
	defer context.AfterFunc(ctx, func() {
		if follow && j.loading.Load() == 0 {
			close(stop)
		} else {
			abort()
		}
	})()
	sources, running := errgroup.WithContext(working)
	followers := make([]*follower, len(primaries))
	for i, p := range primaries {
		followers[i] = j.newFollower(p)
		sources.Go(func() error {
			if err := followers[i].run(running, stop); err != nil {
				return fmt.Errorf("%s: %w", p.Addr, cmp.Or(working.Err(), err))
			}
			return nil
		})
	}
	defer j.report(followers)()
	err = sources.Wait()
	return j.result(), err
}

// copySnapshot tests a snapshot, stores its keys, and reads them all back.
func (j *job) copySnapshot(ctx context.Context, snapshot *io.SectionReader, skew skew, owned slotSet, stored keySet) (rdb.Summary, error) {
	summary, err := rdb.Check(snapshot)
	if err != nil {
		return summary, err
	}
	eachKey := func(visit rdb.Visitor) error {
		return rdb.Read(snapshot, summary, func(key *rdb.Key) error {
			key.ExpiresAt = skew.move(key.ExpiresAt)
			skew.moveFields(key)
			return visit(key)
		})
	}
	j.found.Add(summary.Keys)
	j.libraries.Store(summary.FunctionLibraries) // A cluster's nodes have the same ones.
	l := loader{round: j.newRound(), stored: stored}
	err = eachKey(func(key *rdb.Key) error {
		if j.read.Add(1); !owned.has(key.Name) {
			return j.omissions.addStray(key.Database, key.Name)
		}
		return l.store(ctx, key)
	})
	if err = cmp.Or(err, l.finish(ctx)); err != nil {
		return summary, err
	}
	now := j.Now()
	differing, err := j.compare(ctx, func(check func(expectation) error) error {
		return eachKey(func(key *rdb.Key) error {
			if !owned.has(key.Name) || j.omissions.has(key.Database, key.Name) {
				return nil
			}
			if j.checked.Add(1); key.ExpiresAt != 0 && key.ExpiresAt <= now {
				j.expired.Add(1)
			}
			return check(expect(key))
		})
	})
	return summary, cmp.Or(err, j.complain(differing))
}
