package placement

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestASilentNodeIsNoWitnessUntilItAnswers(t *testing.T) {
	m := newModel(t, Spec{Shards: 2, Followers: 3}, planFleet(6, 1, 1))
	silent := m.layout.Homes[0].Members[1]
	isWitness := func() bool { m.rest(); return slices.Contains(m.layout.Witnesses(0), silent) }
	m.dead[silent], m.silence = true, ExcuseAfter
	if !isWitness() {
		t.Error("it was excused within its minute")
	}
	m.silence++
	if isWitness() || m.layout.GroupOf(silent) != 0 {
		t.Errorf("after a minute the layout is %+v", m.layout)
	}
	delete(m.dead, silent)
	if !isWitness() {
		t.Error("it answers, and is still excused")
	}
}

func TestNobodyIsExcusedWhileAShardTakesNoWrites(t *testing.T) {
	m := newModel(t, Spec{Shards: 1, Followers: 3}, planFleet(6, 1, 1))
	for _, member := range m.layout.Homes[0].Members {
		m.dead[member] = true
	}
	if m.advance(); len(m.layout.Excused) > 0 {
		t.Errorf("%v are excused", m.layout.Excused)
	}
}

func TestRestoresCannotBeRuledOutDuringAnUpgrade(t *testing.T) {
	l := Layout{Orders: Orders{Levels: shard.Levels{Level: shard.Level4}}}
	if err := l.SetRestores(NoRestores); err == nil || l.TrustsDisks() {
		t.Errorf("got %v, and the policy %+v", err, l.Policy)
	}
}
