package command

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func opOf(t *testing.T, line string) shard.Op {
	t.Helper()
	call, bad := Parse(bytes.Split([]byte(line), []byte(" ")))
	if bad != nil {
		t.Fatal(bad)
	}
	return call.Op(shard.RESP2)
}

// play runs each command as a write of its own. A reply is compared up to the length of what is wanted.
func (c *collections) play(t *testing.T, script string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		if got := strings.Join(c.write(command)[0], " "); !strings.HasPrefix(got+"$", want) {
			t.Errorf("%.40s gave %.80s, want %s", command, got, want)
		}
	}
}

func TestTheEngineRunsCommandsOnStrings(t *testing.T) {
	longest := strings.Repeat("v", shard.MaxValueBytes)
	newCollections().play(t, `
		append k ab => :2$
		pexpire k 5000 nx => :1$
		append k c => :3$
		pttl k => :5000$
		getset k 7 => abc$
		incr k => :8$
		mset k 1 j 2 => +OK$
		mget j k => *2 2 1$
		sadd s m => :1$
		append s x => -WRONGTYPE
		getdel s => -WRONGTYPE
		type s => +set$
		set k `+longest+` => +OK$
		incr k => -ERR value is not an integer
		append k x => -TOOLARGE
		mset j 3 k x`+longest+` => -TOOLARGE
		get j => 2$
		del k j absent => :2$`)
}

func TestAWriteLogsOnlyTheLastOfItsAppends(t *testing.T) {
	old := func([]byte) shard.Row { return shard.Row{Version: 1, Value: []byte("a")} }
	ops := []shard.Op{opOf(t, "append k b"), opOf(t, "append k c"), opOf(t, "append k d"), opOf(t, "append other ")}
	shard.SetApart(ops[2:]) // Another caller's.
	effects, _ := Evaluate(ops, old, 2, now)
	if len(effects) != 2 || string(effects[0].Value) != "abc" || string(effects[1].Value) != "abcd" {
		t.Errorf("the effects are %v", effects)
	}
}

func TestAnErrorThatQuotesAWordIsOneLine(t *testing.T) {
	_, outcome := Evaluate([]shard.Op{opOf(t, "expire k 1 a\r\n+OK")}, Lookup(func([]byte) shard.Row { return shard.Row{} }), 1, now)
	if reply := outcome.Replies[0]; bytes.Count(reply, []byte("\n")) != 1 {
		t.Errorf("the reply is %q", reply)
	}
}

func TestAPrimaryKnowsWhatACommandNeeds(t *testing.T) {
	for line, want := range map[string]string{
		"hset h a 1":     "level 0, time false",
		"append k a":     "level 5, time false",
		"set k v":        "level 5, time false",
		"set k v ex 1":   "level 5, time true",
		"expireat k 100": "level 5, time true",
		"persist k":      "level 5, time false",
	} {
		op := opOf(t, line)
		if got := fmt.Sprintf("level %d, time %t", LevelOf(&op), NamesTime(&op)); got != want {
			t.Errorf("%s needs %s, want %s", line, got, want)
		}
	}
}

// Gateways of 6e8a7280 still send these.
func TestAWriteCanBeBoundToARangeOfTimes(t *testing.T) {
	check := shard.Op{Kind: shard.OpCheck, Key: []byte("k")}
	TimeRange{From: walltime.Exactly(now), To: walltime.Exactly(now + 1)}.Bind(&check)
	for at, holds := range map[shard.WallTime]bool{now - 1: false, now: true, now + 1: true, now + 2: false} {
		_, outcome := Evaluate([]shard.Op{check}, newCollections().Lookup, 1, at)
		told, missed := Missed(outcome.Results)
		if !missed {
			told.Latest = shard.WallTime(outcome.Results[0])
		}
		if missed == holds || (outcome.Failure == shard.NoFailure) != holds || told.Latest != at {
			t.Errorf("at %d the outcome is %v", at, outcome)
		}
	}
}

// runScript is a command that runs those in its arguments, and replies with all their replies.
func runScript(r *Runner) *wire.Refusal {
	r.out.Array(len(r.args))
	for i := range r.args {
		call, _ := Parse(bytes.Split(r.args[i], []byte(",")))
		if reply, bad := r.Nest(call, shard.RESP2); bad != nil {
			r.out.Failure(bad.Code.String())
		} else {
			r.out.Ready(reply)
		}
	}
	return nil
}

func TestACommandCanRunOthers(t *testing.T) {
	byName["script"] = &Command{Name: "script", Arity: -3, Flags: Writes, body: action(runScript)}
	byName["script_ro"] = &Command{Name: "script_ro", Arity: -3, Flags: Reads, body: action(runScript)}
	defer delete(byName, "script")
	defer delete(byName, "script_ro")
	c := newCollections()
	c.play(t, `
		script k set,k,1,px,900 append,k,0 incr,k sadd,k,m sadd,s,m smembers,s smembers,s pttl,k => *8 +OK :2 :11 -WRONGTYPE :1 *1 m *1 m :900$
		get k => 11$`)

	r, query := runnerWith(ReadBudget()), opOf(t, "script_ro k get,k del,k")
	if reply, _ := r.Query(c, query.Key, query.Value); string(reply) != "*2\r\n$2\r\n11\r\n-ERR\r\n" {
		t.Errorf("a read that tries to write gave %q", reply)
	}
	long := opOf(t, "script k "+strings.Join(slices.Repeat([]string{"incr,k"}, 100), " "))
	if effects, outcome := (&Scratch{Visits: 50}).Evaluate([]shard.Op{long}, c, 9, walltime.Exactly(now)); effects != nil || outcome.Failure != shard.EffectsTooLarge {
		t.Errorf("past its budget, it had %d effects and the failure %d", len(effects), outcome.Failure)
	}
}
