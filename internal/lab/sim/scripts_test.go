package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rounds of countingScript.
const shortScript, longScript = 0, 200_000

func countingOp(rounds int, own string, undeclared ...string) shard.Op {
	words := [][]byte{[]byte("eval"), []byte(countingScript), []byte("1"), []byte(own), fmt.Append(nil, rounds)}
	for _, key := range undeclared {
		words = append(words, []byte(key))
	}
	call, _ := command.Parse(words)
	return call.Op(shard.RESP2)
}

func (s *coldStory) script(rounds int, own string, undeclared ...string) *write {
	return s.start(s.newWrite(0, countingOp(rounds, own, undeclared...)))
}

func TestW7AScriptWaitsForAWorkerThatHasItsUndeclaredKey(t *testing.T) {
	s := beginColdStory(t)
	cold := s.write(shard.OpIncrement, "{t}shared")
	s.reads.misses = 0
	script := s.script(shortScript, "{t}own", "{t}shared")
	s.reads.quickest = 0
	s.advance(3 * coldWork)
	if !slices.Equal(s.answered, []*write{cold, script}) || string(s.row("{t}shared").Value) != "2" {
		t.Errorf("they were answered in the order %v, and left %q", s.answered, s.row("{t}shared").Value)
	}
}

func TestW7ALongScriptHoldsUpOnlyTheTagsThatItHasMet(t *testing.T) {
	s := beginColdStory(t)
	s.reads.misses = 0
	script := s.script(longScript, "{t}own", "{u}shared")
	s.advance(coldWork * 3 / 2) // It has met the key, and has started over.
	sameTag, deletion, other := s.write(shard.OpPut, "{u}shared"), s.write(shard.OpDeleteTag, "u"), s.write(shard.OpPut, "{t}other")
	s.advance(3 * coldWork)
	if want := []*write{other, script, sameTag, deletion}; !slices.Equal(s.answered, want) {
		t.Errorf("they were answered in the order %v", s.answered)
	}
}

func TestW7AnUndeclaredKeyDoesNotExpireBeneathAWorker(t *testing.T) {
	for life := coldWork; life < 5*coldWork; life += coldWork / 2 { // One of them ends within the script's last try.
		s := beginColdStory(t)
		s.reads.misses = 0
		s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: []byte("{u}k"), Value: []byte("5"), Expiry: shard.ExpiryAfter, Number: life.Milliseconds()}))
		script := s.script(longScript, "{t}own", "{u}k")
		s.advance(6 * coldWork)
		if script.result.Refusal != nil || len(s.answered) != 2 { // The checks of W1 have seen its entry.
			t.Errorf("with a life of %v, it was answered %+v", life, script.result)
		}
	}
}

func TestW7ALongScriptFailsAWriteThatItSharesWithOthersAtOnce(t *testing.T) {
	s := beginColdStory(t)
	s.reads.misses = 0
	lone := countingOp(longScript, "a")
	lone.Number = shard.LoneScript
	put := shard.Op{Kind: shard.OpPut, Key: []byte("b")}
	for blamed, ops := range map[int64][]shard.Op{1: {lone, put, put}, 2: {put, put, lone, put}} {
		var got shard.Outcome
		primary := s.named("primary")[0].process
		primary.input(func() {
			primary.core.Write(0, &shard.Write{Ops: ops}, func(r writes.Result) { got = r.Outcome.Unpack() })
		})
		s.advance(coldWork / 2)
		if got.Failure != shard.EffectsTooLarge || got.Results[0] != blamed {
			t.Errorf("got %+v, want op %d to be blamed", got, blamed)
		}
	}
}

func TestW5ALateScriptDoesNotChangeAnUndeclaredKeyThatWasWrittenSince(t *testing.T) {
	s := beginColdStory(t)
	s.reads.misses = 0
	sent := s.named("primary")[0].process.now()
	s.advance(time.Second)
	s.write(shard.OpPut, "{t}written")
	for key, refused := range map[string]bool{"{t}written": true, "{t}other": false} {
		late := s.newWrite(0, countingOp(shortScript, "{t}own"+key, key))
		late.Postmark = shard.Postmark{Sent: sent, Yields: sent.Add(time.Second / 2)}
		if s.start(late); (late.result.Refusal != nil) != refused {
			t.Errorf("a script on %s was answered %+v", key, late.result)
		}
	}
}

// Each entry is compared with what the model makes of the one before it, so a script that has read a stale row fails the run.
func TestW7ScriptsAmongOtherWritesOfTheirUndeclaredKeys(t *testing.T) {
	for seed := range uint64(12) {
		s, random := beginColdStory(t), rand.New(rand.NewPCG(seed, 7))
		s.reads.misses, s.reads.quickest, s.reads.spread = []float64{0.1, 0.5, 1}[seed%3], 0, 20*time.Millisecond
		key := func() string {
			if seed%4 == 0 { // So many that a script comes to claim the whole shard.
				return fmt.Sprint("plain", random.IntN(30))
			}
			return fmt.Sprintf("{%d}%d", random.IntN(3), random.IntN(3))
		}
		const count = 150
		var confirmed int
		for range count {
			op := shard.Op{Kind: shard.OpIncrement, Key: []byte(key()), Number: 1}
			switch n := random.IntN(20); {
			case n < 8:
				keys := make([]string, pick(random, 1, 1, 2, 3, 3, 3, 3, 25))
				for i := range keys {
					keys[i] = key()
				}
				op = countingOp(pick(random, shortScript, shortScript, shortScript, shortScript, longScript), key(), keys...)
			case n < 11:
				op = shard.Op{Kind: shard.OpPut, Key: op.Key, Value: []byte("100"), Expiry: shard.ExpiryAfter, Number: 30}
			case n < 13 && shard.Tag(op.Key) != nil:
				op = shard.Op{Kind: shard.OpDeleteTag, Key: bytes.Clone(shard.Tag(op.Key))}
			}
			s.attempt(s.newWrite(0, op), s.named("primary")[0], localDelay, func(r writes.Result) {
				if r.Refusal == nil {
					confirmed++
				}
			})
			s.advance(time.Duration(random.IntN(80)) * time.Millisecond)
		}
		s.advance(4 * time.Second)
		if confirmed != count {
			t.Errorf("with seed %d, %d of %d writes were confirmed", seed, confirmed, count)
		}
	}
}
