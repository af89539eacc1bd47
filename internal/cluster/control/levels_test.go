package control

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

var newestLevels = shard.Levels{Level: shard.NewestLevel, Needs: shard.NewestLevel}

func registerAs(t *testing.T, c *Client, i int, supports shard.Level, saved shard.Levels) {
	r := registration{Node: testNode(i), Boot: shard.BootID(i + 1), Supports: supports, Levels: saved}
	must(t, c.write(t.Context(), clientv3.OpPut(nodePrefix+string(r.ID), marshal(r))))
}

// foundWithAnOldNode returns a cluster of three nodes, of which n0 runs the last release.
func foundWithAnOldNode(t *testing.T) (Member, *Client) {
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	clusterOf(t, c)
	registerAs(t, c, 0, shard.OldestLevel, shard.Levels{})
	_, err := c.Found(t.Context())
	must(t, err)
	register(t, c, 1, 3)
	return m, c
}

// awaitLevels waits until the store has these levels, for these reasons.
func awaitLevels(t *testing.T, c *Client, want shard.Levels, why ...wire.Holdout) {
	t.Helper()
	eventually(t, func() error {
		l, err := c.Layout(t.Context())
		if err != nil || l == nil {
			return fmt.Errorf("no layout: %w", err)
		}
		got, err := c.Holdouts(t.Context(), l)
		if err == nil && (l.Levels != want || !reflect.DeepEqual(got, why)) {
			return fmt.Errorf("got %+v for %+v, want %+v for %+v", l.Levels, got, want, why)
		}
		return err
	})
}

func TestANewClusterStartsAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 3)
	if first := watch(t, c)(3); first.Version != 1 || first.Levels != newestLevels {
		t.Errorf("layout %d has %+v", first.Version, first.Levels)
	}
}

func TestTheLevelIsUsedOnlyOnceEveryFolderRefusesAnOlderProgram(t *testing.T) {
	t.Parallel()
	m, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n0", Why: wire.OlderRelease})

	registerAs(t, c, 0, shard.NewestLevel, shard.Levels{})
	rising := shard.Levels{Level: shard.OldestLevel, Needs: shard.NewestLevel}
	registerAs(t, c, 1, shard.NewestLevel, shard.Levels{})
	unsaved := func(node shard.NodeID) wire.Holdout { return wire.Holdout{Node: node, Why: wire.Unsaved} }
	awaitLevels(t, c, rising, unsaved("n0"), unsaved("n1"), unsaved("n2"))

	registerAs(t, c, 0, shard.OldestLevel, shard.Levels{}) // It went back at the last moment.
	registerAs(t, c, 1, shard.NewestLevel, rising)
	registerAs(t, c, 2, shard.NewestLevel, rising)
	awaitLevels(t, c, rising, wire.Holdout{Node: "n0", Why: wire.OlderRelease})

	registerAs(t, c, 0, shard.NewestLevel, rising)
	awaitLevels(t, c, newestLevels)
	if needs, err := m.savedNeeds(); err != nil || needs != shard.NewestLevel {
		t.Errorf("the member's folder needs level %d: %v", needs, err)
	}
	if trusted, err := m.trusted(); !trusted {
		t.Errorf("the member no longer trusts its folder: %v", err)
	}
}

// The nodes never save the level, as if they had died just as the rise began.
func TestTheWayBackIsOpenUntilTheLevelHasRisen(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "half-risen-level-closes-the-way-back", "the old level stays in use")
	_, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n0", Why: wire.OlderRelease})
	registerAs(t, c, 0, shard.NewestLevel, shard.Levels{})
	var l *placement.Layout
	eventually(t, func() (err error) {
		if l, err = c.Layout(t.Context()); err == nil && l.Needs != shard.NewestLevel {
			return errors.New("the rise has not begun")
		}
		return err
	})
	if l.Level < l.Needs {
		bug.Error("older programs are refused, and the old level stays in use")
	}
}

func TestAStoreWithoutALayoutClaimsNoLevel(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	clusterOf(t, c)
	if at, err := c.HoldLevel(t.Context(), true); err != nil || at != 0 {
		t.Errorf("held at %d: %v", at, err)
	}
}

func TestAHeldLevelRisesOnlyOnceReleased(t *testing.T) {
	t.Parallel()
	_, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n0", Why: wire.OlderRelease})
	if at, err := c.HoldLevel(t.Context(), true); err != nil || at != shard.OldestLevel {
		t.Fatalf("held at %d: %v", at, err)
	}
	registerAs(t, c, 0, shard.NewestLevel, shard.Levels{})
	l, err := c.Layout(t.Context())
	must(t, err)
	known := map[shard.NodeID]registration{"n0": {Supports: shard.NewestLevel}, "n1": {Supports: shard.NewestLevel}, "n2": {Supports: shard.NewestLevel}}
	if next, _, err := (&planner{client: c}).allowedLevels(t.Context(), l, known); err != nil || next != shard.OldestLevels {
		t.Errorf("a planner would go on to %+v: %v", next, err)
	}
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Why: wire.HeldByOrder})
	_, err = c.HoldLevel(t.Context(), false)
	must(t, err)
	eventually(t, func() error {
		if l, err = c.Layout(t.Context()); err == nil && l.Needs != shard.NewestLevel {
			return errors.New("the level has not risen")
		}
		return err
	})
}

// The rebuild knew only an old layout, and the node that has seen the level comes late. The others stay away.
func TestALevelThatARebuildMissedComesBack(t *testing.T) {
	t.Parallel()
	_, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n0", Why: wire.OlderRelease})
	_, rebuilt := rebuild(t, c)
	c.Bind(rebuilt.Cluster, rebuilt.Floor)
	registerAs(t, c, 1, shard.NewestLevel, newestLevels)
	eventually(t, func() error {
		l, err := c.Layout(t.Context())
		if err == nil && l.Levels != newestLevels {
			return fmt.Errorf("the layout has %+v", l.Levels)
		}
		return err
	})
}

func TestANodeThatTheClusterHasLeftBehindIsNotAdmitted(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	registerAs(t, c, 3, shard.OldestLevel, shard.Levels{})
	register(t, c, 4, 5)
	if _, admitted := watch(t, c)(4).Node("n3"); admitted {
		t.Error("the old node was admitted")
	}
}

func TestThisProgramStaysOutOfAClusterAtALaterLevel(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	ended := make(chan error, 1)
	go func() { ended <- Serve(t.Context(), m) }()
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	clusterOf(t, c)
	_ = c.write(t.Context(), clientv3.OpPut(needsKey, fmt.Sprint(shard.NewestLevel+1))) // The member may stop before it answers.
	if err := <-ended; !errors.Is(err, ErrTooOld) {
		t.Errorf("the member ended with %v", err)
	}
	must(t, m.saveNeeds(shard.NewestLevel+1))
	if err := m.checkDir(); !errors.Is(err, ErrTooOld) {
		t.Errorf("its folder gave %v", err)
	}
	later := &placement.Layout{Orders: placement.Orders{Levels: shard.Levels{Needs: shard.NewestLevel + 1}}}
	if _, err := decodeLayout([]byte(encodeLayout(later))); !errors.Is(err, ErrTooOld) {
		t.Errorf("a later layout gave %v", err)
	}
}

// leftAtLevel3 returns a cluster of three nodes as c8817e44 has left it, once this release's member has started.
func leftAtLevel3(t *testing.T) (Member, *Client) {
	m, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n0", Why: wire.OlderRelease})
	for i := range 3 {
		registerAs(t, c, i, shard.Level3, level3)
	}
	_, err := c.HoldLevel(t.Context(), true) // The planner may not have seen those yet.
	must(t, err)
	_, err = c.Amend(t.Context(), func(l *placement.Layout) error { l.Levels = level3; return nil })
	must(t, err)
	return m, c
}

var level3 = shard.Levels{Level: shard.Level3, Needs: shard.Level3}

func wantReadyForOldestLevel(t *testing.T, c *Client, heldBackBy string) {
	t.Helper()
	l, err := c.Layout(t.Context())
	must(t, err)
	s := steward{planner: &planner{client: c, log: slog.New(slog.DiscardHandler)}, layout: l}
	if ready, err := s.readyForOldestLevel(t.Context()); err != nil || ready || l.Levels != level3 || !strings.HasPrefix(s.heldBackBy, heldBackBy) {
		t.Fatalf("at %+v, ready is %v for %q: %v", l.Levels, ready, s.heldBackBy, err)
	}
}

func TestAClusterBelowTheOldestLevelIsRaisedOnceNothingWantsItsRules(t *testing.T) {
	t.Parallel()
	_, c := leftAtLevel3(t)
	wantReadyForOldestLevel(t, c, "an operator holds it")
	_, err := c.HoldLevel(t.Context(), false)
	must(t, err)
	registerAs(t, c, 0, shard.NewestLevel, level3)
	registerAs(t, c, 1, shard.NewestLevel, level3)
	wantReadyForOldestLevel(t, c, "node n2: last started with an older release")

	_, err = c.Amend(t.Context(), func(l *placement.Layout) error {
		l.States = map[shard.NodeID]placement.State{"n2": placement.Removing}
		return nil
	})
	must(t, err)
	awaitLevels(t, c, shard.OldestLevels, wire.Holdout{Node: "n2", Why: wire.OlderRelease})
}

func TestAGroupOnOneMachineHoldsBackTheLevelThatWouldStopIt(t *testing.T) {
	t.Parallel()
	m, c := leftAtLevel3(t)
	container := dialLone(t, Options{Endpoints: []string{m.Listen}, Machine: "x"})
	container.NoteLevels(level3)
	register(t, container, 0, 3)
	_, err := c.HoldLevel(t.Context(), false)
	must(t, err)
	wantReadyForOldestLevel(t, c, "nodes n0, n1, n2: their group is on one machine")

	c.NoteLevels(level3)
	register(t, c, 0, 3)
	unsaved := func(node shard.NodeID) wire.Holdout { return wire.Holdout{Node: node, Why: wire.Unsaved} }
	awaitLevels(t, c, shard.Levels{Level: shard.OldestLevel, Needs: shard.NewestLevel}, unsaved("n0"), unsaved("n1"), unsaved("n2"))
}
