package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A compaction drops the old revisions of every key. A key that was deleted long ago still has a history
// which its program may read or watch, so it is not enough that no other program has a key now.

// revisionsAtOnce is how many are looked at side by side.
const revisionsAtOnce = 32

var errShared = errors.New("other programs have keys in its history, so the planner leaves that alone; " +
	"compact and defragment it yourself, and set --auto-compaction-retention, or give Cascade an etcd of its own")

// ownHistory drops an outside etcd's history, as long as that is Cascade's alone.
type ownHistory struct {
	client   *Client
	log      *slog.Logger
	sharedAt int64 // A revision at which another program had a key, or zero.
	warned   bool
}

// drop compacts the store up to a revision, or returns errShared.
func (h *ownHistory) drop(ctx context.Context, revision int64) error {
	err := h.check(ctx, revision)
	if err == nil {
		h.warned = false
		return h.client.compact(ctx, revision)
	}
	if errors.Is(err, errShared) && !h.warned {
		h.warned = true
		h.log.Warn("etcd has used half of its quota, and no sync set can change once it is full", "reason", err)
	}
	return err
}

// check looks at each revision that is left, from the given one back.
func (h *ownHistory) check(ctx context.Context, revision int64) error {
	if h.sharedAt != 0 { // It lasts until somebody else compacts.
		if err := h.look(ctx, h.sharedAt, 1); err != nil && !compacted(err) && !errors.Is(err, rpctypes.ErrFutureRev) {
			return err
		}
		h.sharedAt = 0
	}
	for count := int64(revisionsAtOnce); revision > 0 && count > 0; {
		switch err := h.look(ctx, revision, min(count, revision)); {
		case compacted(err):
			count /= 2
		case err != nil:
			return err
		default:
			revision -= count
		}
	}
	return nil
}

func compacted(err error) bool { return errors.Is(err, rpctypes.ErrCompacted) }

// look returns errShared if a key outside Cascade's prefix exists at one of the revisions up to last.
// It sends no transaction, since an etcd before 3.6 refuses every one once it is full.
func (h *ownHistory) look(ctx context.Context, last, count int64) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	member, found := h.client.pool.current(), make([]error, count)
	var looking sync.WaitGroup
	for back := range count {
		looking.Go(func() { found[back] = member.lookForOthers(ctx, last-back) })
	}
	looking.Wait()
	if back := slices.Index(found, errShared); back >= 0 {
		h.sharedAt = last - int64(back)
		return errShared
	}
	return cmp.Or(found...)
}

func (e *endpoint) lookForOthers(ctx context.Context, revision int64) error {
	const unbounded = "\x00"
	for _, keys := range [][2]string{{unbounded, keyPrefix}, {clientv3.GetPrefixRangeEnd(keyPrefix), unbounded}} {
		reply, err := etcdserverpb.NewKVClient(e.conn).Range(ctx,
			&etcdserverpb.RangeRequest{Key: []byte(keys[0]), RangeEnd: []byte(keys[1]), Revision: revision, CountOnly: true})
		if err != nil {
			return fmt.Errorf("look for other programs' keys at %s: %w", e.addr(), rpctypes.Error(err))
		}
		if reply.Count > 0 {
			return errShared
		}
	}
	return nil
}
