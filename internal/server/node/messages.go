package node

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// anyChannel stands among a shard's watched tags for all of its messages. No tag has this brace.
var anyChannel = []byte("}")

func hasMessage(e shard.Entry) bool {
	for range e.Messages() {
		return true
	}
	for range e.Expiries() {
		return true
	}
	return false
}

// listen is follow for a verb that Listens.
func (r *reads) listen(w *wait, hasRoom func(deadline shard.Instant) bool) (_ []shard.Entry, refusal *wire.Refusal, until *signal) {
	id, asked := w.req.Shard, w.req.Interest
	if w.proof.age == 0 && w.req.Verb == wire.ListenChanges {
		w.proof = r.proofOf(id, w.bound)
	}
	if asked.Listener == 0 {
		w.looked = r.Applied(id)
		return nil, nil, nil
	}
	tag := anyChannel
	if w.req.Verb == wire.ListenKeys || w.req.Verb == wire.ListenChanges {
		tag = nil
	}
	if w.interest == nil {
		if w.interest, refusal = r.interests.take(id, asked, clock.Now()); refusal != nil {
			return nil, refusal, nil
		}
		w.interest.ofKeys.Store(tag == nil)
		if asked.Base != asked.Version { // The listener's last request may still wait, and would keep its place.
			r.copyViews[id].watches.rouse(tag)
		}
	} else if !w.interest.isAt(asked.Version) {
		return nil, errOtherInterest, nil
	}
	entries, refusal, until := r.follow(w, tag, r.turnMessages, hasRoom)
	if asked.Until == 0 && asked.Base != asked.Version || asked.Until != 0 && w.looked >= asked.Until {
		until = nil
	}
	return entries, refusal, until
}

// turnMessages moves w over some of the entries up to last, and returns the messages that it wants, in entries without hashes.
func (r *reads) turnMessages(w *wait, last shard.Position) ([]shard.Entry, *wire.Refusal) {
	entries, refusal := r.changes(w.req.Shard, w.looked, last)
	in := w.interest
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.version != w.req.Interest.Version {
		return nil, errOtherInterest
	}
	w.looked += shard.Position(len(entries))
	if w.req.Verb == wire.ListenKeys {
		return command.NewsOfKeys(entries, in.wants), refusal
	}
	prefixes, kept := w.req.Interest.Prefixes, entries[:0]
	var wanted []shard.Effect
	for _, e := range entries {
		wanted = wanted[:0]
		if w.req.Verb == wire.ListenChanges {
			wanted = in.appendChanges(wanted, e, prefixes)
		} else {
			wanted = in.appendMessages(wanted, e.Messages(), prefixes)
			wanted = in.appendMessages(wanted, e.Expiries(), prefixes)
		}
		if len(wanted) > 0 {
			kept = append(kept, e.Part(wanted))
		}
	}
	if len(kept) > 0 && r.isTooOld(w.req, kept[0]) {
		return nil, errOldNews
	}
	return kept, refusal
}

// oldestMessage outlasts any subscriber's patience.
const oldestMessage = 2 * pubsub.Patience

var errOldNews = wire.Refuse(wire.Trimmed, "a listener is told only what has happened lately")

// isTooOld keeps listening, which any token may do, from reading the log as a feed does. A prefix shows the names of keys
// that may since have been deleted, so it reaches back no further than a read does. A cache that is further behind is dropped.
func (r *reads) isTooOld(req *wire.Request, e shard.Entry) bool {
	oldest := oldestMessage
	if req.Verb == wire.ListenChanges && len(req.Interest.Prefixes) > 0 {
		oldest = shard.MaxAge
	}
	return e.Date() < r.node.engine.time.span().Earliest-shard.WallTime(oldest.Milliseconds())
}

func (in *interest) appendMessages(wanted []shard.Effect, messages iter.Seq[shard.Message], prefixes [][]byte) []shard.Effect {
	for message := range messages {
		starts := func(prefix []byte) bool { return bytes.HasPrefix(message.Channel, prefix) }
		if in.wants(message.Hash()) || !message.Sharded && slices.ContainsFunc(prefixes, starts) {
			wanted = append(wanted, message.Effect())
		}
	}
	return wanted
}

// wants needs the interest's lock.
func (in *interest) wants(hash shard.ChannelHash) bool {
	_, listens := in.channels[hash]
	return listens
}
