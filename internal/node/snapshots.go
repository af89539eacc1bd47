package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/transfer"
)

const (
	// donorRate is the bytes a second that a node gives to snapshots (T5).
	donorRate  = 200 << 20
	donorBurst = 4 << 20
	moveBurst  = 64 << 10
	maxFetches = 4
	// A busy donor is asked again this often, after a random wait up to busyWait.
	busyRetries = 20
	busyWait    = 200 * time.Millisecond
)

// errHalted ends a newcomer's wait for its turn when the operator pauses.
var errHalted = errors.New("copying is paused")

// snapshots gives and takes whole shards, beside the protocol's steps.
type snapshots struct {
	ctx   context.Context
	node  *node
	donor *transfer.Donor
	slots chan struct{}
	// Paced snapshots come one at a time. Each then leaves its donor's place soon,
	// and can be passed on while the next one comes.
	moveSlot chan struct{}
	moves    *rate.Limiter // Paces the copies that arrive here.
	// backups has its own places, so that a client never keeps a node from
	// rebuilding, and it holds no log, since a client asks for no entries.
	backups *transfer.Donor
}

func newSnapshots(ctx context.Context, n *node) *snapshots {
	allow := func(id shard.ID) (ok bool) {
		n.engine.step(func(c *core.Core) { ok = c.CanDonate(id) })
		return ok
	}
	budget := rate.NewLimiter(donorRate, donorBurst)
	return &snapshots{
		ctx: ctx, node: n, slots: make(chan struct{}, maxFetches),
		moveSlot: make(chan struct{}, 1), moves: rate.NewLimiter(placement.DefaultRate, moveBurst),
		donor:   transfer.NewDonor(transfer.Options{Store: n.state, Log: n.log, Hold: n.log.Hold, Budget: budget, Allow: allow}),
		backups: transfer.NewDonor(transfer.Options{Store: n.state, Budget: budget, Allow: allow}),
	}
}

func (s *snapshots) donate(conn net.Conn, to shard.NodeID) {
	donor := s.donor
	if to == link.Clients {
		donor = s.backups
	}
	// A quiet node has one processor, and commits and reads would wait for each chunk.
	s.node.Threads.Busy(true)
	defer s.node.Threads.Busy(false)
	if err := donor.Serve(s.ctx, conn); err != nil {
		s.node.Logger.Debug("a snapshot was not delivered", "to", to, "error", err)
	}
}

// Fetch implements replica.Snapshots.
func (s *snapshots) Fetch(id shard.ID, donor shard.NodeID, atLeast shard.Position) {
	s.node.tasks.Go(func() {
		err := s.fetch(id, donor, atLeast)
		if err != nil && s.ctx.Err() == nil && !errors.Is(err, errHalted) {
			s.node.events.add(failedFetch(id, donor, err))
		}
		s.node.engine.step(func(c *core.Core) { c.Fetched(id, err == nil) })
	})
}

// pace holds back a snapshot that the planner has caused, and never one that repairs a copy.
func (s *snapshots) pace(id shard.ID, bytes int) {
	if layout := s.node.layout.Load(); layout.Arriving(id, s.node.ID) {
		s.moves.SetLimit(rate.Limit(layout.Policy.Pace()))
		for bytes > 0 && s.moves.WaitN(s.ctx, min(bytes, moveBurst)) == nil {
			bytes -= moveBurst
		}
	}
}

func (s *snapshots) fetch(id shard.ID, donor shard.NodeID, atLeast shard.Position) error {
	slots := s.slots
	if s.node.layout.Load().Arriving(id, s.node.ID) {
		slots = s.moveSlot
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	if s.node.layout.Load().Halted(id, s.node.ID) {
		return errHalted
	}
	s.node.Threads.Busy(true)
	defer s.node.Threads.Busy(false)
	dial := func(ctx context.Context) (net.Conn, error) { return s.node.mesh.DialStream(ctx, donor) }
	received := func(bytes int) {
		s.node.snapshotBytes.Add(uint64(bytes))
		s.pace(id, bytes)
	}
	for retries := 0; ; retries++ {
		at, err := transfer.Fetch(s.ctx, dial, s.node.state, id, atLeast, received)
		if err == nil && s.node.layout.Load().Arriving(id, s.node.ID) {
			// The nodes that have the log may be about to go, and change feeds still read it.
			if err := transfer.FetchPast(s.ctx, dial, s.node.log, id, at, received); err != nil && s.ctx.Err() == nil {
				s.node.Logger.Info("a new copy's log starts at its snapshot", "shard", id, "donor", donor, "reason", err)
			}
		}
		if !errors.Is(err, transfer.ErrBusy) || retries == busyRetries {
			return err
		}
		time.Sleep(rand.N(busyWait))
	}
}
