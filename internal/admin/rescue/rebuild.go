package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// epochGap is how far a rebuild skips, at least. The lost store would have had
	// to take this many swaps of one shard unseen by every node that answers.
	epochGap = 1_000_000
	// floorStep is how many such gaps one floor lies above the last.
	floorStep = 2
	maxAsking = 256
)

// resetStore gives an emptied or doubted store the nodes' cluster id and layout,
// and a floor above every epoch. It leaves any other store alone.
func (r *rescuer) resetStore(ctx context.Context) error {
	found, err := insist(ctx, r.store.StoreState)
	if err != nil {
		return fmt.Errorf("%w; check --control", err)
	}
	if found.Placed && found.Doubt == "" {
		return nil
	}
	if err := clock.Sleep(ctx, strayTime); err != nil {
		return err
	}
	if found.Cluster == "" { // A store that had only just started has drawn an id by now.
		if found, err = insist(ctx, r.store.StoreState); err != nil {
			return err
		}
	}
	strays, err := insist(ctx, r.store.Strays)
	if err != nil {
		return err
	}
	if found.Placed {
		r.Cluster = cmp.Or(r.Cluster, found.Cluster)
	}
	for _, stray := range strays {
		if r.Cluster == "" && stray.Cluster != strays[0].Cluster {
			return errors.New("nodes of several clusters use this control store; name a node of the right one with --addr")
		}
	}
	strays = slices.DeleteFunc(strays, func(s control.Stray) bool { return r.Cluster != "" && s.Cluster != r.Cluster })
	if len(strays) == 0 {
		return errors.New("the control store holds no usable cluster, and no node has asked it for one; start the nodes")
	}
	stored, err := insist(ctx, r.store.LastLayout)
	if err != nil {
		return err
	}
	layout, newest, err := chooseLayout(stored, strays, r.layoutsOf(ctx, strays))
	if err != nil {
		return err
	}
	nodes := make([]placement.Node, len(strays))
	for i, stray := range strays {
		nodes[i] = stray.Node
	}
	everyone, _ := placement.Admit(layout, nodes...)
	answers := r.survey(ctx, &everyone)
	for _, status := range answers.Status {
		layout.Levels = layout.Max(status.Levels)
	}
	highest := max(found.Floor, highestEpoch(answers))
	floor := (highest/epochGap + floorStep) * epochGap
	if err := r.store.Reset(ctx, found, layout, newest, floor); err != nil {
		return fmt.Errorf("rebuild the control store: %w; run this again", err)
	}
	fmt.Fprintf(r.Out, "Rebuilding the control store of cluster %s from its nodes. Epochs go on from %d.\n", layout.Cluster, floor)
	return nil
}

// layoutsOf returns each stray's layout, or nil for one that does not give it.
func (r *rescuer) layoutsOf(ctx context.Context, strays []control.Stray) []*placement.Layout {
	layouts := make([]*placement.Layout, len(strays))
	var mu sync.Mutex
	alike := map[shard.LayoutVersion]*placement.Layout{} // Thousands of nodes give the same large one.
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, stray := range strays {
		asking.Go(func() error {
			router, err := route.Dial(ctx, []string{stray.Addr}, route.Options{Credentials: r.Credentials, Operator: true})
			if err != nil {
				return err
			}
			defer router.Close()
			mu.Lock()
			defer mu.Unlock()
			if l := router.Layout(); l.Cluster == stray.Cluster {
				alike[l.Version] = cmp.Or(alike[l.Version], l)
				layouts[i] = alike[l.Version]
			}
			return nil
		})
	}
	_ = asking.Wait() // A node that is left out offers its layout when it follows the rebuild.
	return layouts
}

// chooseLayout returns the newest of the store's layout, which may be nil, and those that the strays
// hold. It has the strays at the addresses that they gave. One that the store has at another address may
// be of a copy of the cluster, so it counts only if all are so. newest is the highest version of any.
func chooseLayout(stored *placement.Layout, strays []control.Stray, held []*placement.Layout) (_ placement.Layout, newest shard.LayoutVersion, _ error) {
	suspect := func(s control.Stray) bool { return stored != nil && stored.Elsewhere(s.Node) }
	allMoved := !slices.ContainsFunc(strays, func(s control.Stray) bool { return !suspect(s) })
	var chosen *placement.Layout
	var nodes []placement.Node
	var witnesses []*placement.Layout
	for i, l := range held {
		believed := allMoved || !suspect(strays[i])
		if believed {
			nodes = append(nodes, strays[i].Node)
		}
		if l == nil {
			continue
		}
		if believed {
			witnesses = append(witnesses, l)
		}
		if newest = max(newest, l.Version); believed && (chosen == nil || l.Outranks(chosen)) {
			chosen = l
		}
	}
	if stored != nil {
		newest = max(newest, stored.Version)
	}
	if stored != nil && (chosen == nil || stored.Outranks(chosen)) {
		chosen = stored
	}
	if chosen == nil {
		return placement.Layout{}, 0, errors.New("no node gave its layout; check that they run, and that this machine reaches them")
	}
	layout, _ := placement.Admit(*chosen, nodes...)
	if layout.RecallHomes(witnesses...); stored != nil {
		layout.RecallHomes(&layout, stored)
		layout.Levels = layout.Max(stored.Levels)
	}
	layout.Version = chosen.Version // New addresses do not make it outrank a late node's.
	return layout, newest, nil
}

func (r *rescuer) survey(ctx context.Context, layout *placement.Layout) *survey.Survey {
	router := route.New(layout, route.Options{Credentials: r.Credentials, Operator: true})
	defer router.Close()
	return survey.All(ctx, router)
}

func highestEpoch(s *survey.Survey) (highest shard.Epoch) {
	for _, status := range s.Status {
		highest = max(highest, status.Store.Floor)
		for _, c := range status.Copies {
			highest = max(highest, c.Config.Epoch, c.Last.Epoch)
		}
	}
	return highest
}

func highestGeneration(s *survey.Survey) (highest shard.Generation) {
	for _, status := range s.Status {
		for _, c := range status.Copies {
			highest = max(highest, c.Config.Generation, c.Last.Position.Generation())
		}
	}
	return highest
}

// verdicts is what one look at the nodes allows for the shards that have no config.
type verdicts struct {
	safe    map[shard.ID]shard.Config
	refused map[shard.ID]error
	lossy   []shard.Config // For those of the refused that only a loss can help.
}

// rebuildConfigs finishes a rebuild for each shard that it is safe for, and returns
// in unsafe why it left others. With Confirmed it hands those to the rest of Run.
func (r *rescuer) rebuildConfigs(ctx context.Context) (unsafe, err error) {
	var last verdicts
	for deadline := time.Now().Add(sealTime); r.store.Floor() > 0; {
		now, err := r.judge(ctx)
		if err != nil || len(now.safe)+len(now.refused) == 0 {
			return nil, err
		}
		// Nodes answer at different moments, so one look may mix two states.
		var steady []shard.Config
		for id, config := range now.safe {
			if reflect.DeepEqual(config, last.safe[id]) {
				steady = append(steady, config)
			} else {
				now.refused[id] = errors.New("it is still changing; run this again")
			}
		}
		late := time.Now().After(deadline)
		if len(steady) > 0 && (late || len(steady) == len(now.safe)) {
			if err := r.create(ctx, steady); err != nil {
				return nil, err
			}
			fmt.Fprintf(r.Out, "Sync sets rebuilt: %d.\n", len(steady))
			r.rebuilt = append(r.rebuilt, steady...)
		}
		if late && r.Confirmed {
			for _, config := range now.lossy {
				delete(now.refused, config.Shard)
			}
			err = r.create(ctx, now.lossy)
		}
		if last, r.lossy = now, now.lossy; late || len(now.refused) == 0 {
			return explain(now.refused), err
		}
		if err := clock.Sleep(ctx, rebuildPoll); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (r *rescuer) create(ctx context.Context, configs []shard.Config) error {
	_, err := insist(ctx, func(ctx context.Context) ([]shard.Config, error) { return r.store.CreateConfigs(ctx, configs) })
	return err
}

func (r *rescuer) judge(ctx context.Context) (verdicts, error) {
	v := verdicts{safe: map[shard.ID]shard.Config{}, refused: map[shard.ID]error{}}
	layout, err := insist(ctx, r.store.Layout) // Nodes may have moved or joined.
	if err != nil {
		return v, err
	}
	r.origin, err = insist(ctx, r.store.Origin)
	if err != nil {
		return v, err
	}
	r.router.SetLayout(layout)
	answers := survey.All(ctx, r.router)
	highest := highestGeneration(answers)
	configs, err := r.readConfigs(ctx)
	for _, stored := range configs {
		if stored.Epoch != 0 {
			continue
		}
		e := collect(answers, stored.Shard, r.store.Floor(), r.origin)
		if slices.ContainsFunc(e.copies, func(c Copy) bool { return max(c.Config.Epoch, c.Last.Epoch) >= e.floor }) {
			// An earlier rebuild that none of the first nodes knew of has used this floor.
			r.store.Accuse(e.floor, fmt.Sprintf("shard %d is past its floor", stored.Shard))
			_, verdict := r.store.Vet(ctx, layout.Nodes[0])
			return v, fmt.Errorf("%w; run this again", verdict)
		}
		e.allKnown = r.NoOtherNodes
		config, refusal := e.derive(r.Stopped || r.Confirmed)
		if r.before[e.id] = e; !r.Confirmed {
			refusal = cmp.Or(e.forked(), refusal)
		}
		question := e.unlisted()
		if refusal == nil && question != nil && !r.Confirmed {
			v.refused[stored.Shard] = question // A loss is not proposed, since the answer may avoid it.
			continue
		}
		if refusal = cmp.Or(refusal, question); refusal == nil {
			v.safe[stored.Shard] = config
			continue
		}
		if v.refused[stored.Shard] = refusal; errors.Is(refusal, errMayLose) && len(e.copies) > 0 && !answers.Writable(e.id) {
			v.lossy = append(v.lossy, e.abandon(highest))
		}
	}
	return v, err
}

// explain gives shards with the same reason one line.
func explain(refused map[shard.ID]error) (all error) {
	alike := map[string][]shard.ID{}
	for _, id := range slices.Sorted(maps.Keys(refused)) {
		alike[refused[id].Error()] = append(alike[refused[id].Error()], id)
	}
	for _, reason := range slices.Sorted(maps.Keys(alike)) {
		ids := alike[reason]
		all = errors.Join(all, fmt.Errorf("sync sets not rebuilt: %d, the first of shard %d: %w", len(ids), ids[0], refused[ids[0]]))
	}
	return all
}
