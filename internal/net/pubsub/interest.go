package pubsub

import (
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Interest is a listener's side of a wire.Interest: what it wants of one shard, and what it has yet to tell a node.
type Interest struct {
	id      wire.ListenerID
	version wire.InterestVersion
	wanted  map[shard.ChannelHash]wire.Audience
	changed Hashes // Since the last request.
	renewed bool   // The next request has a new version in any case.
}

// Hashes is a set.
type Hashes map[shard.ChannelHash]struct{}

// NewInterest returns that of a new listener, which wants nothing.
func NewInterest() Interest {
	return Interest{id: wire.ListenerID(rand.Uint64() | 1), wanted: map[shard.ChannelHash]wire.Audience{}}
}

// Len returns how many hashes are wanted.
func (in *Interest) Len() int { return len(in.wanted) }

// Want adds to a hash's audience, or takes from it. A hash without one is not wanted.
func (in *Interest) Want(hash shard.ChannelHash, change wire.Audience) {
	all := in.wanted[hash].Plus(change)
	if in.wanted[hash] = all; all == (wire.Audience{}) {
		delete(in.wanted, hash)
	}
	if in.changed == nil {
		in.changed = Hashes{}
	}
	in.changed[hash] = struct{}{}
}

// Renew has the next request answered without a wait.
func (in *Interest) Renew() { in.renewed = true }

// Changed reports that the next request will have a new version.
func (in *Interest) Changed() bool { return in.renewed || len(in.changed) > 0 }

// Next returns the wire.Interest of a request, and the hashes that have changed since the last one. It names all hashes if whole is set.
func (in *Interest) Next(whole bool) (_ *wire.Interest, changed Hashes) {
	next := &wire.Interest{Listener: in.id, Base: in.version, Version: in.version + 1}
	add := func(hash shard.ChannelHash, audience wire.Audience) {
		next.Add, next.Audiences = append(next.Add, hash), append(next.Audiences, audience)
	}
	switch {
	case whole || len(in.changed) > len(in.wanted):
		next.Base = 0
		for hash, audience := range in.wanted {
			add(hash, audience)
		}
	case !in.Changed():
		next.Version = in.version
	default:
		for hash := range in.changed {
			if audience, wanted := in.wanted[hash]; wanted {
				add(hash, audience)
			} else {
				next.Drop = append(next.Drop, hash)
			}
		}
	}
	changed = in.changed
	in.version, in.changed, in.renewed = next.Version, nil, false
	return next, changed
}
