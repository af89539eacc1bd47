package pubsub

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// scriptedShard answers each request for messages with the next of its answers.
type scriptedShard struct {
	head    shard.Position
	answers chan *wire.Response
	last    *wire.Request
}

func (s *scriptedShard) ask(ctx context.Context, req *wire.Request) route.Result {
	answer := s.respond(ctx, req)
	if answer.Code != wire.OK {
		return route.Result{Err: &route.Error{Refusal: answer.Refusal}}
	}
	return route.Result{Response: *answer}
}

func (s *scriptedShard) respond(ctx context.Context, req *wire.Request) *wire.Response {
	if req.Interest.Listener == 0 {
		return &wire.Response{Position: s.head}
	}
	s.last = req
	select {
	case answer := <-s.answers:
		return answer
	case <-ctx.Done():
		return refusal(wire.Unavailable)
	}
}

func (s *scriptedShard) answer(r *wire.Response) {
	s.answers <- r
	synctest.Wait()
}

func refusal(code wire.Code) *wire.Response { return &wire.Response{Refusal: wire.Refusal{Code: code}} }

func messageAt(at shard.Position, size int) *wire.Response {
	message := shard.Message{Channel: []byte("a"), Payload: make([]byte, size)}
	return &wire.Response{Position: at, Entries: []shard.Entry{shard.Draft{Effects: []shard.Effect{message.Effect()}}.After(shard.Point{Position: at - 1})}}
}

type recorder struct {
	*Subscription
	observed shard.Position
	why      *route.Error
}

func (r *recorder) Observe(_ shard.ID, at shard.Position) { r.observed = max(r.observed, at) }
func (r *recorder) Ready()                                {}
func (r *recorder) Ended(why *route.Error)                { r.why = why }

func (r *recorder) add(name string) *route.Error {
	_, bad := r.Subscribe(context.Background(), []shard.Channel{{Name: name}})
	return bad
}

// withSubscribers runs a story with one subscriber on the channel "a", and another without channels.
func withSubscribers(t *testing.T, story func(t *testing.T, s *scriptedShard, first, second *recorder)) {
	synctest.Test(t, func(t *testing.T) {
		s, first, second := &scriptedShard{head: 10, answers: make(chan *wire.Response)}, new(recorder), new(recorder)
		hub := NewHub(Options{Shards: 1, Ask: s.ask, Memory: 1000})
		first.Subscription, second.Subscription = hub.Open(first), hub.Open(second)
		if bad := first.add("a"); bad != nil {
			t.Fatal(bad)
		}
		synctest.Wait()
		story(t, s, first, second)
		first.Close()
		if second.Close(); hub.channelBytes != 0 || hub.queuedBytes != 0 || len(hub.feeds) > 0 {
			t.Errorf("an empty hub has %d and %d bytes, and %d feeds", hub.channelBytes, hub.queuedBytes, len(hub.feeds))
		}
	})
}

func TestASubscriptionBeginsBehindARequestThatLacksItsChannel(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, _, second *recorder) {
		done := make(chan *route.Error, 1)
		go func() { done <- second.add("b") }()
		if synctest.Wait(); len(done) > 0 {
			t.Error("it began while the open request could still pass over its messages")
		}
		s.answer(&wire.Response{Position: 20})
		if bad := <-done; bad != nil || second.observed != 20 || s.last.After != 20 || len(s.last.Interest.Add) != 1 {
			t.Errorf("it got %v at %d, and the feed asked for %+v after %d", bad, second.observed, s.last.Interest, s.last.After)
		}
		if s.answer(refusal(wire.Conflict)); s.last.After != 20 || s.last.Interest.Base != 0 || len(s.last.Interest.Add) != 2 {
			t.Errorf("a copy that did not know the feed was asked for %+v after %d", s.last.Interest, s.last.After)
		}
	})
}

func TestAFeedThatLagsGivesNoEarlierMessage(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, first, second *recorder) {
		s.head = 11
		bad := second.add("a")
		s.answer(messageAt(11, 0))
		if s.answer(messageAt(12, 0)); bad != nil || first.Waiting() != 2 || second.Waiting() != 1 || second.observed != 12 {
			t.Errorf("they have %d and %d messages, up to %d: %v", first.Waiting(), second.Waiting(), second.observed, bad)
		}
	})
}

func TestASubscriberWhoJoinsWithinAnAnswerObservesWhatItMissed(t *testing.T) {
	withSubscribers(t, func(t *testing.T, _ *scriptedShard, first, second *recorder) {
		hub := first.hub
		hub.mu.Lock() // A feed lets go of it between two messages of one answer.
		hub.deliver(hub.feeds[0], shard.Message{Channel: []byte("a")}, 11)
		hub.mu.Unlock()
		if bad := second.add("a"); bad != nil || second.Waiting() != 0 || second.observed != 11 {
			t.Errorf("it has %d messages, and its reads must reflect %d, want 11: %v", second.Waiting(), second.observed, bad)
		}
	})
}

func TestASubscriptionEndsRatherThanMissAMessage(t *testing.T) {
	for code, after := range map[wire.Code]time.Duration{wire.Trimmed: 0, wire.Stale: Patience} {
		withSubscribers(t, func(t *testing.T, s *scriptedShard, first, second *recorder) {
			if s.answer(refusal(wire.Stale)); first.why != nil {
				t.Errorf("one failure ended it: %v", first.why)
			}
			time.Sleep(after + time.Second)
			if s.answer(refusal(code)); first.why == nil || first.why.Code != code || second.why != nil {
				t.Errorf("%v ended them with %v and %v", code, first.why, second.why)
			}
		})
	}
}

func TestAFullHubEndsItsSlowestSubscriberAndTakesNoMoreChannels(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, first, second *recorder) {
		if second.add("a") != nil || second.add(string(make([]byte, 900))) != errNoMemory {
			t.Error("only the second channel should be refused")
		}
		for at := range shard.Position(3) {
			s.answer(messageAt(11+at, 300))
			second.Take(0)
		}
		if first.why != errSlow || second.why != nil {
			t.Errorf("they ended with %v and %v", first.why, second.why)
		}
	})
}

func TestAMessageCountsUntilItsBorrowerHasSentIt(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, first, second *recorder) {
		if bad := second.add("a"); bad != nil {
			t.Fatal(bad)
		}
		s.answer(messageAt(11, 500))
		first.Borrow(0)
		second.Borrow(0)
		second.Return()
		if s.answer(messageAt(12, 500)); first.why != errSlow || second.why != nil {
			t.Errorf("they ended with %v and %v", first.why, second.why)
		}
	})
}

func TestChannelsThatANodeHasNoRoomForStallNoOthers(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, first, second *recorder) {
		s.answer(&wire.Response{Position: 10})
		if bad := second.add("b"); bad != nil {
			t.Fatal(bad)
		}
		synctest.Wait()
		s.answer(&wire.Response{Refusal: *wire.ErrManyChannels})
		if s.answer(refusal(wire.Conflict)); first.why != nil || second.why == nil || len(s.last.Interest.Add) != 1 {
			t.Errorf("they ended with %v and %v, and the feed asked for %+v", first.why, second.why, s.last.Interest)
		}
	})
}

func TestAChannelThatTheServerMayNotReadStallsNoOthers(t *testing.T) {
	for _, sharded := range []bool{false, true} {
		withSubscribers(t, func(t *testing.T, s *scriptedShard, first, second *recorder) {
			s.answer(&wire.Response{Position: 10})
			if _, bad := second.Subscribe(t.Context(), []shard.Channel{{Name: shard.AllExpiries.Name, Sharded: sharded}}); bad != nil {
				t.Fatal(bad)
			}
			synctest.Wait()
			if s.answer(&wire.Response{Refusal: *wire.ErrWide}); first.why != nil || second.why == nil || s.last.IsWide() {
				t.Errorf("they ended with %v and %v, and the feed asked for %+v", first.why, second.why, s.last.Interest)
			}
		})
	}
}
