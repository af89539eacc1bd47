package route

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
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
	ctx, cancel := context.WithTimeout(ctx, max(DefaultTimeout, time.Duration(len(seeds))*seedDelay+dialTimeout))
	defer cancel()
	found := describeAny(ctx, seeds, opts, nil)
	for errors.Is(found.err, admit.ErrTooManyHandshakes) && clock.Sleep(ctx, jitter(refreshGap)) == nil {
		found = describeAny(ctx, seeds, opts, nil)
	}
	if found.err != nil {
		return nil, found.err
	}
	if _, known := found.layout.Node(opts.Prefer); opts.Prefer != "" && !known {
		return nil, refuse(wire.Invalid, "the cluster has no node %q to prefer", opts.Prefer)
	}
	opts.Region = cmp.Or(opts.Region, found.region)
	r := New(found.layout, opts)
	r.seeds, r.reach, r.nextRefresh = slices.Clone(seeds), found.took, r.now()
	if found.gateway {
		r.useGateways(seeds)
	}
	return r, nil
}

type description struct {
	layout  *placement.Layout
	region  shard.Region // Of the node that gave it.
	took    time.Duration
	gateway bool // That gave it.
	err     error
}

// describeAny asks each address in turn, and gives a silent one the question to itself for seedDelay.
func describeAny(ctx context.Context, addrs []string, opts Options, have *placement.Layout) description {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan description, len(addrs))
	var failures []error
	for asked := 0; len(failures) < len(addrs); {
		next := time.NewTimer(seedDelay)
		if asked < len(addrs) {
			wait := sync.OnceFunc(func() { next.Reset(extraDialGap) })
			inLine := func(notice link.Notice) {
				if have != nil {
					cancel() // The router's own connections will bring any change.
				} else if notice == link.Moving {
					wait()
				}
			}
			go func(addr string) { answers <- describe(ctx, addr, opts, have, inLine) }(addrs[asked])
			asked++
		}
		select {
		case <-next.C:
		case d := <-answers:
			if d.err == nil {
				return d
			}
			failures = append(failures, d.err)
		}
	}
	return description{err: errors.Join(failures...)}
}

// describe fetches only the changes to a layout that the caller has, if it can.
func describe(ctx context.Context, addr string, opts Options, have *placement.Layout, inLine func(link.Notice)) description {
	began, told := time.Now(), false
	failed := func(err error) description {
		return description{err: connectionError(addr, cmp.Or(ctx.Err(), err))}
	}
	o := link.ClientOptions{Region: opts.Region, Credentials: opts.Credentials, Operator: opts.Operator, Silence: dialTimeout, Connect: opts.Connect}
	if !opts.Operator {
		o.InLine = func(notice link.Notice) { began, told = time.Now(), true; inLine(notice) }
	}
	conn, welcome, err := link.DialClient(ctx, addr, o)
	switch late := errors.Is(err, context.DeadlineExceeded); {
	case late && told:
		return description{err: connectionError(addr, fmt.Errorf("%w: %w", errClosed, err))}
	case late: // A node's other ports, and the control store's, are silent too.
		return description{err: connectionError(addr, fmt.Errorf("no greeting came; check that this is a running node's --listen port: %w", context.DeadlineExceeded))}
	case err != nil:
		return failed(err)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	if have != nil && welcome.Cluster == have.Cluster {
		if document, err := fetchDocument(conn, wire.Request{Call: 1, Verb: wire.Revise, Version: have.Version}); err == nil {
			if layout, err := revised(have, document); err == nil {
				return description{layout: layout, region: welcome.Region}
			}
		}
	}
	document, err := fetchDocument(conn, wire.Request{Call: 2, Verb: wire.Describe})
	if err != nil {
		return failed(err)
	}
	layout, err := parseLayout(document)
	if err != nil {
		return failed(fmt.Errorf("its layout is unusable: %w", err))
	}
	return description{layout: layout, region: welcome.Region, took: time.Since(began), gateway: welcome.FromGateway()}
}

func fetchDocument(conn *link.Conn, req wire.Request) ([]byte, error) {
	if err := conn.Send(req.Append(nil)); err != nil {
		return nil, err
	}
	frame, err := conn.ReadFrame()
	if err != nil {
		return nil, err
	}
	var response wire.Response
	if _, err := response.Decode(frame); err != nil {
		return nil, err
	}
	if response.Code != wire.OK {
		return nil, &response.Refusal
	}
	return response.Document, nil
}

func parseLayout(document []byte) (*placement.Layout, error) {
	l := new(placement.Layout)
	if err := json.Unmarshal(document, l); err != nil {
		return nil, err
	}
	return l, checkLayout(l)
}
