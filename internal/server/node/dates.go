package node

import (
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// atomicDate is a freshness.Date that steps store, and that reads load without a lock.
type atomicDate struct{ at, anchor atomic.Int64 }

func (d *atomicDate) store(date freshness.Date) (changed bool) {
	changed = d.at.Swap(int64(date.At)) != int64(date.At)
	return d.anchor.Swap(int64(date.Anchor)) != int64(date.Anchor) || changed
}

// load takes the anchor first. An older anchor with a newer time is still true.
func (d *atomicDate) load() freshness.Date {
	anchor := shard.Instant(d.anchor.Load())
	return freshness.Date{Anchor: anchor, At: shard.Instant(d.at.Load())}
}

// sharedDate implements replica.SharedDate. It rings no bell: a read that waits for a proof asks for one, and that wakes its copy.
type sharedDate struct {
	atomicDate
	copyViews []copyView
}

// ShareDate implements replica.Observer.
func (r *reads) ShareDate() replica.SharedDate { return &sharedDate{copyViews: r.copyViews} }

func (d *sharedDate) Cover(id shard.ID) { d.copyViews[id].shared.Store(d) }

func (d *sharedDate) Publish(proven freshness.Date) { d.store(proven) }

// date returns that of the copy's newest proof. A shared one counts only if it still covers the
// copy after it was loaded, since it goes on rising once the copy has woken.
func (view *copyView) date() freshness.Date {
	if shared := view.shared.Load(); shared != nil {
		if date := shared.load(); view.shared.Load() == shared {
			return date
		}
	}
	return view.own.load()
}
