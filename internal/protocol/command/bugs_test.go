package command

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// trapped has no rows, and panics at one key.
var trapped = Lookup(func(key []byte) shard.Row {
	if string(key) == "trap" {
		panic("a bug")
	}
	return shard.Row{}
})

func opFor(line string) shard.Op {
	call, _ := Parse(bytes.Fields([]byte(line)))
	return call.Op(shard.RESP2)
}

func TestAPanicFailsOnlyItsQuery(t *testing.T) {
	var reported []error
	r := Runner{OnBug: func(err error) { reported = append(reported, err) }}
	r.Begin(ReadBudget())
	op := opFor("scard trap")
	if reply, refusal := r.Query(trapped, op.Key, op.Value); reply[0] != '-' || refusal == nil || !r.Varies {
		t.Errorf("it was answered %q, %v, and varies: %v", reply, refusal, r.Varies)
	}
	if reply, _ := r.Query(trapped, []byte("other"), op.Value); string(reply) != ":0\r\n" {
		t.Errorf("the next was answered %q", reply)
	}
	if len(reported) != 1 || !strings.Contains(reported[0].Error(), "bugs_test.go") {
		t.Errorf("reported %v", reported)
	}
}

func TestAPanicFailsOnlyItsWriteAndNamesItsOp(t *testing.T) {
	reports := 0
	s := Scratch{OnBug: func(error) { reports++ }}
	effects, outcome := s.Evaluate([]shard.Op{opFor("sadd a 1"), opFor("sadd trap 1")}, trapped, 1, walltime.Exactly(now))
	if len(effects) > 0 || outcome.Failure != shard.CommandFailed || outcome.Results[0] != 1 || reports != 1 {
		t.Errorf("it has %d effects and %+v, after %d reports", len(effects), outcome, reports)
	}
	if effects, outcome = s.Evaluate([]shard.Op{opFor("sadd a 1")}, trapped, 1, walltime.Exactly(now)); len(effects) != 1 {
		t.Errorf("the next has %+v", outcome)
	}
}

func TestPinningMoreIDsThanKeysIsRefused(t *testing.T) {
	query := shard.AppendCommand(nil, shard.RESP2, nil, "cs.xpin", bytes.Fields([]byte("streams 0 0")))
	if _, refusal := runnerWith(ReadBudget()).Query(trapped, []byte("k"), query); refusal != ErrSyntax {
		t.Errorf("got %v", refusal)
	}
}

func TestNoValueGetsAPlaceThatABackupCannotHold(t *testing.T) {
	for push, place := range map[string]int{"rpush l w": MaxListPlace, "lpush l w": -MaxListPlace, "linsert l after v w": MaxListPlace} {
		c := newCollections()
		c.write(fmt.Sprint("cs.lput l ", place, " v"))
		if _, outcome := new(Scratch).Evaluate([]shard.Op{opFor(push)}, c, 2, walltime.Exactly(now)); outcome.Failure == shard.NoFailure {
			t.Errorf("%s passed the place %d", push, place)
		}
	}
}

func TestAStreamsLastIDIsNotPutBelowItsLastEntry(t *testing.T) {
	c := newCollections()
	c.write("xadd x 1-1 a b")
	effects, _ := new(Scratch).Evaluate([]shard.Op{AddOp([]byte("x"), shard.TypeStream, []Member{StreamState{}.Member()})}, c, 2, walltime.Exactly(now))
	c.log(effects)
	if replies := c.write("xadd x 1-1 a b", "xlen x"); replies[0][0] != "-ERR" || replies[1][0] != ":1" {
		t.Errorf("the same id again was answered %q", replies)
	}
}

func TestADueKeyCountsAsDeletedOnce(t *testing.T) {
	key := []byte("k")
	due := Lookup(func([]byte) shard.Row { return shard.Row{Version: 5, ExpiresAt: now} })
	var s Scratch
	_, outcome := s.Evaluate([]shard.Op{opFor("strlen k"), shard.Unchanged(key, 0, 3)}, due, 9, walltime.Exactly(now))
	if outcome.Failure != shard.ConditionFailed || len(s.Due) != 1 {
		t.Errorf("a key that was absent, and has been set and become due since, gave %+v and %d deletes", outcome, len(s.Due))
	}
}
