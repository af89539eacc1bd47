package auth

import "github.com/cascade-kv/cascade/internal/wire"

// Denial returns why a Go client with this access may not make a request, or nil.
func (a Access) Denial(req *wire.Request) *wire.Refusal {
	if req.Verb == wire.Change && a < ReadWrite || (req.Verb == wire.Renew || req.Verb == wire.AdoptHomes || req.Verb == wire.WeighGroup || req.Verb == wire.HandOver || req.Verb == wire.Depart) && a < Admin {
		return wire.Refuse(wire.NoPerm, "this token is %s", a)
	}
	if req.Verb == wire.Follow && len(req.Tag) == 0 && a < Admin {
		return wire.ErrWholeShard
	}
	if req.Verb == wire.List && len(req.Listing.Prefix) == 0 && a < Admin {
		return wire.ErrAllKeys
	}
	return nil
}
