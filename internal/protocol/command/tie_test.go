package command

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lifeGuard notes whether a command has started a life that two clocks dispute.
type lifeGuard struct {
	Guard
	startsLife bool
}

func (g *lifeGuard) UseTime(startsLife bool) { g.startsLife = g.startsLife || startsLife }

func TestATieOfClocksStopsOnlyTheCommandsWhoseLifetimesDependOnIt(t *testing.T) {
	const later = now + 2000
	c := newCollections()
	c.write("hset h f v", "set k v", "xgroup create x g 0 mkstream", "xadd x 1-1 a b")
	for line, stops := range map[string]bool{
		"xadd x * a b": false, "xreadgroup group g c streams x >": false, "xgroup destroy x g": false,
		"hsetex h fields 1 f v": false, "hgetex h fields 1 f": false, "hpexpireat h 9000 fields 1 f": false, "set k v pxat 9000": false,
		"hpexpire h 9000 fields 1 f": true, "hsetex h px 9000 fields 1 f v": true, "hgetex h px 9000 fields 1 f": true,
		"set k v px 9000": true, "pexpire k 9000": true, "hpexpireat h 2000 fields 1 f": true, "pexpireat k 2000": true,
	} {
		guard := new(lifeGuard)
		s := Scratch{Scripting: Scripting{Guard: guard}, DisputedUntil: later}
		_, outcome := s.Evaluate([]shard.Op{opFor(line)}, c, 2, walltime.Span{Earliest: now, Latest: later})
		if guard.startsLife != stops || outcome.Failure != shard.NoFailure {
			t.Errorf("%s is stopped: %v, and has %+v", line, guard.startsLife, outcome)
		}
		if line == "xadd x * a b" && string(Texts(outcome.Replies[0])[0]) != fmt.Sprint(int64(now), "-0") {
			t.Errorf("a new entry has the id %q", outcome.Replies[0])
		}
	}
}
