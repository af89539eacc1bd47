package pubsub

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// feed reads one shard's messages. Each request goes on from the position at which the last
// one ended, so it does not matter which copy answers, or how many requests fail.
type feed struct {
	hub   *Hub
	shard shard.ID
	stop  context.CancelFunc

	audiences   map[shard.Channel][]listener
	patterns    []pattern // Those among the audiences.
	prefixBytes int
	interest    Interest
	untaken     Hashes // Those that changed in the requests since the last answer.

	after     shard.Position
	pace      pace
	asking    chan struct{}      // Closed by the next request, or when the feed stops. Nil unless somebody waits.
	interrupt context.CancelFunc // Nil unless the open request may be waiting for a message.
}

// listener is a subscription that gets a channel's messages after a position.
type listener struct {
	*Subscription
	after shard.Position
}

// feedOf returns a shard's feed. A new one starts after a position.
func (h *Hub) feedOf(id shard.ID, after shard.Position) *feed {
	if h.feeds[id] == nil {
		ctx, stop := context.WithCancel(context.Background())
		h.feeds[id] = &feed{hub: h, shard: id, stop: stop, after: after, audiences: map[shard.Channel][]listener{}, interest: NewInterest()}
		go h.feeds[id].run(ctx)
	}
	return h.feeds[id]
}

func (f *feed) add(c shard.Channel, l listener) {
	f.audiences[c] = append(f.audiences[c], l)
	if !c.Pattern {
		f.count(c, +1)
	} else if len(f.audiences[c]) == 1 {
		f.addPattern(c)
	}
}

// remove stops a feed that is left without channels.
func (f *feed) remove(c shard.Channel, s *Subscription) {
	if f.audiences[c] = slices.DeleteFunc(f.audiences[c], func(l listener) bool { return l.Subscription == s }); len(f.audiences[c]) == 0 {
		delete(f.audiences, c)
	}
	if !c.Pattern {
		f.count(c, -1)
	} else if f.audiences[c] == nil {
		f.removePattern(c)
	}
	if f.hub.opts.Widely && f.interrupt != nil { // A census asks the nodes.
		f.interrupt()
	}
	if len(f.audiences) == 0 {
		delete(f.hub.feeds, f.shard)
		f.hub.lastListeners[f.shard] = f.interest.id
		f.stop()
		f.wake()
	}
}

// count follows a change of a channel's audience. A hub that tells no audiences counts only whether there is one.
func (f *feed) count(c shard.Channel, change int) {
	if !f.hub.opts.Widely && len(f.audiences[c]) > max(change, 0) {
		return
	}
	if c.Sharded {
		f.interest.Want(c.Hash(), wire.Audience{Sharded: change})
	} else {
		f.interest.Want(c.Hash(), wire.Audience{Plain: change})
	}
}

// excess returns the limit that the feed has passed, or nil.
func (f *feed) excess() *route.Error {
	switch {
	case f.interest.Len() > wire.MaxInterest:
		return errNoMemory
	case len(f.patterns) > wire.MaxPrefixes || f.prefixBytes > wire.MaxPrefixBytes:
		return errManyPatterns
	}
	return nil
}

// hurry returns what is closed once the feed has told a node of all its channels, or nil if it has no request open that lacks one.
func (f *feed) hurry() <-chan struct{} {
	if !f.interest.Changed() {
		return nil
	}
	if f.interrupt != nil {
		f.interrupt()
	}
	if f.asking == nil {
		f.asking = make(chan struct{})
	}
	return f.asking
}

func (f *feed) wake() {
	if f.asking != nil {
		close(f.asking)
		f.asking = nil
	}
}

func (f *feed) run(ctx context.Context) {
	for whole, heardAt := true, time.Now(); ctx.Err() == nil; {
		asked, cancel := context.WithCancel(ctx)
		req, awaited := f.request(whole, cancel)
		result := f.hub.opts.Ask(asked, req)
		if awaited != nil {
			close(awaited)
		}
		interrupted := asked.Err() != nil
		switch cancel(); {
		case result.Err == nil:
			whole, heardAt, f.untaken = false, time.Now(), nil
			f.take(ctx, &result.Response)
		case interrupted:
		case result.Err.Code == wire.Conflict && !whole:
			whole = true
		case len(f.untaken) > 0 && strings.Contains(result.Err.Reason, wire.ErrManyChannels.Reason):
			f.endUntaken(result.Err)
		case result.Err.Code == wire.NoPerm && req.IsWide() && time.Since(heardAt) <= Patience:
			f.end(result.Err, func(c shard.Channel) bool { return !Confined(c) })
			whole = true
		case lasting(result.Err.Code) || time.Since(heardAt) > Patience:
			f.fail(result.Err)
		default:
			_ = clock.Sleep(ctx, retryPause+rand.N(retryPause)) // The loop ends with ctx.
		}
	}
	f.takeLeave()
}

// takeLeave tells a node that the feed has no subscribers any more, so that no census counts them.
func (f *feed) takeLeave() {
	if !f.hub.opts.Widely {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), wire.ListenerLife)
	defer cancel()
	req, _ := f.request(true, nil)
	f.hub.opts.Ask(ctx, req)
}

func lasting(code wire.Code) bool {
	return code == wire.Trimmed || code == wire.NoAuth || code == wire.NoPerm || code == wire.Invalid || code == wire.TooLarge
}

// request names all channels if whole is set, and otherwise those that have changed. One with changes is
// answered without a wait and is never interrupted, so messages flow however often the channels change.
// It also returns what to close once the request has ended, or nil.
func (f *feed) request(whole bool, cancel context.CancelFunc) (_ *wire.Request, awaited chan struct{}) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	in, changed := f.interest.Next(whole)
	if f.interrupt = nil; in.Version == in.Base {
		f.interrupt = cancel
	}
	if len(changed) > 0 {
		maps.Copy(changed, f.untaken)
		f.untaken = changed
	}
	req := &wire.Request{Verb: wire.Listen, Shard: f.shard, After: f.after, MaxAge: shard.MaxAge, Interest: in}
	if f.hub.opts.Widely {
		req.Verb, in.Prefixes = wire.ListenWidely, f.prefixes()
	} else {
		in.Audiences = nil
		f.wake() // Only a census needs the node to have taken the request.
	}
	awaited, f.asking = f.asking, nil
	return req, awaited
}

func (f *feed) take(ctx context.Context, answer *wire.Response) {
	for _, e := range answer.Entries {
		for m := range e.Messages() {
			f.hub.mu.Lock() // For one message, since it may have thousands of subscribers.
			crowded, awaited := f.hub.deliver(f, m, e.Position), f.asking != nil
			if f.hub.mu.Unlock(); crowded && !awaited {
				f.pace.keep(ctx, e.Receipt().Time)
			}
		}
	}
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	f.after = max(f.after, answer.Position)
}

// fail ends every subscription that might miss a message.
func (f *feed) fail(why *route.Error) { f.end(why, func(shard.Channel) bool { return true }) }

// endUntaken ends the subscriptions whose channels a node has no room for, so that the others get their messages.
func (f *feed) endUntaken(why *route.Error) {
	f.end(why, func(c shard.Channel) bool {
		_, untaken := f.untaken[c.Hash()]
		return untaken
	})
	f.untaken = nil
}

func (f *feed) end(why *route.Error, concerns func(shard.Channel) bool) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	for c := range f.audiences {
		if concerns(c) {
			f.endAudience(c, why)
		}
	}
}

func (f *feed) endAudience(c shard.Channel, why *route.Error) {
	for len(f.audiences[c]) > 0 {
		f.audiences[c][0].end(why)
	}
}
