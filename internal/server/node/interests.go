package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	channelHashBytes = 8
	// What a listener and each of its channels take in memory.
	interestBytes, channelBytes = 256, 4 * channelHashBytes
)

// interests returns the bytes for the channels of all listeners.
func (m memory) interests() int { return int(m / 8) }

var errOtherInterest = wire.Refuse(wire.Conflict, "this node does not have that version of the listener's channels")

// interests remembers which channels each listener wants. It is only a cache: a listener that is unknown sends them all again.
type interests struct {
	mu    sync.Mutex
	known map[listenerOf]*interest // A sweep is due unless it is nil.
	room  int                      // In bytes.
}

// listenerOf has the token, so that no client can change or use the channels of another's listener.
type listenerOf struct {
	shard shard.ID
	token string
	id    wire.ListenerID
}

// interest is changed under both its own lock and that of the interests.
type interest struct {
	mu       sync.Mutex
	version  wire.InterestVersion
	channels map[shard.ChannelHash]audience
	ofKeys   atomic.Bool // Its hashes are no channels', so no census counts it.
	usedAt   shard.Instant
}

// audience is a wire.Audience.
type audience struct{ plain, sharded int32 }

// take brings a listener's channels to the version that it asks for.
func (all *interests) take(id shard.ID, asked *wire.Interest, now shard.Instant) (*interest, *wire.Refusal) {
	all.mu.Lock()
	defer all.mu.Unlock()
	key := listenerOf{id, asked.Token, asked.Listener}
	in, known := all.known[key]
	growth := len(asked.Add) * channelBytes
	if !known {
		in, growth = new(interest), growth+interestBytes
	} else if asked.Base == 0 {
		growth -= len(in.channels) * channelBytes
	}
	switch in.usedAt = now; {
	case known && in.version == asked.Version:
		return in, nil
	case in.version >= asked.Version, asked.Base != 0 && asked.Base != in.version:
		return nil, errOtherInterest
	case growth > all.room:
		return nil, wire.ErrManyChannels
	case all.known == nil:
		all.known = map[listenerOf]*interest{}
		time.AfterFunc(interestLife, all.sweep)
	}
	if !known {
		all.known[key], all.room = in, all.room-interestBytes
	}
	all.room -= in.change(asked) * channelBytes
	return in, nil
}

// change returns how many channels it has gained.
func (in *interest) change(asked *wire.Interest) int {
	in.mu.Lock()
	defer in.mu.Unlock()
	before := len(in.channels)
	if in.version = asked.Version; asked.Base == 0 {
		in.channels = make(map[shard.ChannelHash]audience, len(asked.Add))
	}
	for _, hash := range asked.Drop {
		delete(in.channels, hash)
	}
	for i, hash := range asked.Add {
		own := audience{plain: 1} // Of a listener that tells none.
		if i < len(asked.Audiences) {
			own = audience{int32(asked.Audiences[i].Plain), int32(asked.Audiences[i].Sharded)}
		}
		in.channels[hash] = own
	}
	return len(in.channels) - before
}

// isAt reports that no later request has changed the interest.
func (in *interest) isAt(version wire.InterestVersion) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.version == version
}

// count answers a wire.CountListeners. The asker finds its own listener by its id, and no other token's can pass for that.
func (all *interests) count(id shard.ID, asked *wire.Interest, now shard.Instant) []wire.Listener {
	all.mu.Lock()
	defer all.mu.Unlock()
	listeners := []wire.Listener{}
	for key, in := range all.known {
		if key.shard != id || in.ofKeys.Load() || now.Sub(in.usedAt) > wire.ListenerLife {
			continue
		}
		l := wire.Listener{ID: key.id, Version: in.version}
		if key.token != asked.Token {
			l.ID = auth.ListenerOf(key.token, key.id)
		}
		for i, hash := range asked.Add {
			if found, listens := in.channels[hash]; listens {
				l.Audiences = append(l.Audiences, make([]wire.Audience, i-len(l.Audiences))...)
				l.Audiences = append(l.Audiences, wire.Audience{Plain: int(found.plain), Sharded: int(found.sharded)})
			}
		}
		listeners = append(listeners, l)
	}
	return listeners
}

func (all *interests) sweep() {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := clock.Now()
	for key, in := range all.known {
		if now.Sub(in.usedAt) > interestLife {
			all.room += interestBytes + len(in.channels)*channelBytes
			delete(all.known, key)
		}
	}
	if len(all.known) == 0 {
		all.known = nil
	} else {
		time.AfterFunc(interestLife, all.sweep)
	}
}
