package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// donorRate is the bytes a second that a node gives to snapshots (T5).
	donorRate  = 200 << 20
	donorBurst = 4 << 20
	maxFetches = 4
)

// snapshots gives and takes whole shards, beside the protocol's steps.
type snapshots struct {
	ctx                context.Context
	node               *node
	donor              *transfer.Donor
	slots, urgentSlots chan struct{}
	shrinkSlot         chan struct{}
	moves              *transfer.Throttle // For the copies that arrive here.
	measures           measures
	giving             atomic.Int64 // Snapshots, to other nodes.
	// backups has its own places, so that a client never keeps a node from
	// rebuilding, and it holds no log, since a client asks for no entries.
	backups *transfer.Donor
}

func newSnapshots(ctx context.Context, n *node) *snapshots {
	allow := func(id shard.ID) (ok bool) {
		n.engine.step(func(c *core.Core) { ok = c.CanDonate(id) })
		return ok
	}
	n.slack = n.newSlack()
	n.tasks.Go(func() { n.slack.Run(ctx) })
	n.tasks.Go(func() { n.weighLogs(ctx) })
	budget := rate.NewLimiter(donorRate, donorBurst)
	return &snapshots{
		ctx: ctx, node: n, slots: make(chan struct{}, maxFetches), urgentSlots: make(chan struct{}, maxUrgentFetches),
		shrinkSlot: make(chan struct{}, 1),
		measures:   measures{dueAt: map[shard.ID]shard.Instant{}},
		moves:      transfer.NewThrottle(n.paceOf(n.ID)),
		donor: transfer.NewDonor(transfer.Options{
			Store: n.state, Log: n.log, Hold: n.holdRecent, Budget: budget, Allow: allow, Purged: n.purged, Keeps: n.keepsFiles,
			// Shipped files may be a period and a half old already.
			MaxAge: n.maxSnapshotAge(), MaxShipmentAge: n.purgePeriod(), Renews: true,
		}),
		backups: transfer.NewDonor(transfer.Options{Store: n.state, Budget: budget, Allow: allow, Purged: n.purged, Keeps: n.keepsFiles, MaxAge: 2 * n.purgePeriod()}),
	}
}

func (s *snapshots) donate(conn net.Conn, to shard.NodeID) {
	donor, pace := s.backups, s.node.paceOf(to)
	if to != link.Clients {
		s.giving.Add(1)
		defer s.giving.Add(-1)
		donor, pace = s.donor, s.node.untilHurried(s.sparingReaders(pace))
	}
	// A quiet node has one processor, and commits and reads would wait for each chunk.
	s.node.Threads.Busy(true)
	defer s.node.Threads.Busy(false)
	if err := donor.Serve(s.ctx, conn, pace); err != nil {
		s.node.Logger.Debug("a snapshot was not delivered", "to", to, "error", err)
	}
}

// Fetch implements replica.Snapshots.
func (s *snapshots) Fetch(id shard.ID, donor shard.NodeID, atLeast shard.Position) {
	s.node.tasks.Go(func() {
		err := s.fetch(id, donor, atLeast)
		if err != nil && s.ctx.Err() == nil && !errors.Is(err, errStillNoRoom) {
			s.node.events.add(failedFetch(id, donor, err))
		}
		s.node.engine.step(func(c *core.Core) { c.Fetched(id, err == nil) })
	})
}

func (s *snapshots) fetch(id shard.ID, donor shard.NodeID, atLeast shard.Position) (err error) {
	if err := s.node.giveWay(id, shard.Point{}); err != nil { // It would be downloaded in vain.
		_ = clock.Sleep(s.ctx, keepRetry)
		return err
	}
	if s.node.disk().Space == wire.Exhausted && s.node.shrinks.resting(id, clock.Now()) {
		return errStillNoRoom
	}
	var received atomic.Int64
	ctx, stop := s.whileDonorAnswers(id, &received)
	defer stop()
	free, err := s.takeSlot(ctx, id)
	if err != nil {
		return context.Cause(ctx)
	}
	defer free()
	defer func() { s.makeRoom(ctx, id, donor, err, &received) }()
	disk := s.node.disk()
	if disk.Space == wire.Exhausted {
		return s.shrink(ctx, id, donor, atLeast, &received)
	}
	if s.node.misfits.hopeless(id, disk.Free, clock.Now()) {
		return errStillNoRoom
	}
	if err = s.install(ctx, id, donor, atLeast, &received); err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.node.misfits.note(id, disk.Free, !volume.NoRoom(err), clock.Now())
	s.node.misfits.noteSpeed(id, err)
	return err
}

// method is a way to take a snapshot.
type method struct {
	begin    transfer.Begin
	files    bool
	measures bool // It installs nothing.
}

func (s *snapshots) install(ctx context.Context, id shard.ID, donor shard.NodeID, atLeast shard.Position, count *atomic.Int64) error {
	store := s.node.state
	if s.node.misfits.patchNext(id) {
		return s.download(ctx, id, donor, atLeast, method{begin: store.BeginPatch}, count)
	}
	if store.Position(id) == 0 {
		// A donor does not check the files that it sends. It finds their damage when it is asked for the rows.
		// It also allows more time for those.
		err := s.download(ctx, id, donor, atLeast, method{begin: store.BeginShipment, files: true}, count)
		if !errors.Is(err, state.ErrBadSnapshot) && !errors.Is(err, transfer.ErrTooSlow) {
			return err
		}
	}
	return s.download(ctx, id, donor, atLeast, method{begin: store.BeginInstall}, count)
}

func (s *snapshots) download(ctx context.Context, id shard.ID, donor shard.NodeID, atLeast shard.Position, by method, count *atomic.Int64) error {
	allow := func(next shard.Point) error { return s.node.giveWay(id, next) }
	s.node.Threads.Busy(true)
	defer s.node.Threads.Busy(false)
	began := time.Now()
	received := s.pacer(ctx, id, began, count)
	fetch, deletedSince := transfer.Fetch, began
	if by.files {
		fetch, deletedSince = s.fetchFiles, began.Add(-s.node.maxUnpurged())
	}
	defer s.node.purges.keep(deletedSince)()
	for retries := 0; ; retries++ {
		at, err := fetch(ctx, s.dialer(donor), by.begin, id, atLeast, received, allow)
		if err == nil && !by.measures && s.node.layout.Load().Arriving(id, s.node.ID) && s.node.urgency(id, s.node.ID) != core.Urgent {
			s.fetchPast(id, donor, at, began, count)
		}
		if !errors.Is(err, transfer.ErrBusy) || retries == busyRetries {
			return err
		}
		time.Sleep(rand.N(busyWait))
	}
}

// pacer returns what counts the bytes of a download, and holds it to the pace of moves.
func (s *snapshots) pacer(ctx context.Context, id shard.ID, began time.Time, count *atomic.Int64) func(bytes int) {
	return func(bytes int) {
		count.Add(int64(bytes))
		s.node.snapshotBytes.Add(uint64(bytes))
		if !s.node.hurries(began) {
			_ = s.moves.Wait(ctx, id, bytes) // The context also ends the transfer.
		}
	}
}

// fetchFiles notes how old the deleted rows in the files can be.
func (s *snapshots) fetchFiles(ctx context.Context, dial transfer.Dial, install transfer.Begin,
	id shard.ID, after shard.Position, received func(bytes int), allow func(shard.Point) error,
) (shard.Point, error) {
	at, purged, err := transfer.FetchFiles(ctx, dial, install, id, after, received, allow)
	s.node.purges.noteShipment(purged)
	return at, err
}

func (s *snapshots) dialer(donor shard.NodeID) transfer.Dial {
	return func(ctx context.Context) (net.Conn, error) { return s.node.mesh.DialStream(ctx, donor) }
}

// fetchPast gives a new copy the log before its snapshot. The nodes that have it may be about to go, and change feeds still read it.
func (s *snapshots) fetchPast(id shard.ID, donor shard.NodeID, snapshot shard.Point, began time.Time, count *atomic.Int64) {
	n := s.node
	var config shard.Config
	n.engine.step(func(c *core.Core) { config = c.Config(id) })
	sources := n.layout.Load().PastSources(id, shard.Nodes(config.Members), donor, n.ID)
	var dials []transfer.Dial
	for _, source := range sources {
		dials = append(dials, s.dialer(source))
	}
	// It outlasts the donor, but no write waits for it.
	ctx, stop := untilUrgent(s.ctx, func() core.Urgency { return n.urgency(id, n.ID) })
	defer stop()
	if err := transfer.FetchPast(ctx, dials, n.log, id, snapshot, n.admitPast, s.pacer(ctx, id, began, count)); err != nil && s.ctx.Err() == nil {
		n.Logger.Info("a new copy's log starts at its snapshot", "shard", id, "sources", sources, "reason", err)
	}
}
