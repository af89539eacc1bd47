package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const storeTries = 4

// Options says what to recover.
type Options struct {
	Control []string
	Cluster shard.ClusterID // If set, the control store must hold this cluster.
	Shards  []shard.ID      // Empty means every shard that waits.
	// Stopped says that every node that does not answer is stopped.
	Stopped bool
	// NoOtherNodes says that no shard has had a node that its remaining ones have not heard of.
	NoOtherNodes bool
	// Confirmed implies Stopped, and says that a loss is accepted. Without it, Run changes
	// only what loses nothing.
	Confirmed bool
	Wait      time.Duration // For the shards to take writes afterwards.
	Out       io.Writer

	Credentials *auth.Credentials // A server's, or nil for an open cluster.
}

type rescuer struct {
	Options
	store  *control.Client
	router *route.Router

	restart control.Restart // As it was found.
	origin  control.Origin
	waived  bool
	rebuilt []shard.Config
	before  map[shard.ID]evidence // What each was rebuilt from.
	lossy   []shard.Config        // What a rebuild stores once a loss is accepted.
}

// Outcome counts the shards that Run dealt with.
type Outcome struct {
	Rebuilt  int  // Their configs were restored to a lost control store.
	Proposed int  // They have no member that is known to be intact.
	Waived   bool // Sync sets may change without the nodes that have not vouched for the store.
}

// Run rebuilds a lost control store, as far as that loses nothing. It then shows
// how the waiting shards would be recovered and, if that is confirmed, recovers them.
func Run(ctx context.Context, o Options) (Outcome, error) {
	r := &rescuer{Options: o, before: map[shard.ID]evidence{}}
	defer r.close()
	if err := r.connect(ctx); err != nil {
		return Outcome{}, err
	}
	unsafe, err := r.rebuildConfigs(ctx)
	if err == nil && r.router.Layout().Basis != 0 {
		_, err = insist(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, r.store.FinishRebuild(ctx) })
	}
	if err == nil && len(r.rebuilt) > 0 {
		if err = r.awaitWritable(ctx, r.rebuilt); err == nil {
			r.audit(ctx)
		}
	}
	outcome := Outcome{Rebuilt: len(r.rebuilt)}
	if err != nil {
		return outcome, errors.Join(err, unsafe)
	}
	var unvouched error
	if waiting := r.unvouched(survey.All(ctx, r.router)); waiting && o.Confirmed {
		if err := r.waiveVouching(ctx); err != nil {
			return outcome, err
		}
		outcome.Waived = true
	} else if waiting {
		unvouched = r.awaitVouches(ctx)
	}
	proposals, hopeless, err := r.settled(ctx)
	if err != nil {
		return outcome, errors.Join(err, unvouched)
	}
	for _, p := range proposals {
		p.Print(o.Out)
	}
	if outcome.Proposed = len(proposals); o.Confirmed && len(proposals) > 0 {
		err = r.promote(ctx, proposals)
	}
	return outcome, errors.Join(err, unsafe, hopeless, unvouched)
}

// unvouched reports that a swap, on a node of the shards in question, waits for nodes which may be gone (S10).
func (r *rescuer) unvouched(answers *survey.Survey) bool {
	if !r.restart.InQuestion() { // A rebuild ends every such wait, and the nodes still report theirs for a moment.
		return false
	}
	for node, status := range answers.Status {
		holds := func(id shard.ID) bool { return answers.Copy(node, id) != nil }
		if wire.SameCause(status.Store.Trouble, control.ErrUnvouched.Error()) && (len(r.Shards) == 0 || slices.ContainsFunc(r.Shards, holds)) {
			return true
		}
	}
	return false
}

// awaitVouches gives nodes that have just started time to vouch, and returns what an operator can do if swaps still wait.
func (r *rescuer) awaitVouches(ctx context.Context) error {
	for deadline := time.Now().Add(settleTime); ; {
		answers := survey.All(ctx, r.router)
		if !r.unvouched(answers) {
			return nil
		}
		if time.Now().After(deadline) {
			return adviseOnVouches(answers)
		}
		if err := clock.Sleep(ctx, writablePoll); err != nil {
			return err
		}
	}
}

// waiveVouching lets the swaps of the shards in question go ahead without those nodes.
func (r *rescuer) waiveVouching(ctx context.Context) (err error) {
	which := "Sync sets"
	if len(r.Shards) == 0 {
		err = r.store.WaiveVouching(ctx)
	} else {
		which, err = "The sync sets of "+survey.Named("shard", r.Shards), r.store.WaiveShards(ctx, r.Shards)
	}
	if err != nil {
		return fmt.Errorf("%w; run this again", err)
	}
	r.waived = true
	fmt.Fprintln(r.Out, which, "may change again. If the control store was rolled back, writes may be lost.")
	return nil
}

func (r *rescuer) connect(ctx context.Context) (err error) {
	if r.store, err = control.Dial(control.Options{Endpoints: r.Control, Credentials: r.Credentials}); err != nil {
		return err
	}
	if err := r.resetStore(ctx); err != nil {
		return err
	}
	found, err := insist(ctx, r.store.StoreState)
	if err != nil {
		return fmt.Errorf("%w; check --control", err)
	}
	r.store.Bind(cmp.Or(r.Cluster, found.Cluster), found.Floor)
	layout, err := insist(ctx, r.store.Layout)
	if err != nil {
		return fmt.Errorf("%w; check --control", err)
	}
	if r.restart, err = insist(ctx, r.store.LastRestart); err != nil {
		return err
	}
	if layout == nil {
		return errors.New("the cluster has not placed its shards yet, so there is nothing to recover")
	}
	for _, id := range r.Shards {
		if int(id) >= layout.Shards() {
			return fmt.Errorf("there is no shard %d; the cluster has %d", id, layout.Shards())
		}
	}
	r.router = route.New(layout, route.Options{Credentials: r.Credentials, Operator: true})
	return nil
}

func (r *rescuer) close() {
	if r.store != nil {
		r.store.Close()
	}
	if r.router != nil {
		r.router.Close()
	}
}

// settled returns proposals for the shards that look the same before and after
// settleTime, and in hopeless the waiting shards that cannot have one.
func (r *rescuer) settled(ctx context.Context) (proposals []Proposal, hopeless, err error) {
	before, hopeless, err := r.assess(ctx)
	if len(before) == 0 {
		return nil, hopeless, err
	}
	fmt.Fprintf(r.Out, "Shards without a running member: %d. Giving them %v to recover by themselves.\n", len(before), settleTime)
	if err := clock.Sleep(ctx, settleTime); err != nil {
		return nil, nil, err
	}
	after, hopeless, err := r.assess(ctx)
	for _, p := range after {
		i := slices.IndexFunc(before, func(q Proposal) bool { return q.Stored.Shard == p.Stored.Shard })
		if i >= 0 && before[i].same(p) {
			proposals = append(proposals, p)
		} else {
			hopeless = errors.Join(hopeless, fmt.Errorf("shard %d is still changing; run this again", p.Stored.Shard))
		}
	}
	return proposals, hopeless, err
}

// readConfigs returns the stored configs of the shards in question.
func (r *rescuer) readConfigs(ctx context.Context) ([]shard.Config, error) {
	ids := slices.Compact(slices.Sorted(slices.Values(r.Shards)))
	if len(ids) == 0 {
		for id := range r.router.Layout().Shards() {
			ids = append(ids, shard.ID(id))
		}
	}
	return insist(ctx, func(ctx context.Context) ([]shard.Config, error) { return r.store.LastConfigs(ctx, ids) })
}

func (r *rescuer) assess(ctx context.Context) (proposals []Proposal, hopeless, err error) {
	// The configs are read first, so that any change after it fails the swap.
	configs, err := r.readConfigs(ctx)
	if err != nil {
		return nil, nil, err
	}
	answers := survey.All(ctx, r.router)
	for _, stored := range configs {
		if slices.ContainsFunc(r.rebuilt, func(c shard.Config) bool { return c.Shard == stored.Shard }) {
			continue
		}
		if stored.Epoch == 0 { // rebuildConfigs has said why. Show what a loss would mean.
			i := slices.IndexFunc(r.lossy, func(c shard.Config) bool { return c.Shard == stored.Shard })
			if i < 0 {
				continue
			}
			stored = r.lossy[i]
		}
		switch p, err := Assess(answers, stored); {
		case err == nil:
			if r.restart.InQuestion() {
				p.outrunSilent()
			}
			proposals = append(proposals, p)
		case !errors.Is(err, ErrNotWaiting):
			hopeless = errors.Join(hopeless, err)
		case len(r.Shards) > 0 && !r.waived:
			return nil, nil, err
		}
	}
	return proposals, hopeless, ctx.Err()
}

func (r *rescuer) promote(ctx context.Context, proposals []Proposal) error {
	overrides := make([]control.Override, len(proposals))
	for i, p := range proposals {
		overrides[i] = control.Override{Stored: p.Stored.Epoch, Next: p.Next}
	}
	stored, err := insist(ctx, func(ctx context.Context) ([]shard.Config, error) { return r.store.OverrideConfigs(ctx, overrides) })
	if err != nil {
		return fmt.Errorf("some shards may have been promoted; run this again: %w", err)
	}
	var promoted []shard.Config
	var ids []shard.ID
	for i, config := range stored {
		if config.Generation >= overrides[i].Next.Generation {
			promoted, ids = append(promoted, config), append(ids, config.Shard)
		} else {
			err = errors.Join(err, fmt.Errorf("shard %d changed meanwhile, and was left alone", config.Shard))
		}
	}
	// Their next swaps must not wait for the nodes that have just been given up.
	err = errors.Join(err, r.store.WaiveShards(ctx, ids))
	return errors.Join(err, r.awaitWritable(ctx, promoted))
}

func (r *rescuer) awaitWritable(ctx context.Context, promoted []shard.Config) error {
	ctx, cancel := context.WithTimeout(ctx, r.Wait)
	defer cancel()
	for waiting := slices.Clone(promoted); ; {
		answers := survey.All(ctx, r.router)
		waiting = slices.DeleteFunc(waiting, func(c shard.Config) bool {
			return answers.Writable(c.Shard) && answers.Config(c.Shard).Epoch >= c.Epoch
		})
		if len(waiting) == 0 {
			printRecovered(r.Out, r.refusals(ctx, answers, promoted))
			return nil
		}
		if clock.Sleep(ctx, writablePoll) != nil {
			return fmt.Errorf("%d of %d promoted shards take no writes yet, shard %d among them; they carry on, and \"cascade status\" shows them",
				len(waiting), len(promoted), waiting[0].Shard)
		}
	}
}

// insist repeats a call to the store, which may be electing a leader.
func insist[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	for try := 1; ; try++ {
		result, err := call(ctx)
		if err == nil || try == storeTries || clock.Sleep(ctx, storePause) != nil {
			return result, err
		}
	}
}
