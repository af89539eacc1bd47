package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/wire"
)

// attemptOnce sends a write to the present primary, and returns its answer.
func (s *story) attemptOnce(t *testing.T, w *write) (result writes.Result) {
	t.Helper()
	answered := false
	s.attempt(w, s.named("primary")[0], localDelay, func(r writes.Result) { result, answered = r, true })
	if !s.await(time.Second, localDelay, func() bool { return answered }) || result.Refusal != nil {
		t.Fatalf("%v has no outcome: %v", w, result.Refusal)
	}
	return result
}

func TestAnAnsweredPopIsNotAppliedAgainAndAnOpenOneKeepsItsReply(t *testing.T) {
	s := beginStory(t, "nodes=4")
	k := s.newClient(s.nodes[0].Region)
	s.attemptOnce(t, s.newWrite(0, commandOp("zadd z 1 a"), commandOp("zadd z 2 b"), commandOp("zadd z 3 c")))
	answered := k.newCountedWrite(0, commandOp("zpopmax z"))
	first := s.attemptOnce(t, answered)
	answered.done = true
	open := k.newCountedWrite(0, commandOp("zpopmax z"))
	second := s.attemptOnce(t, open)
	s.attemptOnce(t, k.newCountedWrite(0, commandOp("zadd z 0 d")))
	for range 2 {
		s.advance(time.Second)
		if late := s.attemptOnce(t, answered); late.Position != first.Position || !late.Outcome.IsDropped() {
			t.Errorf("the late duplicate got %v at %d", late.Outcome.Unpack(), late.Position)
		}
		if repeat := s.attemptOnce(t, open); repeat.Position != second.Position || !bytes.Equal(repeat.Outcome, second.Outcome) {
			t.Errorf("the repeat got %v at %d", repeat.Outcome.Unpack(), repeat.Position)
		}
		s.play([]string{"restart", "primary"}, nil)
		s.advance(5 * time.Second)
	}
}

func TestAPopOfNothingTakesNoPosition(t *testing.T) {
	s := beginStory(t, "nodes=4")
	k, before := s.newClient(s.nodes[0].Region), s.truths[0].head.point.Position
	for range 3 {
		if r := s.attemptOnce(t, k.newCountedWrite(0, commandOp("zpopmax z"))); r.Position != before || r.Outcome.Binds() {
			t.Errorf("it was answered %v at %d, and the log ended at %d", r.Outcome.Unpack(), r.Position, before)
		}
	}
	// The sender of this one may be of an earlier release.
	if r := s.attemptOnce(t, s.newWrite(0, commandOp("zpopmax z"))); r.Position != before+1 || !r.Outcome.Binds() {
		t.Errorf("it was answered %v at %d, and the log ended at %d", r.Outcome.Unpack(), r.Position, before)
	}
}

func TestTheRepeatOfAPopOfNothingBarsItsFirstAttempt(t *testing.T) {
	s := beginStory(t, "nodes=4")
	pop := s.newClient(s.nodes[0].Region).newCountedWrite(0, commandOp("zpopmax z"))
	pop.doubtful++ // The network holds its first attempt.
	repeat := s.attemptOnce(t, pop)
	s.attemptOnce(t, s.newWrite(0, commandOp("zadd z 1 a")))
	s.play([]string{"restart", "primary"}, nil)
	s.advance(5 * time.Second)
	pop.doubtful = 0
	if late := s.attemptOnce(t, pop); late.Position != repeat.Position || !s.truths[0].head.rows["z"].Exists() {
		t.Errorf("the late attempt got %v at %d", late.Outcome.Unpack(), late.Position)
	}
}

func TestAReplacedPrimaryDoesNotAnswerThatThereIsNothingToPop(t *testing.T) {
	s := beginStory(t, "nodes=4")
	old := s.named("primary")[0]
	s.play([]string{"isolate", string(old.ID)}, nil)
	s.await(3*time.Second, localDelay, func() bool { return s.named("primary")[0] != old })
	s.advance(200 * time.Millisecond)
	s.attemptOnce(t, s.newWrite(0, commandOp("zadd z 1 a")))
	var result writes.Result
	s.attempt(s.newClient(old.Region).newCountedWrite(0, commandOp("zpopmax z")), old, localDelay, func(r writes.Result) { result = r })
	s.advance(5 * time.Second)
	if result.Refusal == nil || result.Refusal.Code != wire.Unavailable {
		t.Errorf("it answered %+v", result)
	}
}
