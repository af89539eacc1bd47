package node

import (
	"context"
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// seats is a node's record of who has been in its shards' sync sets. It shows `cascade recover`
// the folders that their nodes have left, and the members that no layout names.
type seats struct {
	found   folder.Seats // At the start.
	changed chan struct{}
}

func (s *seats) touch() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// keepSeats saves the record after each change, until ctx ends.
func (n *node) keepSeats(ctx context.Context) {
	saved, now, changed := n.seats.found, n.seats.found, true
	for clock.Sleep(ctx, seatsDelay+seatsDelayEach*time.Duration(len(now))) == nil {
		if changed {
			n.fitStoreConnections()
		}
		wait := savePoll
		n.engine.step(func(c *core.Core) {
			if !c.SeatsSettled() {
				now = c.Seats()
			}
			if !c.Proven() {
				wait = catchUpPoll
			}
		})
		var err error
		if !maps.EqualFunc(now, saved, shard.Seats.Equal) {
			err = n.folder.SaveSeats(now)
		}
		if err != nil {
			n.Logger.Warn("cannot save what a rebuild of the control store would need", "error", err)
			wait = savePoll
		} else {
			saved = now
			n.engine.step(func(c *core.Core) { c.SeatsSaved(saved) })
		}
		select {
		case <-n.seats.changed:
			changed = true
		case <-time.After(wait):
			changed = false
		case <-ctx.Done():
		}
	}
}
