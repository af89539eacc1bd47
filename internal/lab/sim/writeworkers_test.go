package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// coldStory is a cluster in which every write that looks at the state takes a worker for coldWork.
type coldStory struct {
	*story
	answered []*write // In the order of their answers, which are in their field result.
}

const coldWork = 500 * time.Millisecond

func beginColdStory(t *testing.T) *coldStory {
	s := &coldStory{story: beginStory(t, "nodes=4")}
	s.reads.misses, s.reads.quickest = 1, coldWork
	return s
}

// start sends a write to the primary, and returns once that has it.
func (s *coldStory) start(w *write) *write {
	s.attempt(w, s.named("primary")[0], localDelay, func(r writes.Result) { w.result, s.answered = r, append(s.answered, w) })
	s.advance(patience)
	return w
}

func (s *coldStory) write(kind shard.OpKind, key string) *write {
	return s.start(s.newWrite(0, shard.Op{Kind: kind, Key: []byte(key), Value: []byte("7"), Number: 1}))
}

func (s *coldStory) row(key string) shard.Row { return s.truths[0].head.rows[key] }

func TestW6AColdWriteHoldsUpOnlyTheWritesOfItsKeys(t *testing.T) {
	s := beginColdStory(t)
	cold, sameKey, otherKey := s.write(shard.OpIncrement, "{t}k"), s.write(shard.OpPut, "{t}k"), s.write(shard.OpPut, "{t}other")
	s.advance(2 * coldWork)
	if want := []*write{otherKey, cold, sameKey}; !slices.Equal(s.answered, want) || string(s.row("{t}k").Value) != "7" {
		t.Errorf("they were answered in the order %v, and left %q", s.answered, s.row("{t}k").Value)
	}
}

func TestW6TheDeleteOfATagWaitsForEveryWorkerOnItsKeys(t *testing.T) {
	s := beginColdStory(t)
	slow := s.write(shard.OpIncrement, "{t}slow")
	s.reads.quickest = 0
	quick, tag := s.write(shard.OpIncrement, "{t}quick"), s.write(shard.OpDeleteTag, "t")
	later := s.write(shard.OpPut, "{t}later")
	s.advance(2 * coldWork)
	if want := []*write{quick, slow, tag, later}; !slices.Equal(s.answered, want) {
		t.Errorf("they were answered in the order %v", s.answered)
	}
}

func TestW6AKeyDoesNotExpireBeneathAWorker(t *testing.T) {
	s := beginColdStory(t)
	s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: []byte("k"), Expiry: shard.ExpiryAfter, Number: (coldWork * 3 / 2).Milliseconds()}))
	s.advance(patience)
	persist := s.start(s.newWrite(0, shard.Op{Kind: shard.OpExpire, Key: []byte("k")})) // Its second try spans the deadline.
	s.advance(3 * coldWork)
	if got := persist.result.Outcome.Unpack().Results; !slices.Equal(got, []int64{1}) || !s.row("k").Exists() {
		t.Errorf("the results are %v, and the row is %+v", got, s.row("k"))
	}
}

func TestW6AWorkersWriteIsNotLoggedOnceItsIDIsTaken(t *testing.T) {
	s := beginColdStory(t)
	cold := s.write(shard.OpIncrement, "k")
	delete(s.writes, cold.ID) // The checks of W1 would take the other write's entry for its.
	s.reads.misses = 0
	never := shard.Op{Kind: shard.OpCheck, Key: []byte("other"), If: shard.IfExists}
	s.start(&write{Write: shard.Write{ID: cold.ID, Repeat: true, Ops: []shard.Op{never}}})
	s.advance(2 * coldWork)
	if cold.result.Outcome.Unpack().Failure == shard.NoFailure || s.row("k").Exists() {
		t.Errorf("it was answered %+v, and left %+v", cold.result, s.row("k"))
	}
}

func TestW6AWorkersWriteIsNotLoggedAfterItsDeadline(t *testing.T) {
	s := beginColdStory(t)
	w := s.newWrite(0, shard.Op{Kind: shard.OpIncrement, Key: []byte("k"), Number: 1})
	w.StartBy = s.named("primary")[0].process.now().Add(coldWork / 2)
	s.start(w)
	s.advance(2 * coldWork)
	if w.result.Refusal == nil || w.result.Refusal.Code != wire.Unavailable || s.row("k").Exists() {
		t.Errorf("it was answered %+v, and left %+v", w.result, s.row("k"))
	}
}

func TestW6AWorkersWriteEndsWithItsTerm(t *testing.T) {
	s := beginColdStory(t)
	old := s.named("primary")[0]
	s.reads.quickest = 5 * coldWork
	w := s.write(shard.OpIncrement, "k")
	s.play([]string{"isolate", string(old.ID)}, nil)
	s.advance(3 * coldWork)
	s.play([]string{"mend"}, nil)
	s.advance(3 * coldWork)
	if s.named("primary")[0] == old || w.result.Refusal == nil || w.result.Refusal.Code != wire.Unavailable || s.row("k").Exists() {
		t.Fatalf("it was answered %+v, and left %+v", w.result, s.row("k"))
	}
	s.reads.quickest = 0
	s.start(w)
	if w.result.Refusal != nil || string(s.row("k").Value) != "1" {
		t.Errorf("its repeat was answered %+v, and left %+v", w.result, s.row("k"))
	}
}

func TestW6NoStepLooksUpMuchForAnyNumberOfLongWrites(t *testing.T) {
	const longWrites = 30
	s := &coldStory{story: beginStory(t, "nodes=3")}
	primary, key := s.named("primary")[0], []byte("big")
	s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: key, Value: make([]byte, shard.MaxValueBytes)}))
	s.advance(time.Second)
	long := slices.Repeat([]shard.Op{{Kind: shard.OpCheck, Key: key, If: shard.IfExists}}, shard.MaxLookupBytes/shard.MaxValueBytes)
	confirmed := 0
	for range longWrites {
		s.attempt(s.newWrite(0, long...), primary, localDelay, func(r writes.Result) {
			if r.Refusal == nil && r.Outcome.Unpack().Failure == shard.NoFailure {
				confirmed++
			}
		})
	}
	s.advance(3 * time.Second)
	if most := primary.process.mostLookedUp; confirmed != longWrites || most > shard.MaxLookupBytes/8 {
		t.Errorf("%d were confirmed, and one step looked up %d bytes", confirmed, most)
	}
}

func TestW6AWorkerSeesTheEntriesThatHaveYetToCommit(t *testing.T) {
	s := beginColdStory(t)
	s.reads.quickest = 0
	s.play([]string{"delay", "primary", "b", "200ms"}, nil)
	s.write(shard.OpPut, "k")
	increment := func(key string) shard.Op { return shard.Op{Kind: shard.OpIncrement, Key: []byte(key), Number: 1} }
	both := s.start(s.newWrite(0, increment("cold"), increment("k")))
	s.advance(time.Second)
	if got := both.result.Outcome.Unpack().Results; !slices.Equal(got, []int64{1, 8}) {
		t.Errorf("the sums are %v", got)
	}
}

// All of them are given to workers while there is room for their replies.
func TestW6WorkersWithLargeRepliesDoNotStopTheShardsWrites(t *testing.T) {
	const keys, valueBytes = 20, 200_000
	s := &coldStory{story: beginStory(t, "nodes=3 receipt-bytes=2000000")}
	for i := range keys {
		s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: []byte{byte(i)}, Value: make([]byte, valueBytes)}))
	}
	s.advance(time.Second)
	s.reads.misses, s.reads.quickest, s.answered = 1, coldWork, nil
	for i := range keys {
		read := shard.Op{Kind: shard.OpRead, Key: []byte{byte(i)}, Number: shard.ReadValue}
		w := &write{Write: shard.Write{ID: shard.RequestID{1, 2, byte(i)}, Ops: []shard.Op{read}}} // The model knows no such op.
		s.attempt(w, s.named("primary")[0], localDelay, func(r writes.Result) {
			if r.Refusal != nil {
				t.Errorf("read %d was refused: %v", i, r.Refusal)
			}
		})
	}
	s.advance(2 * coldWork)
	put := s.write(shard.OpPut, "other")
	if s.advance(3 * time.Second); put.result.Position == 0 {
		t.Errorf("a later put was answered %v", put.result.Refusal)
	}
}
