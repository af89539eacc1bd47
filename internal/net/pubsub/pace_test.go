package pubsub

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A stream has twice what a subscriber has room for.
const (
	streamLength, streamPayload = 500, 2 * MaxBacklog / streamLength
	streamStep                  = 10 * time.Millisecond
)

// streamed returns a message of the stream.
func streamed(i int) *wire.Response {
	message, at := shard.Message{Channel: []byte("a"), Payload: make([]byte, streamPayload)}, shard.Position(11+i)
	draft := shard.Draft{Time: shard.LogTime(i) * shard.LogTime(streamStep.Milliseconds()), Effects: []shard.Effect{message.Effect()}}
	return &wire.Response{Position: at, Entries: []shard.Entry{draft.After(shard.Point{Position: at - 1})}}
}

func TestAFeedThatCatchesUpDropsNoSubscriberThatKeepsPace(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, steady, _ *recorder) {
		steady.hub.opts.Memory = 8 * MaxBacklog
		took := make(chan time.Duration)
		go func() {
			began := time.Now()
			for i := 0; i < streamLength && len(steady.Channels()) > 0; i++ {
				select {
				case s.answers <- streamed(i):
				case <-time.After(Patience):
				}
			}
			took <- time.Since(began)
		}()
		got := 0
		for range streamLength {
			time.Sleep(streamStep)
			got += len(steady.Take(0))
		}
		if caughtUp := <-took; got != streamLength || caughtUp >= streamLength*streamStep {
			t.Errorf("it got %d of %d messages, which took the feed %v", got, streamLength, caughtUp)
		}
	})
}

func TestAStuckSubscriberDelaysNoCurrentMessage(t *testing.T) {
	withSubscribers(t, func(t *testing.T, s *scriptedShard, stuck, quick *recorder) {
		stuck.hub.opts.Memory = 8 * MaxBacklog
		if bad := quick.add("a"); bad != nil {
			t.Fatal(bad)
		}
		for i := range streamLength {
			time.Sleep(streamStep)
			published := time.Now()
			if s.answer(streamed(i)); len(quick.Take(0)) != 1 || time.Since(published) > 0 {
				t.Fatalf("message %d was held up", i)
			}
		}
		if stuck.why != errSlow {
			t.Errorf("the stuck one ended with %v", stuck.why)
		}
	})
}
