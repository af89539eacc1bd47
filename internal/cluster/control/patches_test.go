package control

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// fleetStore has Murmur's layout in a store whose own planner still waits for nodes.
type fleetStore struct {
	*Client
	layout  *placement.Layout
	patcher patcher
	written int // Bytes.
}

func newFleetStore(t *testing.T) *fleetStore {
	spec := placement.Spec{Nodes: 3000, Shards: 4096, Followers: 60}
	m := newMember(t, spec)
	serve(t, m)
	f := &fleetStore{Client: dialLone(t, Options{Endpoints: []string{m.Listen}})}
	var nodes []placement.Node
	for i := range spec.Nodes {
		nodes = append(nodes, testNode(i))
	}
	layout, err := placement.Plan(spec, nodes)
	must(t, err)
	f.layout, layout.Cluster, layout.Levels = &layout, clusterOf(t, f.Client), newestLevels
	f.Bind(layout.Cluster, 0)
	return f
}

// move stores a layout in which one shard has another primary.
func (f *fleetStore) move(ctx context.Context, id shard.ID) error {
	next, _ := f.layout.Edit(func(l *placement.Layout) error {
		l.Homes[id].Members = slices.Clone(l.Homes[id].Members)
		slices.Reverse(l.Homes[id].Members)
		return nil
	})
	when, ops := f.patcher.put(f.layout, next)
	for _, op := range ops {
		f.written += len(op.ValueBytes())
	}
	f.layout = next
	return f.swap(ctx, when, ops...)
}

func (f *fleetStore) wantStored(t *testing.T, read func(context.Context) (*placement.Layout, error)) {
	t.Helper()
	stored, err := read(t.Context())
	if must(t, err); marshal(stored) != marshal(f.layout) {
		t.Fatalf("the store gives layout %d, which differs from %d", stored.Version, f.layout.Version)
	}
}

func (f *fleetStore) firstWatched(ctx context.Context) (first *placement.Layout, _ error) {
	ctx, seen := context.WithCancel(ctx)
	defer seen()
	f.WatchLayout(ctx, nil, func(l *placement.Layout) { first = l; seen() })
	return first, nil
}

func TestMovesStoreFarLessThanALargeLayoutAndEveryReaderGetsItWhole(t *testing.T) {
	t.Parallel()
	const moves = 40
	f := newFleetStore(t)
	for id := range shard.ID(moves) {
		must(t, f.move(t.Context(), id))
	}
	if whole := len(encodeLayout(f.layout)); f.written > moves*whole/10 {
		t.Errorf("%d moves wrote %d bytes, and the layout has %d", moves, f.written, whole)
	}
	f.wantStored(t, f.Layout)
	f.wantStored(t, f.LastLayout)
	f.wantStored(t, f.Geography)
	f.wantStored(t, f.firstWatched)

	var err error
	f.layout, err = f.Amend(t.Context(), func(l *placement.Layout) error { l.Policy.Moves++; return nil })
	must(t, err)
	if ordered := f.layout; errors.Is(f.move(t.Context(), 0), errOvertaken) {
		f.layout = ordered
	} else {
		t.Error("a patch was stored although an order had removed its base")
	}
	f.wantStored(t, f.Layout)
}
