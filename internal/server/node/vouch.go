package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

var errNotIntact = errors.New("the folder may have lost what this node would vouch for")

// vouching is a node's part in rule S10: a store that has restarted may have gone
// back, and takes a shard's swap only once enough of its nodes have found that it did not.
type vouching struct {
	mu      sync.Mutex
	restart control.Restart // It changes only within a step.
	heardAt time.Time
	vouches shard.Vouches // For that restart, as last read.
	waived  []shard.ID    // By an operator, likewise.
	heldAt  time.Time     // When a swap was last held back after the grace.
	unnamed bool          // The node has compared the store since that restart, and could speak for no run.
}

func (v *vouching) noteRuns(restart control.Restart, runs []shard.BootID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if restart == v.restart {
		v.unnamed = runs == nil
	}
}

func (v *vouching) owesRuns(restart control.Restart) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return restart == v.restart && v.unnamed
}

func (v *vouching) last() control.Restart {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.restart
}

// holding reports that a swap waits for nodes that may not come.
func (v *vouching) holding() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.heldAt) < heldLife
}

// hadTime reports that every node which can reach the store has heard of its restart.
func (v *vouching) hadTime() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.restart.InQuestion() && time.Since(v.heardAt) > control.VouchGrace
}

// hold notes that a shard waits for nodes to vouch, and reports whether those have had their time.
func (v *vouching) hold() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	late := time.Since(v.heardAt) > control.VouchGrace
	if late {
		v.heldAt = time.Now()
	}
	return late
}

func (v *vouching) hear(c *core.Core, restart control.Restart) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if restart != v.restart {
		v.restart, v.heardAt, v.vouches, v.waived, v.unnamed = restart, time.Now(), shard.Vouches{}, nil, false
		c.StoreRestarted(shard.Restart(restart))
	}
}

// vouchForStore compares the store with what the node has seen, after each restart.
func (n *node) vouchForStore(ctx context.Context) {
	vouched, stopNaming := control.NoRestart, func() {}
	n.store.WatchRestarts(ctx, func(restart control.Restart) error {
		n.engine.step(func(c *core.Core) { n.vouching.hear(c, restart) })
		if !restart.InQuestion() || restart == vouched {
			return nil
		}
		intact := n.reliable()
		stored, err := n.readHeld(ctx)
		if err != nil {
			return err
		}
		if err := n.checkLastRun(ctx); err != nil {
			return err
		}
		named, err := n.nameRuns(ctx, restart, stored, nil)
		if err != nil {
			return err
		}
		if !intact || !n.reliable() {
			return errNotIntact
		}
		if err := n.store.Vouch(ctx, restart, n.ID); err != nil {
			return err
		}
		vouched = restart
		stopNaming()
		naming, cancel := context.WithCancel(ctx)
		stopNaming = cancel
		n.tasks.Go(func() { n.keepNamingRuns(naming, restart, stored, named) })
		// This spares the next failover a trip to the store.
		n.tasks.Go(func() { _ = clock.Sleep(ctx, control.VouchGrace) == nil && n.readVouchers(ctx, restart, stored) == nil })
		return nil
	})
}

// readHeld returns the stored configs of all this node's shards.
func (n *node) readHeld(ctx context.Context) ([]shard.Config, error) {
	var held []shard.Config
	for _, id := range n.layout.Load().ShardsOf(n.ID) {
		held = append(held, shard.Config{Shard: id})
	}
	return n.checked(n.readConfigs)(ctx, held)
}

// nameRuns tells the store for which of its runs the node speaks, unless those are the named ones. It returns those that now are,
// or nil if it can speak for none.
func (n *node) nameRuns(ctx context.Context, restart control.Restart, stored []shard.Config, named []shard.BootID) ([]shard.BootID, error) {
	var runs []shard.BootID
	n.engine.step(func(c *core.Core) { runs = c.Runs(stored) })
	if n.vouching.noteRuns(restart, runs); runs == nil || slices.Equal(runs, named) {
		return runs, nil
	}
	if err := n.store.NameRuns(ctx, restart, n.ID, runs); err != nil {
		return named, err
	}
	return runs, nil
}

// keepNamingRuns follows a process that draws a new boot, or that was unsure of an absence or of a swap when it vouched.
func (n *node) keepNamingRuns(ctx context.Context, restart control.Restart, stored []shard.Config, named []shard.BootID) {
	for clock.Sleep(ctx, control.VouchGrace) == nil {
		if named == nil { // A later config settles that swap.
			later, err := n.checked(n.readConfigs)(ctx, stored)
			if err != nil {
				continue
			}
			stored = later
		}
		named, _ = n.nameRuns(ctx, restart, stored, named) // The next turn repeats a failure.
	}
}

// readVouchers finds out which members of these configs have vouched, and which of the followers that their swaps wait for.
func (n *node) readVouchers(ctx context.Context, restart control.Restart, configs []shard.Config) error {
	nodes := map[shard.NodeID]bool{}
	n.engine.step(func(c *core.Core) {
		for _, config := range configs {
			for _, node := range slices.Concat(shard.Nodes(config.Members), c.Corroborators(config.Shard)) {
				nodes[node] = true
			}
		}
	})
	found, err := n.store.Vouchers(ctx, restart, slices.Sorted(maps.Keys(nodes)))
	if err != nil {
		return err
	}
	v := &n.vouching
	v.mu.Lock()
	defer v.mu.Unlock()
	if restart == v.restart {
		v.vouches.Nodes = slices.Compact(slices.Sorted(slices.Values(append(found.Nodes, v.vouches.Nodes...))))
		v.vouches.Runs = append(slices.DeleteFunc(v.vouches.Runs, func(m shard.Member) bool { return nodes[m.Node] }), found.Runs...)
	}
	return nil
}

// readWaivers finds out for which shards an operator has accepted a loss. It spares an ordinary failover the call.
func (n *node) readWaivers(ctx context.Context, restart control.Restart) error {
	v := &n.vouching
	if !v.holding() {
		return nil
	}
	waived, err := n.store.Waived(ctx, restart)
	v.mu.Lock()
	defer v.mu.Unlock()
	if restart == v.restart && err == nil {
		v.waived = waived
	}
	return err
}

// swapConfigs sends the swaps that S10 allows. The core repeats the others.
func (n *node) swapConfigs(ctx context.Context, batch []shard.Config) ([]shard.Config, error) {
	restart, allowed, unvouched := n.sift(batch)
	if len(unvouched) > 0 {
		if err := n.awaitVouches(ctx, restart, batch, unvouched); err != nil {
			return nil, err
		}
		restart, allowed, unvouched = n.sift(batch)
	}
	var held error
	if len(unvouched) > 0 && n.vouching.hold() {
		held = control.ErrUnvouched
	}
	from := make([]shard.Config, len(allowed))
	for i, swap := range allowed {
		from[i] = swap.From
	}
	began := time.Now()
	stored, err := n.checked(func(ctx context.Context, _ []shard.Config) ([]shard.Config, error) {
		return n.store.SwapConfigs(ctx, restart, allowed)
	})(ctx, from)
	if took := time.Since(began); err == nil && took >= slowSwap {
		n.Logger.Info("waited for the control store to change sync sets", "shards", len(allowed), "took", took.Round(time.Millisecond))
	}
	// A swap may settle the one that left the node unsure. Its successor needs the run's name, so that comes before the config takes effect.
	if err == nil && len(allowed) > 0 && n.vouching.owesRuns(restart) {
		if later, err := n.readHeld(ctx); err == nil {
			_, _ = n.nameRuns(ctx, restart, later, nil) // keepNamingRuns repeats a failure.
		}
	}
	return stored, errors.Join(err, held)
}

// awaitVouches returns once the store has told who has vouched, or sooner if the nodes' own answers let the whole
// batch go ahead. After a loss of all power those are on their way, and only they can.
func (n *node) awaitVouches(ctx context.Context, restart control.Restart, batch, unvouched []shard.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read := make(chan error, 1)
	n.tasks.Go(func() { read <- errors.Join(n.readVouchers(ctx, restart, unvouched), n.readWaivers(ctx, restart)) })
	held := func(some []shard.Config) bool {
		_, _, left := n.sift(some)
		return len(left) > 0
	}
	// One shard stands for its cohort, since judging a large group's answers is costly.
	first := slices.IndexFunc(batch, func(next shard.Config) bool { return next.Shard == unvouched[0].Shard })
	for {
		select {
		case err := <-read:
			return err
		case <-time.After(callGap):
		}
		if !held(batch[first : first+1]) {
			if !held(batch) {
				return nil
			}
			return <-read
		}
	}
}

// sift returns the swaps that may go ahead for as long as restart is the last, and the
// configs that the others are from.
func (n *node) sift(batch []shard.Config) (restart control.Restart, allowed []control.Swap, unvouched []shard.Config) {
	n.engine.step(func(c *core.Core) {
		v := &n.vouching
		v.mu.Lock()
		defer v.mu.Unlock()
		restart = v.restart
		for _, next := range batch {
			switch from := c.Config(next.Shard); {
			case !c.Proposes(next):
			case !restart.InQuestion() || slices.Contains(v.waived, next.Shard) || c.Vouched(next, v.vouches):
				allowed = append(allowed, c.Swap(next))
			default:
				unvouched = append(unvouched, from)
			}
		}
	})
	return restart, allowed, unvouched
}
