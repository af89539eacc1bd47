package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// shardsAtOnce is as many as a single donor serves.
	shardsAtOnce = transfer.DefaultMaxConcurrent
	// A shard's holders are asked in passes. Members carry the writes, so the first
	// passes spare them while any follower is only busy or behind.
	maxPasses     = 30
	sparingPasses = 15
)

// rowSink takes a shard's rows.
type rowSink interface {
	// begin discards the rows so far, which came from a donor that failed.
	begin() error
	add(item) error
}

// reading is where and when a shard was read.
type reading struct {
	node shard.NodeID
	at   shard.Point
}

// sinkError is a failure at this end, which no other donor would cure.
type sinkError struct{ error }

func (e sinkError) Unwrap() error { return e.error }

// readShard gives to sink every row of a shard at one position, which reflects all
// writes that were acknowledged before the call.
func (c *Cluster) readShard(ctx context.Context, id shard.ID, sink rowSink) (reading, error) {
	floor, err := c.committed(ctx, id)
	if err != nil {
		return reading{}, err
	}
	var last error
	// Nodes that are busy or behind get as long as a write waits out an overload.
	for pass, began, hopeful := 0, time.Now(), false; pass < maxPasses || hopeful && time.Since(began) < route.MaxWriteTimeout; pass++ {
		if err := clock.Sleep(ctx, time.Duration(min(pass, maxPasses))*passPause); err != nil {
			return reading{}, err
		}
		// This also brings the layout up to date, if the shard has moved.
		located := c.ask(ctx, &wire.Request{Verb: wire.Locate, Shard: id})
		if located.Err != nil {
			return reading{}, fmt.Errorf("locate shard %d: %w", id, located.Err)
		}
		config := located.Response.Config
		spare := false
		hopeful = false
		for _, node := range c.donors(id, config) {
			if _, member := config.Listed(node); spare && (member || c.hasFailed(node)) {
				break
			}
			at, err := c.readFrom(ctx, node, id, floor, sink)
			switch {
			case err == nil || ctx.Err() != nil || isFinal(err):
				return reading{node, at}, err
			case errors.Is(err, transfer.ErrBusy) || errors.Is(err, transfer.ErrBehind):
				spare, hopeful = pass < sparingPasses, true
			case errors.Is(err, transfer.ErrRefused): // The shard may have moved. The node still serves others.
			default:
				c.noteFailure(node, err)
			}
			last = fmt.Errorf("%s: %w", node, err)
		}
	}
	return reading{}, fmt.Errorf("no node gave shard %d; the last was %w", id, last)
}

// committed returns a position at or above every write that was acknowledged before the
// call. It reads at age zero, so the shard's primary has just taken part in a round (R1).
func (c *Cluster) committed(ctx context.Context, id shard.ID) (shard.Position, error) {
	_, at, err := c.get(ctx, id, shard.RestoreLock(id, c.shards))
	return at, err
}

// get reads a restore's own keys at age zero, which a locked shard allows too.
func (c *Cluster) get(ctx context.Context, id shard.ID, keys ...[]byte) ([]shard.Row, shard.Position, error) {
	result := c.ask(ctx, &wire.Request{Verb: wire.Get, Shard: id, Keys: keys})
	if result.Err != nil {
		return nil, 0, fmt.Errorf("learn how far shard %d has committed: %w", id, result.Err)
	}
	return result.Response.Rows, result.Response.Position, nil
}

// ask waits out a failover or an overload for as long as a write does.
func (c *Cluster) ask(ctx context.Context, req *wire.Request) route.Result {
	ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	for {
		result := c.router.Do(ctx, req, route.Plan{})
		// The router itself sheds reads that queue for one shard.
		if result.Err == nil || result.Err.Code != wire.Overloaded || clock.Sleep(ctx, retryPause) != nil {
			return result
		}
	}
}

func (c *Cluster) readFrom(ctx context.Context, node shard.NodeID, id shard.ID, floor shard.Position, sink rowSink) (shard.Point, error) {
	if err := sink.begin(); err != nil {
		return shard.Point{}, sinkError{err}
	}
	dial := func(ctx context.Context) (net.Conn, error) { return c.dial(ctx, node) }
	join := joiner{emit: func(it item) error { return cmp.Or(sink.add(it), ctx.Err()) }}
	defer join.close()
	at, err := transfer.Read(ctx, dial, id, floor, blameSink(join.addRow), blameSink(join.addElement))
	if err != nil {
		return at, err
	}
	if err := join.finish(); err != nil {
		return at, cmp.Or[error](ctx.Err(), sinkError{err})
	}
	return at, nil
}

func blameSink(visit func(shard.Row) error) func(shard.Row) error {
	return func(row shard.Row) error {
		if err := visit(row); err != nil {
			return sinkError{err}
		}
		return nil
	}
}

func isFinal(err error) bool {
	_, ours := errors.AsType[sinkError](err)
	return ours || isDenial(err) || errors.Is(err, transfer.ErrTooSlow)
}

// isDenial reports that the cluster does not accept the token.
func isDenial(err error) bool {
	var word string
	if refused, ok := errors.AsType[*link.RefusedError](err); ok {
		word, _, _ = strings.Cut(refused.Reason, " ")
	} else if failed, ok := errors.AsType[*route.Error](err); ok {
		word = failed.Code.String()
	}
	return word == wire.NoPerm.String() || word == wire.NoAuth.String()
}

// donors returns a shard's holders, best first: followers, secondaries, the primary,
// and then any that has failed or is new. Among equals, the nearest come first, at random.
func (c *Cluster) donors(id shard.ID, config shard.Config) []shard.NodeID {
	layout := c.router.Layout()
	rank := func(node shard.NodeID) int {
		switch _, member := config.Listed(node); {
		case c.hasFailed(node) || layout.Newcomers[node]:
			return 3
		case node == config.Primary().Node:
			return 2
		case member:
			return 1
		}
		return 0
	}
	distance := func(node shard.NodeID) time.Duration {
		return layout.Distances.Between(c.router.Region(), layout.RegionOf(node))
	}
	nodes := slices.Clone(layout.Holders(id))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b shard.NodeID) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(distance(a), distance(b)))
	})
	return nodes
}

func (c *Cluster) hasFailed(node shard.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.failed[node])
}

func (c *Cluster) noteFailure(node shard.NodeID, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !time.Now().Before(c.failed[node]) {
		c.failed[node] = time.Now().Add(shunFor)
		fmt.Fprintf(c.progress, "trying another node than %s: %v\n", node, err)
	}
}
