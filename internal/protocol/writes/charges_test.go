package writes

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/forms"
	"github.com/cascade-kv/cascade/internal/lab/oddrequests"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const database shard.Database = 1

const (
	hugeSize  = 3000
	keptAtEnd = 3 // A removal leaves so many members at each end.
)

// opOf takes a command in the database.
func opOf(t *testing.T, words [][]byte) shard.Op {
	call, bad := command.Parse(words)
	if bad != nil {
		t.Fatalf("%.80q: %v", words, bad)
	}
	call.Keys, _ = database.StoreAll(call.Keys)
	op := call.Op(shard.RESP2)
	op.Optional = true
	return op
}

// opsOf takes lines in which the words between brackets are repeated, with # counting from a number.
func opsOf(t *testing.T, from, repeats int, lines ...string) (ops []shard.Op) {
	for _, line := range lines {
		head, rest, _ := strings.Cut(line, "[")
		repeated, tail, _ := strings.Cut(rest, "]")
		text := []byte(head)
		for i := range repeats {
			text = append(text, strings.ReplaceAll(repeated, "#", fmt.Sprint(from+i))...)
		}
		ops = append(ops, opOf(t, bytes.Fields(append(text, tail...))))
	}
	return ops
}

// bench is a shard with a huge collection of each type, named by its initial. It counts the rows that evaluations get from its state.
type bench struct {
	replica.State
	shard   *oddrequests.Shard
	scripts command.Interpreter
	pending []shard.Entry
	overlay command.Overlay
	later   shard.WallTime // From the last write until an evaluation.
	rows    int
}

func newBench(t *testing.T) *bench {
	s := oddrequests.NewShard(t)
	b := &bench{shard: s, scripts: script.New(shard.MaxBatchBytes, shard.MaxBatchBytes)}
	s.Write(opsOf(t, 1, hugeSize, "hset h [ # 1 ]", "sadd s [ # ]", "zadd z [ # # ]", "set k 1"))
	s.Write(slices.Concat(opsOf(t, 1, keptAtEnd, "rpush l [ # ]"), opsOf(t, 1, hugeSize, "rpush l [ done ]"), opsOf(t, 7, keptAtEnd, "rpush l [ # ]")))
	for i := range hugeSize {
		s.Write(opsOf(t, i+1, 1, "xadd x [ #-0 ] a b"))
	}
	s.Write(opsOf(t, 0, 0, "xgroup create x g 0", "xreadgroup group g 1 streams x >"))
	return b
}

// removal takes all but the ends out of each collection.
func removal(t *testing.T) []shard.Op {
	return opsOf(t, 1+keptAtEnd, hugeSize-2*keptAtEnd, "hdel h [ # ]", "srem s [ # ]", "zrem z [ # ]", "lrem l 0 done", "xack x g [ #-0 ]", "xdel x [ #-0 ]")
}

func (b *bench) Lookup(id shard.ID, key []byte) (shard.Row, error) {
	b.rows++
	return b.shard.Lookup(id, key)
}

func (b *bench) Element(id shard.ID, key, name []byte) ([]byte, bool, error) {
	b.rows++
	return b.shard.Element(id, key, name)
}

// counting wraps what a walk is charged through. Package state tests that it tells of every row that it passes.
func (b *bench) counting(passed func(int) bool) func(int) bool {
	return func(rows int) bool {
		b.rows += rows
		return passed == nil || passed(rows)
	}
}

func (b *bench) WalkElements(id shard.ID, key []byte, w shard.Walk, visit func(name, value []byte) bool) error {
	w.Passed = b.counting(w.Passed)
	return b.shard.WalkElements(id, key, w, func(name, value []byte) bool {
		b.rows++
		return visit(name, value)
	})
}

func (b *bench) EachKey(id shard.ID, prefix []byte, passed func(int) bool, visit func(shard.Row) bool) error {
	return b.shard.EachKey(id, prefix, b.counting(passed), func(row shard.Row) bool {
		b.rows++
		return visit(row)
	})
}

// prepare returns an evaluation that has a budget, and has claimed the shard.
func (b *bench) prepare(visits int) *evaluation {
	applied, _ := b.shard.Applied(0)
	e := &evaluation{inputs: inputs{
		rows: b, state: b, overlay: &b.overlay, applied: applied.Position, pending: b.pending, deletion: deletionsThen{},
		reach: reach{claims: claims{command.WholeShard}}, now: walltime.Exactly(b.shard.Now() + b.later), checked: EveryMember,
		position: applied.Position + 2, lookups: visits,
	}}
	e.bind(command.Scripting{Interpreter: b.scripts, Shards: 1})
	if e.scratch.Visits = visits; visits == shard.MaxWriteVisits {
		e.lengthen()
	}
	b.rows = 0
	return e
}

// leavePending logs a write, and does not apply it.
func (b *bench) leavePending(t *testing.T, ops []shard.Op) {
	e := b.prepare(shard.MaxWriteVisits)
	if e.run(ops); e.obstacle != none || len(e.effects) < hugeSize {
		t.Fatalf("the removal has %d effects, and the obstacle %d", len(e.effects), e.obstacle)
	}
	applied, _ := b.shard.Applied(0)
	b.pending = []shard.Entry{shard.Draft{Effects: e.effects}.After(applied)}
}

// lapse adds many keys and fields that are due in each evaluation, and hashes whose field has been renewed.
func (b *bench) lapse(t *testing.T) {
	for i := range hugeSize / 3 {
		b.shard.Write(opsOf(t, i, 1, "set [ due# ] v px 5000", "hsetex [ renewed# ] px 5000 fields 1 f v", "hpexpire [ renewed# ] 999999 fields 1 f"))
	}
	b.shard.Write(opsOf(t, 1, hugeSize/2, fmt.Sprint("hpexpire h 5000 fields ", hugeSize/2, " [ # ]"), "pexpire s 5000"))
	b.later = 10_000
}

var chosen = map[string][]string{
	"TARGET": {"target"}, "STRING": {"k", "h"}, "NAME": {"1", "#", "1500", "3000", "absent"}, "VALUE": {"1", "9", "absent"},
	"COUNT": {"0", "1", "5", "-1", "-5", "100000"}, "SCORE": {"-inf", "2", "2999", "+inf"}, "FLOAT": {"1"}, "ID": {"0", "2", "2999", "9999"},
	"END": {"-", "+", "[2"}, "PATTERN": {"*", "absent*"},
	"SCRIPT": {"for i = 1, 20 do redis.call('lrange', KEYS[1], 0, -1) end", "for i = 1, 20 do redis.call('dbsize') end"},
}

// drawOp returns one of a command's, which fails the test if the command has no form.
func drawOp(t *testing.T, random *rand.Rand, name string) ([][]byte, shard.Op) {
	form, known := forms.Of(name)
	if !known {
		t.Fatalf("%s needs a form in package forms", name)
	}
	words := forms.Spell(name, forms.Choose(form, func(placeholder string) string {
		if placeholder == "KEY" {
			return forms.InitialOf(name)
		}
		return chosen[placeholder][random.IntN(len(chosen[placeholder]))]
	}), 1+random.IntN(2))
	return words, opOf(t, words)
}

func TestEveryCommandIsChargedForTheRowsThatItMeets(t *testing.T) {
	const draws, few, lapsedAtOnce = 6, 40, 256
	for name, arrange := range map[string]func(*bench, *testing.T){
		"huge collections":        func(*bench, *testing.T) {},
		"behind a pending delete": func(b *bench, t *testing.T) { b.leavePending(t, removal(t)) },
		"behind an applied delete": func(b *bench, t *testing.T) {
			if err := b.shard.Flush(); err != nil {
				t.Fatal(err)
			}
			b.shard.Write(removal(t))
		},
		"among expiring keys": (*bench).lapse,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, random := newBench(t), rand.New(rand.NewPCG(1, 1))
			arrange(b, t)
			for _, c := range command.Commands {
				for range draws {
					words, op := drawOp(t, random, c.Name)
					for _, visits := range []int{few, shard.MaxWriteVisits} {
						e := b.prepare(visits)
						lookups := e.lookups
						e.run([]shard.Op{op})
						charged := e.spent + lookups - e.lookups
						overran := visits == few && charged > 2*few+lapsedAtOnce
						if overran || b.rows > command.RowsPerVisit*(charged+1) {
							t.Errorf("%.60q with a budget of %d met %d rows, and was charged %d visits", words, visits, b.rows, charged)
						}
					}
				}
			}
		})
	}
}

func TestASmallWriteBehindALargeRemovalIsNotShort(t *testing.T) {
	b := newBench(t)
	b.leavePending(t, removal(t))
	small := opsOf(t, 0, 0, "lrem l 1 9")
	if e := b.prepare(100); e.runs(small) != overBudget {
		t.Errorf("in a step it met the obstacle %d", e.obstacle)
	}
	if e := b.prepare(shard.MaxWriteVisits); e.runs(small) != none || e.outcome.Results[0] != 1 {
		t.Errorf("a worker met the obstacle %d, with %+v", e.obstacle, e.outcome)
	}
	many := slices.Repeat(opsOf(t, 0, 0, "lrem l 1 absent"), 900)
	if e := b.prepare(shard.MaxWriteVisits); e.runs(many) != behindDeletes || b.rows > 2*maxPendingPassed {
		t.Errorf("many met %d rows, and the obstacle %d", b.rows, e.obstacle)
	}
}

func (e *evaluation) runs(ops []shard.Op) obstacle {
	e.run(ops)
	return e.obstacle
}

func scriptOp(t *testing.T, source string) []shard.Op {
	return []shard.Op{opOf(t, [][]byte{[]byte("eval"), []byte(source), []byte("1"), []byte("own")})}
}

func TestAScriptIsChargedForPassingItsOwnDeletes(t *testing.T) {
	const calls = 2000 // Their visits alone would fit.
	e := newBench(t).prepare(shard.MaxWriteVisits)
	e.run(scriptOp(t, fmt.Sprintf(`redis.call('rpush', KEYS[1], 'first')
		for i = 1, 5000 do redis.call('rpush', KEYS[1], 'done') end
		redis.call('rpush', KEYS[1], 'a', 'b', 'c')
		redis.call('lrem', KEYS[1], 0, 'done')
		for i = 1, %d do redis.call('lrange', KEYS[1], 0, -1) end`, calls)))
	if e.outcome.Failure != shard.EffectsTooLarge {
		t.Errorf("it ended with %+v", e.outcome)
	}
}

func TestAScriptMayDrainThousandsOfMembersOneByOne(t *testing.T) {
	b := newBench(t)
	for from := hugeSize; from < 20_000; from += hugeSize {
		b.shard.Write(opsOf(t, from+1, hugeSize, "zadd z [ # # ]"))
	}
	for _, loop := range []string{
		"for i = 1, 5000 do redis.call('zrem', 'z', redis.call('zrangebyscore', 'z', '-inf', 99999, 'limit', 0, 1)[1]) end",
		"for i = 1, 5000 do redis.call('zrem', 'z', redis.call('zrevrange', 'z', 0, 0)[1]) end",
		"for i = 1, 190 do redis.call('zrem', 'z', unpack(redis.call('zrange', 'z', 0, 99))) end",
		"for i = 1, 1000 do redis.call('zremrangebyscore', 'z', 0, 10000) redis.call('zadd', 'z', 50000 + i, 'new' .. i) end",
	} {
		e := b.prepare(shard.MaxWriteVisits)
		e.run(scriptOp(t, loop+" return 1"))
		if e.outcome.Failure != shard.NoFailure || e.outcome.Results[0] != 1 {
			t.Errorf("%s ended with %+v", loop, e.outcome)
		}
	}
}

func TestNoWriteTellsATimeThatATieLeavesUnknown(t *testing.T) {
	b := newBench(t)
	for _, c := range []struct {
		ops   []shard.Op
		tells bool
	}{
		{scriptOp(t, "return redis.call('time')"), true}, {opsOf(t, 0, 0, "xadd x * a b"), true}, {opsOf(t, 0, 0, "xpending x g - + 1"), true},
		{scriptOp(t, "return redis.call('ttl', 'k')"), false}, {opsOf(t, 0, 0, "xadd x 9999-1 a b"), false},
	} {
		for _, doubt := range []shard.WallTime{0, 3_600_000} {
			e := b.prepare(shard.MaxWriteVisits)
			e.now.Earliest, e.disputedUntil = e.now.Latest-doubt, e.now.Latest
			if refused := e.runs(c.ops) == disputedTime; refused != (c.tells && doubt > 0) {
				t.Errorf("with a doubt of %d ms, %.60q is refused: %v", doubt, c.ops[0].Value, refused)
			}
		}
	}
}

func TestACancelledScriptStopsAlthoughItLooksNothingUp(t *testing.T) {
	k := newBench(t).prepare(shard.MaxWriteVisits)
	k.cancelled.Store(true)
	k.run(scriptOp(t, "for i = 1, 30000 do redis.call('ping') end"))
	if !k.scratch.Stopped() {
		t.Errorf("it ran to its end, with %+v", k.outcome)
	}
}

func TestRenewedHashesMakeNoEntryThatIsTooLargeToSend(t *testing.T) {
	const hashes = 13_000
	b := &bench{shard: oddrequests.NewShard(t)}
	name := strings.Repeat("n", shard.MaxKeyBytes-30) + "#"
	for i := range hashes {
		b.shard.Write(opsOf(t, i, 1, "hsetex [ "+name+" ] px 20000 fields 1 f v", "hpexpire [ "+name+" ] 999999 fields 1 f"))
	}
	b.later = 30_000
	e := b.prepare(shard.MaxWriteVisits)
	e.run(opsOf(t, 0, 0, "dbsize"))
	size := len(shard.Draft{Effects: e.scratch.Lapsed}.After(shard.Point{}).Bytes())
	if size > wire.MaxEntryBytes || e.scratch.Unfinished || e.outcome.Results[0] != hashes {
		t.Errorf("it logs %d bytes first, is unfinished: %v, and has %+v", size, e.scratch.Unfinished, e.outcome)
	}
}

func TestTheLogRefusesAnEntryThatCouldNotBeSent(t *testing.T) {
	term := &Term{host: new(replica.Host), copy: new(replica.Copy)}
	huge := shard.Draft{Effects: []shard.Effect{{Kind: shard.Put, Value: make([]byte, wire.MaxEntryBytes)}}}
	if _, logged := term.Append(huge); logged || term.copy.Last().Position != 0 {
		t.Error("it was logged")
	}
}
