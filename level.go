package cascade

import (
	"context"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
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

// mayLack reports that the cluster's level was too low for a command, which may be nil, when the client last heard.
func (c *Client) mayLack(cmd *command.Command) bool {
	return cmd != nil && c.router.Layout().Level < cmd.Level
}

// require keeps a command from nodes that do not know it, or would refuse it until its deadline.
func (c *Client) require(ctx context.Context, cmd *command.Command) error {
	if !c.mayLack(cmd) {
		return nil
	}
	level, err := c.Level(ctx)
	if err == nil && level < cmd.Level {
		return &Error{Refusal: *command.ErrLevel(cmd.Name, cmd.Level)}
	}
	return err
}

// newestOf returns the command that needs the highest level among those that ops run, or nil.
func (s *Session) newestOf(ops []Op) (newest *command.Command) {
	if s.database != 0 {
		newest = selecting
	}
	for i := range ops {
		if cmd := command.Of(&ops[i].op); cmd != nil && (newest == nil || cmd.Level > newest.Level) {
			newest = cmd
		}
	}
	return newest
}
