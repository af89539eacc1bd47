package auth

import (
	"math"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file judges the requests of the Go client's protocol, at nodes and gateways alike. The server that a client talks to is
// the only one that knows its token, so it does this before it passes anything on.

// Admit returns why a client may not make a request now, or nil. It binds the request's scripts to the token's confinement, puts
// its ids under the token, and takes its writes from the quota. A feed's answer must also pass through Within.Narrow.
func (r *Rights) Admit(req *wire.Request) *wire.Refusal {
	denial := r.Denial(req)
	if denial == nil && r.Within != nil {
		denial = r.confine(req)
	}
	if denial != nil {
		r.CountDenial()
		return denial
	}
	if req.Verb != wire.Change {
		if req.Verb.Listens() || req.Verb == wire.CountListeners {
			req.Interest.Token = r.Name
		}
		return nil
	}
	r.ownRequestIDs(&req.Write)
	req.Write.Modest = r.IsModest() || req.Write.Modest && r.Name == gatewayToken // Only a gateway speaks for other tokens.
	_, excess := r.Spend(command.KeysWritten(&req.Write), 0)
	return excess
}

// Denial returns why a client may not make a request of this kind, or nil.
func (r *Rights) Denial(req *wire.Request) *wire.Refusal {
	least := ReadOnly
	switch req.Verb {
	case wire.Change:
		least = ReadWrite
	case wire.Renew, wire.AdoptHomes, wire.WeighGroup:
		least = Admin
	case wire.Follow:
		return r.feedDenial(req)
	case wire.List:
		if len(req.Listing.Prefix) == 0 && r.Access < Admin && !r.lists {
			return wire.ErrAllKeys
		}
	default:
		if req.IsWide() && !r.ReadsShards() {
			return wire.ErrWide
		}
	}
	if r.Access < least {
		return wire.Refuse(wire.NoPerm, "this token is %s", r.Access)
	}
	return nil
}

func (r *Rights) feedDenial(req *wire.Request) *wire.Refusal {
	switch {
	case r.Feeds == NoFeeds:
		return wire.ErrNoFeeds
	case len(req.Tag) == 0 && !r.ReadsShards():
		return wire.ErrWholeShard
	case r.Within != nil && shard.DatabaseOfTag(req.Tag) != r.Within.Database:
		return wire.ErrOutside(r.Within)
	}
	return nil
}

// confine refuses any verb that it does not know to be safe.
func (r *Rights) confine(req *wire.Request) *wire.Refusal {
	inside := false
	switch req.Verb {
	case wire.Get:
		return confineGet(req, r.Within)
	case wire.Change:
		return confineWrite(req.Write.Ops, r.Within)
	case wire.Scan:
		inside = r.Within.HasKey(req.Range.Prefix)
	case wire.List:
		inside = r.Within.HasKey(req.Listing.Prefix)
	case wire.Follow, wire.Listen: // Their answers are narrowed.
		inside = true
	case wire.Locate, wire.Describe, wire.Revise, wire.ReviseAfresh, wire.Outline, wire.OutlineAfresh, wire.Time, wire.AgreedTime, wire.Reach, wire.Withdraw: // They show no key.
		inside = true
	default:
	}
	if !inside {
		return wire.ErrOutside(r.Within)
	}
	return nil
}

// confineGet allows a restore's own keys too, by which a client learns how far a shard has come.
func confineGet(req *wire.Request, to *shard.Confinement) (bad *wire.Refusal) {
	for i, key := range req.Keys {
		queried := i < len(req.Queries) && len(req.Queries[i]) > 0
		if !to.HasKey(key) && (queried || !shard.Reserved(key)) {
			return wire.ErrOutside(to)
		}
		if queried {
			if req.Queries[i], bad = command.Confine(key, req.Queries[i], to); bad != nil {
				return bad
			}
		}
	}
	return nil
}

func confineWrite(ops []shard.Op, to *shard.Confinement) (bad *wire.Refusal) {
	for i := range ops {
		op := &ops[i]
		var inside bool
		switch op.Kind {
		case shard.OpPublish:
			inside = to.HasChannel(op.Key)
		case shard.OpDeleteTag:
			inside = to.HasTag(op.Key)
		default:
			inside = to.HasKey(op.Key) || len(ops) == 1 && alwaysFails(op)
		}
		if !inside {
			return wire.ErrOutside(to)
		}
		if op.Kind == shard.OpCommand {
			if op.Value, bad = command.Confine(op.Key, op.Value, to); bad != nil {
				return bad
			}
		}
	}
	return nil
}

// alwaysFails reports that an op tells nothing of its key. A router probes a way to a primary with one.
func alwaysFails(op *shard.Op) bool {
	return op.Kind == shard.OpCheck && op.If == shard.IfVersion && op.Version == math.MaxInt64
}
