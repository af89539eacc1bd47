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

	audiences map[shard.Channel][]listener
	hashes    map[shard.ChannelHash]int      // How many of those channels have each.
	changed   map[shard.ChannelHash]struct{} // Since the last request.
	untaken   map[shard.ChannelHash]struct{} // Those that changed in the requests since the last answer.
	id        wire.ListenerID
	version   wire.InterestVersion

	after     shard.Position
	pace      pace
	asking    chan struct{}      // Closed when the next request is made, or the feed stops. Nil unless somebody waits.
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
		h.feeds[id] = &feed{
			hub: h, shard: id, stop: stop, after: after, id: wire.ListenerID(rand.Uint64() | 1),
			audiences: map[shard.Channel][]listener{}, hashes: map[shard.ChannelHash]int{}, changed: map[shard.ChannelHash]struct{}{},
		}
		go h.feeds[id].run(ctx)
	}
	return h.feeds[id]
}

func (f *feed) add(c shard.Channel, l listener) {
	if f.audiences[c] = append(f.audiences[c], l); len(f.audiences[c]) == 1 {
		f.count(c.Hash(), +1)
	}
}

// remove stops a feed that is left without channels.
func (f *feed) remove(c shard.Channel, s *Subscription) {
	if f.audiences[c] = slices.DeleteFunc(f.audiences[c], func(l listener) bool { return l.Subscription == s }); len(f.audiences[c]) == 0 {
		delete(f.audiences, c)
		f.count(c.Hash(), -1)
	}
	if len(f.audiences) == 0 {
		delete(f.hub.feeds, f.shard)
		f.stop()
		f.wake()
	}
}

func (f *feed) count(hash shard.ChannelHash, change int) {
	if f.hashes[hash] += change; f.hashes[hash] == 0 {
		delete(f.hashes, hash)
	}
	f.changed[hash] = struct{}{}
}

// hurry returns what is closed once the feed has no request open that lacks one of its channels, or nil if that is so now.
func (f *feed) hurry() <-chan struct{} {
	if len(f.changed) == 0 {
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
		result := f.hub.opts.Ask(asked, f.request(whole, cancel))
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
		case lasting(result.Err.Code) || time.Since(heardAt) > Patience:
			f.fail(result.Err)
		default:
			_ = clock.Sleep(ctx, retryPause+rand.N(retryPause)) // The loop ends with ctx.
		}
	}
}

func lasting(code wire.Code) bool {
	return code == wire.Trimmed || code == wire.NoAuth || code == wire.NoPerm || code == wire.Invalid || code == wire.TooLarge
}

// request names all channels if whole is set, and otherwise those that have changed. One with changes is
// answered without a wait and is never interrupted, so messages flow however often the channels change.
func (f *feed) request(whole bool, cancel context.CancelFunc) *wire.Request {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	in := &wire.Interest{Listener: f.id, Base: f.version, Version: f.version + 1}
	switch f.interrupt = nil; {
	case whole || len(f.changed) > len(f.hashes):
		in.Base, in.Add = 0, slices.Collect(maps.Keys(f.hashes))
	case len(f.changed) == 0:
		in.Version, f.interrupt = f.version, cancel
	default:
		for hash := range f.changed {
			if f.hashes[hash] > 0 {
				in.Add = append(in.Add, hash)
			} else {
				in.Drop = append(in.Drop, hash)
			}
		}
	}
	if f.version = in.Version; len(f.changed) > 0 {
		maps.Copy(f.changed, f.untaken)
		f.untaken, f.changed = f.changed, map[shard.ChannelHash]struct{}{}
	}
	f.wake()
	return &wire.Request{Verb: wire.Listen, Shard: f.shard, After: f.after, MaxAge: shard.MaxAge, Interest: in}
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
		for concerns(c) && len(f.audiences[c]) > 0 {
			f.audiences[c][0].end(why)
		}
	}
}
