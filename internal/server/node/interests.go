package node

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	channelHashBytes = 8
	// What a listener and each of its channels take in memory.
	interestBytes, channelBytes = 256, 3 * channelHashBytes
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

type listenerOf struct {
	shard shard.ID
	id    wire.ListenerID
}

// interest is changed under both its own lock and that of the interests.
type interest struct {
	mu       sync.Mutex
	version  wire.InterestVersion
	channels map[shard.ChannelHash]struct{}
	usedAt   shard.Instant
}

// take brings a listener's channels to the version that it asks for.
func (all *interests) take(id shard.ID, asked *wire.Interest, now shard.Instant) (*interest, *wire.Refusal) {
	all.mu.Lock()
	defer all.mu.Unlock()
	key := listenerOf{id, asked.Listener}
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
		in.channels = make(map[shard.ChannelHash]struct{}, len(asked.Add))
	}
	for _, hash := range asked.Drop {
		delete(in.channels, hash)
	}
	for _, hash := range asked.Add {
		in.channels[hash] = struct{}{}
	}
	return len(in.channels) - before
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
