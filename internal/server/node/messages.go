package node

import (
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
	return false
}

// listen is follow for a wire.Listen or wire.ListenKeys.
func (r *reads) listen(w *wait, hasRoom func(deadline shard.Instant) bool) (_ []shard.Entry, refusal *wire.Refusal, until *signal) {
	id, asked := w.req.Shard, w.req.Interest
	if asked.Listener == 0 {
		w.looked = r.Applied(id)
		return nil, nil, nil
	}
	if w.interest == nil {
		if w.interest, refusal = r.interests.take(id, asked, clock.Now()); refusal != nil {
			return nil, refusal, nil
		}
	}
	tag := anyChannel
	if w.req.Verb == wire.ListenKeys {
		tag = nil
	}
	entries, refusal, until := r.follow(w, tag, r.turnMessages, hasRoom)
	if asked.Base != asked.Version {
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
	kept := entries[:0]
	var wanted []shard.Effect
	for _, e := range entries {
		wanted = wanted[:0]
		for message := range e.Messages() {
			if in.wants(message.Hash()) {
				wanted = append(wanted, message.Effect())
			}
		}
		if len(wanted) > 0 {
			kept = append(kept, e.Part(wanted))
		}
	}
	return kept, refusal
}

// wants needs the interest's lock.
func (in *interest) wants(hash shard.ChannelHash) bool {
	_, listens := in.channels[hash]
	return listens
}
