package route

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/layouts"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Seeds splits a list of addresses at commas and spaces.
func Seeds(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

// Dial learns the layout from the first seed that answers, and keeps it up to date. If
// that seed is a gateway, all must be, and the router's requests go through them.
func Dial(ctx context.Context, seeds []string, opts Options) (*Router, error) {
	if len(seeds) == 0 {
		return nil, refuse(wire.Invalid, "no address to dial; give any node's, as HOST:PORT")
	}
	for _, seed := range seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return nil, refuse(wire.Invalid, "the address %q is not HOST:PORT", seed)
		}
	}
	fetcher := opts.fetcher()
	ctx, cancel := context.WithTimeout(ctx, max(DefaultTimeout, fetcher.Longest(len(seeds))))
	defer cancel()
	found, err := fetcher.Fetch(ctx, seeds, nil)
	for errors.Is(err, admit.ErrTooManyHandshakes) && clock.Sleep(ctx, jitter(refreshGap)) == nil {
		found, err = fetcher.Fetch(ctx, seeds, nil)
	}
	if err != nil {
		return nil, err
	}
	if _, known := found.Layout.Node(opts.Prefer); opts.Prefer != "" && !known {
		return nil, refuse(wire.Invalid, "the cluster has no node %q to prefer", opts.Prefer)
	}
	opts.Region = cmp.Or(opts.Region, found.From.Region)
	r := New(found.Layout, opts)
	r.seeds, r.reach, r.nextRefresh = slices.Clone(seeds), found.Took, r.now()
	r.within, r.thin.rounds = found.From.Within, found.Rounds
	r.onlyReads = found.From.OnlyReads
	if found.From.FromGateway() {
		r.useGateways(seeds)
	}
	return r, nil
}

// Within returns the confinement of the token with which Dial was answered, or nil.
func (r *Router) Within() *shard.Confinement { return r.within }

// OnlyReads reports that a node has answered Dial, and has called its token read-only.
func (r *Router) OnlyReads() bool { return r.onlyReads }

// KeyIn returns some key of a shard that the router's token may read.
func (r *Router) KeyIn(id shard.ID) []byte {
	if r.within != nil {
		return shard.RestoreLock(id, len(r.gates))
	}
	return shard.KeyIn(id, len(r.gates))
}

func (o Options) fetcher() layouts.Fetcher {
	return layouts.Fetcher{
		Client:  link.ClientOptions{Region: o.Region, Credentials: o.Credentials, Operator: o.Operator, Silence: dialTimeout, Connect: o.Connect},
		Thin:    o.Thin && o.Prefer == "", // Dial checks that name.
		Explain: func(addr string, err error) error { return connectionError(addr, err) },
	}
}
