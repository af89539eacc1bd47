package replica

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

func point(g shard.Generation, offset shard.Position, epoch shard.Epoch) shard.Point {
	return shard.Point{Position: g.Origin() + offset, Epoch: epoch}
}

// copyAt returns a copy whose log has been trimmed up to its end.
func copyAt(p shard.Point) *Copy {
	return Open(&Host{World: World{Log: &racingLog{base: p}, State: stateAt{point: p}, Boots: bystander{}, Observer: bystander{}}}, 0)
}

func configOf(epoch shard.Epoch, g shard.Generation) shard.Config {
	return shard.Config{Epoch: epoch, Generation: g, Members: []shard.Member{{Node: "a"}, {Node: "b"}}}
}

func TestACopyFindsThatItsShardWentOnBelowIt(t *testing.T) {
	prove := func(p shard.Point) func(*Copy) { return func(c *Copy) { c.Prove(freshness.Proof{At: 1, Point: p}) } }
	adopt := func(config shard.Config) func(*Copy) { return func(c *Copy) { c.Adopt(config) } }
	for name, c := range map[string]struct {
		hear    func(*Copy)
		tainted bool
	}{
		"an old proof":                            {prove(point(8, 50, 4)), false},
		"an old config":                           {adopt(configOf(4, 0)), false},
		"a later config":                          {adopt(configOf(900, 8)), false},
		"a later proof in an earlier generation":  {prove(point(1, 2, 900)), true},
		"a later proof at an earlier position":    {prove(point(8, 50, 900)), true},
		"a later config of an earlier generation": {adopt(configOf(900, 1)), true},
	} {
		held := copyAt(point(8, 100, 5))
		if c.hear(held); held.Tainted() != c.tainted {
			t.Errorf("after %s, tainted is %v", name, held.Tainted())
		}
	}
}

func TestARenewalsStartIsNotJudgedByAnOldConfig(t *testing.T) {
	held := copyAt(shard.Generation(16).RenewedAt(point(8, 100, 4)))
	if held.Adopt(configOf(5, 8)); held.Tainted() {
		t.Error("the config that the renewal replaced has tainted the copy")
	}
	if held.Prove(freshness.Proof{At: 1, Point: point(8, 101, 6)}); !held.Tainted() {
		t.Error("a later entry of the old generation has not tainted the copy")
	}
}

func TestOnlyItsOwnHistoryReplacesACopyUnsaved(t *testing.T) {
	const floor = 900
	for name, c := range map[string]struct {
		next shard.Point
		want Fate
	}{
		"its own end":                   {point(1, 100, 5), Continued},
		"a later entry":                 {point(1, 200, 6), Continued},
		"a renewal":                     {point(8, 7, 6), Continued},
		"an earlier entry":              {point(1, 99, 5), Ahead},
		"a longer, but earlier history": {point(8, 200, 4), Ahead},
		"a shorter, but later history":  {point(1, 50, 6), Conflicting},
		"an accepted loss":              {point(2, 1, 6), Abandoned},
		"an entry after a rebuild":      {point(1, 200, floor), Uncompared},
	} {
		if got := copyAt(point(1, 100, 5)).Fate(c.next, floor); got != c.want {
			t.Errorf("before %s, the copy is %s, want %s", name, got, c.want)
		}
	}
}
