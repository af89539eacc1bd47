package placement

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestANodeThatNeverCatchesUpIsDrained(t *testing.T) {
	const groupSize = 5 // The move needs four hosts without it.
	fleet := planFleet(2*groupSize, 1, 1)
	m := newModel(t, Spec{Shards: 2, Followers: groupSize - shard.FullSet}, fleet[:groupSize])
	m.laggard, m.size = "n7", 10<<30
	m.admit(fleet...)
	m.quiet = time.Hour // Too little for this much data.
	if m.rest(); m.layout.Homes[1].Move.Stage != Copying || m.layout.States["n7"] != "" {
		t.Fatalf("the move did not wait: %+v", m.layout)
	}
	m.quiet = 2 * time.Hour
	if m.settle(); m.layout.Homes[1].Group != 1 || len(m.layout.States) != 1 || m.layout.States["n7"] != Drained {
		t.Errorf("the layout is %+v", m.layout)
	}
}

// A node builds one copy at a time, so a change takes at least as long as one node's copying.
func TestAMergeOfWhatAMinuteCopiesEndsInAMinute(t *testing.T) {
	bug := knownbug.Always(t, "k46-slow-changes", "takes at least 1m")
	const shards, bytes = 64, 400 << 20
	m := newModel(t, Spec{Shards: shards}, planFleet(6, 1, 1))
	if err := m.edit(func(l *Layout) error { policy := l.Policy; policy.Followers = 3; return l.SetPolicy(policy) }); err != nil {
		t.Fatal(err)
	}
	// The group that stays copies the other's shards, and only then do the other's nodes start on theirs.
	node, gained := m.layout.Groups[1].Nodes[0], 0
	for had := m.layout.ShardsOf(node); m.round(); had = m.layout.ShardsOf(node) {
		gained += max(0, len(m.layout.ShardsOf(node))-len(had))
	}
	copies := m.moves + gained
	if takes := time.Duration(copies*bytes/shards/DefaultRate) * time.Second; takes > time.Minute {
		bug.Errorf("merging %d MiB takes at least %v", bytes>>20, takes)
	}
}
