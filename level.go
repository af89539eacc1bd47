package cascade

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Level is a cluster's feature level. It rises once every server runs a release that supports it, and never falls.
type Level = shard.Level

// Level returns the cluster's feature level. It asks a node, unless the client already knows
// of the newest level that it supports itself.
func (c *Client) Level(ctx context.Context) (Level, error) {
	level, result := c.router.Level(ctx, c.plan(ctx))
	if result.Err != nil {
		return 0, result.Err
	}
	return level, nil
}

var errNoNotifications = wire.Refuse(wire.Invalid, "notifications need feature level %d; `cascade status` says what the cluster waits for", shard.Level3)

// needLevel3 keeps a request from nodes that would take it for a malformed frame, or refuse it until its deadline.
func (c *Client) needLevel3(ctx context.Context, otherwise *wire.Refusal) error {
	if c.router.Layout().Level >= shard.Level3 {
		return nil
	}
	level, err := c.Level(ctx)
	if err == nil && level < shard.Level3 {
		return &Error{Refusal: *otherwise}
	}
	return err
}

// tooNew returns how to refuse ops unless the level has risen since the client last heard, or nil.
func (c *Client) tooNew(ops []Op) *wire.Refusal {
	for i := range ops {
		switch op := &ops[i].op; {
		case op.Needs() < shard.Level3 || c.router.Layout().Level >= shard.Level3:
		case op.Kind == shard.OpPublish:
			return errNoNotifications
		default:
			return wire.ErrNoCollections
		}
	}
	return nil
}
