package pubsub

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/glob"
)

// slowPattern takes nearly maxMatchSteps to find that it does not fit longName.
const slowPattern = "*aaaaaaaaaaaab%d"

var longName = strings.Repeat("a", shard.MaxKeyBytes)

// patternFeed returns a feed that asks no node, with a subscriber of so many patterns for each form.
func patternFeed(patterns int, forms ...string) (f *feed, subscribers []*recorder) {
	h := NewHub(Options{Shards: 1, Memory: MaxBacklog})
	f = &feed{hub: h, stop: func() {}, audiences: map[shard.Channel][]listener{}, interest: NewInterest()}
	h.feeds[0] = f
	for _, form := range forms {
		r := new(recorder)
		r.Subscription = h.Open(r)
		for i := range patterns {
			c := shard.Channel{Name: fmt.Sprintf(form, i), Pattern: true}
			r.channels[c] = struct{}{}
			f.add(c, listener{Subscription: r.Subscription})
		}
		subscribers = append(subscribers, r)
	}
	return f, subscribers
}

func TestASubscriberEndsWhosePatternsTogetherTakeTooLong(t *testing.T) {
	forms := []string{slowPattern, "room:%d:*", slowPattern, "a[a%d]*"}
	f, subscribers := patternFeed(300, forms...)
	f.hub.deliver(f, shard.Message{Channel: []byte(longName)}, 1)
	for i, r := range subscribers {
		if slow := forms[i] == slowPattern; slow && r.why != errSlowPattern || !slow && r.why != nil {
			t.Errorf("the subscriber of %s ended with %v", forms[i], r.why)
		}
	}
	if got := subscribers[3].Waiting(); got != 300 {
		t.Errorf("the patterns that fit got %d messages", got)
	}
}

func TestAThousandUsualPatternsAreMatchedForEveryMessage(t *testing.T) {
	const messages = 20
	f, subscribers := patternFeed(1000, "*:%d:*")
	for at := range shard.Position(messages) {
		f.hub.deliver(f, shard.Message{Channel: []byte(longName[:200] + ":999:x")}, at+1)
	}
	if r := subscribers[0]; r.why != nil || r.Waiting() != messages {
		t.Errorf("it has %d messages, and ended with %v", r.Waiting(), r.why)
	}
}

func TestManySubscribersTogetherCannotHoldUpAMessage(t *testing.T) {
	bug := knownbug.Always(t, "slow-patterns-of-many-connections", "each message takes")
	var forms []string
	for i := range 60 {
		forms = append(forms, slowPattern+fmt.Sprint("-", i))
	}
	f, _ := patternFeed(16, forms...)
	f.matching([]byte(longName))
	total := 0
	for _, p := range f.patterns {
		_, steps := glob.Match(p.text, []byte(longName), maxMatchSteps)
		total += steps
	}
	if total > 10*maxSubscriberSteps {
		bug.Errorf("each message takes %d steps", total)
	}
}

// BenchmarkSlowPatterns shows how long the first message holds up a hub. 18 patterns are about the most that a subscriber keeps.
func BenchmarkSlowPatterns(b *testing.B) {
	for _, patterns := range []int{18, 1000} {
		b.Run(fmt.Sprint(patterns), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f, _ := patternFeed(patterns, slowPattern)
				b.StartTimer()
				f.matching([]byte(longName))
			}
		})
	}
}
