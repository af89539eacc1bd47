package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A deleted row leaves the state in the next purge, and the log in the one after, so that
// feeds and followers keep a past. The last share of the time is for the work itself.
const purgesPerPromise = 3

// purgeInTurn keeps the promise of Options.EraseWithin. The folder remembers the last purge,
// so restarts put none off.
func (n *node) purgeInTurn(ctx context.Context) {
	period := cmp.Or(n.EraseWithin, DefaultEraseWithin) / purgesPerPromise
	poll := min(period/10, maxPurgePoll)
	insist := func(step func() error) {
		for ctx.Err() == nil {
			err := step()
			if err == nil || ctx.Err() != nil {
				return
			}
			n.Logger.Warn("cannot erase deleted data from the disk; trying again", "error", err)
			_ = clock.Sleep(ctx, poll)
		}
	}
	var last folder.Purge
	insist(func() (err error) {
		if last, err = n.folder.LoadPurge(); err != nil && !errors.Is(err, device.ErrBadSector) || !last.Began.IsZero() {
			return err
		}
		last.Began = time.Now().Add(-rand.N(period / 2)) // The copies of a shard should not all rewrite their files together.
		return n.folder.SavePurge(last)
	})
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, poll) {
		n.erasedUntil.Store(max(last.ErasedUntil.Unix(), 0))
		if since := time.Since(last.Began); since >= 0 && since < period { // The clock may have been set back.
			continue
		}
		next := folder.Purge{Began: time.Now()}
		if last.Sealed != 0 {
			next.ErasedUntil = last.Began
		}
		insist(n.state.Flush)
		insist(func() error { return n.log.Forget(ctx, last.Sealed) })
		insist(func() (err error) {
			next.Sealed, err = n.log.Seal(ctx)
			return err
		})
		insist(func() error { return n.state.Expunge(ctx) })
		insist(func() error { return n.folder.SavePurge(next) })
		last = next
	}
}
