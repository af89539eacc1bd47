package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// standing is the node's side of detecting and rebuilding a lost control store.
type standing struct {
	self    placement.Node
	intents folder.Intents // As found at the start.
	stops   shard.Stops    // Likewise.

	lastRunChecked atomic.Bool
	heardStore     atomic.Bool                      // In this run.
	othersLayout   atomic.Pointer[placement.Layout] // See checkHomes.
	homesCheck     singleflight.Group               // See startRevise.

	saving  sync.Mutex // Taken before mu, so that a status never waits for the disk.
	mu      sync.Mutex
	saved   folder.Standing
	trouble string // Why the store cannot be used although it answers.
}

// savedLayout returns the layout that the folder holds for its cluster, or nil.
func (n *node) savedLayout() *placement.Layout {
	var saved placement.Layout
	if json.Unmarshal(n.folder.Layout(), &saved) != nil || saved.Cluster != n.folder.Cluster() {
		return nil
	}
	return &saved
}

// loadStanding comes before Bind, which removes the evidence of a copy. A copied
// folder may belong to a cluster that still runs elsewhere, so it forgets where
// the other nodes are, and dials nobody until its own control store says.
func (n *node) loadStanding(self placement.Node) error {
	intents, lost, err := n.folder.LoadIntents()
	if err != nil {
		return err
	}
	n.seats.changed = make(chan struct{}, 1)
	if n.seats.found, err = n.folder.LoadSeats(); err != nil {
		return err
	}
	if n.standing.stops, err = n.folder.LoadStops(); err != nil {
		return err
	}
	n.standing.mu.Lock()
	n.standing.self, n.standing.saved, n.standing.intents = self, n.folder.Standing(), intents
	n.standing.mu.Unlock()
	if lost || n.folder.Standing() == (folder.Standing{}) && len(n.folder.Boots()) > 0 { // A lost standing may have said so.
		n.noteLostIntents()
	}
	layout := n.savedLayout()
	if layout == nil || !errors.Is(n.folder.Distrusted(), folder.ErrCopied) {
		return nil
	}
	for i := range layout.Nodes {
		other := &layout.Nodes[i]
		if other.Addr, other.RESP, other.HTTP = "", "", ""; other.ID == self.ID {
			*other = self
		}
	}
	layout.Version = max(layout.Version, 1) - 1 // So that the store's copy replaces it.
	encoded, err := json.Marshal(layout)
	if err != nil {
		return err
	}
	return n.folder.SaveLayout(encoded)
}

func (n *node) changeStanding(change func(*folder.Standing)) error {
	s := &n.standing
	s.saving.Lock()
	defer s.saving.Unlock()
	next := s.saved
	if change(&next); next == s.saved {
		return nil
	}
	err := n.folder.SaveStanding(next)
	if err == nil {
		s.mu.Lock()
		s.saved = next
		s.mu.Unlock()
	}
	return err
}

// raiseFloor follows a rebuild. The floor is durable before the node reports it.
func (n *node) raiseFloor(floor shard.Epoch) error {
	if err := n.changeStanding(func(s *folder.Standing) { s.Floor, s.Swaps = floor, 0 }); err != nil {
		return err
	}
	n.engine.step(func(c *core.Core) { c.Seal(floor) })
	n.store.Bind(n.folder.Cluster(), floor)
	return nil
}

// followRebuild first gives the store the node's layout, if the rebuild knew only an older one.
// The node takes no layout from the store until it has raised its floor.
func (n *node) followRebuild(ctx context.Context, store control.StoreState) error {
	if err := n.store.OfferLayout(ctx, store, n.layout.Load(), n.standing.self); err != nil {
		return err
	}
	return n.raiseFloor(store.Floor)
}

// vetStore keeps the node registered with a store that it can believe. While all
// is well it sleeps: every other call to the store checks the same conditions.
func (n *node) vetStore(ctx context.Context, boot shard.BootID) {
	for registered := false; ; {
		store, err := n.store.Vet(ctx, n.settledSelf())
		if errors.Is(err, control.ErrRebuilt) {
			if registered, err = false, n.followRebuild(ctx, store); err == nil {
				n.Logger.Info("the control store was rebuilt", "floor", store.Floor)
				continue
			}
		}
		if errors.Is(err, control.ErrNameTaken) || errors.Is(err, control.ErrTooOld) {
			n.fail(err)
		}
		if err == nil && !registered {
			err = n.register(ctx, boot)
			registered = err == nil
		}
		if n.report(err); err == nil {
			n.standing.heardStore.Store(true)
			select {
			case <-n.store.Alerts():
				continue
			case <-n.displaced:
				registered = false
				continue
			case <-ctx.Done():
			}
		}
		if clock.Sleep(ctx, vetEvery) != nil {
			return
		}
	}
}

// report keeps the last verdict on the store, and logs each new one. A store
// that does not answer gets none.
func (n *node) report(verdict error) {
	trouble := ""
	switch {
	case errors.Is(verdict, control.ErrLost) || errors.Is(verdict, control.ErrWrongCluster):
		trouble = verdict.Error()
	case verdict != nil:
		return
	}
	n.standing.mu.Lock()
	defer n.standing.mu.Unlock()
	if trouble != "" && trouble != n.standing.trouble {
		n.Logger.Error("no sync set can change; check --control, then run `cascade recover`", "reason", trouble, "control", n.Control)
	}
	n.standing.trouble = trouble
}

// keepStanding saves the store's count of swaps, off the path of a failover, and
// records when a new or repaired folder is complete again.
func (n *node) keepStanding(ctx context.Context) {
	for wait := catchUpPoll; clock.Sleep(ctx, wait) == nil; {
		var caughtUp shard.BootID
		if wait = savePoll; !n.reliable() {
			n.engine.step(func(c *core.Core) {
				if c.Proven() {
					caughtUp = c.Self().Boot
				} else {
					wait = catchUpPoll
				}
			})
		}
		floor, swaps := n.store.Swaps()
		err := n.changeStanding(func(s *folder.Standing) {
			s.Left = s.Left && caughtUp == 0
			if s.CaughtUp = cmp.Or(caughtUp, s.CaughtUp); s.Floor == floor {
				s.Swaps = swaps
			}
		})
		if err != nil {
			n.Logger.Warn("cannot save what a rebuild of the control store would need", "error", err)
		}
	}
}

func (n *node) storeStatus() wire.StoreStatus {
	n.standing.mu.Lock()
	trouble, saved := n.standing.trouble, n.standing.saved
	n.standing.mu.Unlock()
	if trouble == "" && n.vouching.holding() {
		trouble = control.ErrUnvouched.Error()
	}
	status := wire.StoreStatus{Trouble: trouble, Intact: n.intact(), Unkept: n.unkept.list(), Unerased: int(n.purges.unerased.Load())}
	status.Whole = status.Intact && saved.CaughtUp == saved.First
	if n.serving.Load() {
		status.Conflicts = n.folder.Overwritten(string(replica.Conflicting))
	}
	return status
}

// intact reports that the folder has lost nothing since it last caught up.
func (n *node) intact() bool {
	n.standing.mu.Lock()
	defer n.standing.mu.Unlock()
	caughtUp := n.standing.saved.CaughtUp
	return caughtUp != 0 && n.folder.Verified(caughtUp)
}

// checked makes a call to the store catch it showing an epoch below one that the
// node had seen before it asked, or other members for an epoch. That includes the epochs in
// the node's log and intents. If the store only hides the later config, the answers come with errHidden.
func (n *node) checked(call configCall) configCall {
	return func(ctx context.Context, batch []shard.Config) ([]shard.Config, error) {
		floor, seen, known := n.store.Floor(), make([]shard.Epoch, len(batch)), make([]shard.Config, len(batch))
		n.engine.step(func(c *core.Core) {
			for i, config := range batch {
				seen[i], known[i] = c.Highest(config.Shard), c.Config(config.Shard)
			}
		})
		charge := func(stored []shard.Config) string {
			for i, config := range stored {
				switch {
				case config.Rivals(known[i]):
					return fmt.Sprintf("it gave epoch %d of shard %d out twice", config.Epoch, config.Shard)
				// A rebuild leaves a shard without a config for a while, but never with an old one.
				case config.Epoch < seen[i] && (config.Epoch != 0 || floor == 0):
					return fmt.Sprintf("it shows epoch %d of shard %d, and %s has seen %d", config.Epoch, config.Shard, n.ID, seen[i])
				}
			}
			return ""
		}
		stored, err := call(ctx, batch)
		if charge(stored) == "" {
			return stored, err
		}
		last, err := n.store.LastConfigs(ctx, shard.IDsOf(batch))
		if err != nil {
			return nil, err
		}
		if reason := charge(last); reason != "" {
			n.store.Accuse(floor, reason)
			return nil, fmt.Errorf("%w: %s", control.ErrLost, reason)
		}
		if n.vouching.hadTime() {
			n.vouching.hold()
		}
		return stored, errHidden
	}
}
