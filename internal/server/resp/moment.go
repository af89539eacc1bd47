package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file makes a linearizable read of several shards show one moment. It reads all of them in
// rounds, each of which counts from an instant (see sharedRead), until one of three things holds.
//
//   - No row has changed since this round's instant. The answer is that instant's state.
//   - The rows of all shards but one have not changed since the instant of the round before. The
//     answer is the state when that round read the one shard, however busy its keys are.
//   - The shards have one primary, which has named a moment: see cut.go.
//
// See journal/one-moment.md.

var errNoMoment = wire.Refuse(wire.Overloaded, "keys in several shards keep changing, so no one moment could be read; "+
	"give them a common {tag}, or use CS.MGET with MAXAGE 0 to read each shard at a moment of its own")

// earlierPart is what the round before found of one shard.
type earlierPart struct {
	result result
	moved  bool // Its rows may have changed since that round's instant.
}

// readMoment runs the parts of such a read, one for each shard. A part may be left with a refusal.
func (c *conn) readMoment(keys [][]byte, parts []*job) *wire.Refusal {
	defer c.stamp()
	began, heldBefore := clock.Now(), c.held.read
	if !c.shared.serves(c.commandAt, len(parts) > 1) {
		c.beginSharedRead(len(parts) > 1 || c.order == acrossShards && len(c.stream.unread()) > 0)
	}
	if c.readShared(parts, new(scale).run); !slices.ContainsFunc(parts, isRecent) {
		return nil
	}
	if c.shared.end(); len(parts) == 1 {
		return nil
	}
	b, heldByRound := c.server.backend, c.held.read-heldBefore
	ctx, cancel := context.WithTimeout(c.server.ctx, b.timeout-clock.Now().Sub(began))
	defer cancel()
	competing, stopCompeting := timeToCompete(ctx)
	defer stopCompeting()
	tries := contest{precedence: &b.claims, attempts: 1}
	defer tries.end()
	for first := true; !slices.ContainsFunc(parts, isRefused); first = false {
		if !first && competing.Err() != nil {
			return errNoMoment
		}
		tries.begin(ctx, keys)
		c.held.read = heldBefore + heldByRound // Only the last round is kept.
		if c.readAgain(ctx, parts) || !slices.ContainsFunc(parts, isRefused) && c.moveToCut(ctx, parts) {
			break
		}
	}
	return nil
}

func isRecent(j *job) bool  { return j.recent }
func isRefused(j *job) bool { return j.result.refusal != nil }

// readAgain makes another round, and reports whether it has left the parts with the rows of one moment.
func (c *conn) readAgain(ctx context.Context, parts []*job) bool {
	earlier := make(map[shard.ID]*earlierPart, len(parts))
	for _, j := range parts {
		earlier[j.shard] = &earlierPart{result: j.result, moved: j.recent}
	}
	c.beginSharedRead(true)
	defer c.shared.end()
	c.view.arrival = c.shared.at
	var total scale
	c.runLanes(parts, func(l *lane) {
		defer func(usual context.Context) { l.ctx = usual }(l.ctx)
		l.ctx = ctx
		j, before := l.jobs[0], earlier[l.shard]
		if total.run(l); !isRefused(j) {
			changed := l.lastChange(ctx, l.view, j, before.result.position)
			since, _ := c.shared.since(j.shard) // This round has taken positions.
			j.recent, before.moved = changed > since, before.moved || changed > before.result.position
		}
	})
	if slices.ContainsFunc(parts, isRefused) {
		return false
	}
	if !slices.ContainsFunc(parts, isRecent) {
		return true
	}
	moved := slices.DeleteFunc(slices.Clone(parts), func(j *job) bool { return !earlier[j.shard].moved })
	if len(moved) == 1 {
		moved[0].result = earlier[moved[0].shard].result
	}
	return len(moved) == 1
}
