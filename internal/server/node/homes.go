package node

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// homes is resp.Homes.
func (n *node) homes(_ context.Context, wanted shard.Region, _ route.Plan) (shard.Homes, *route.Error) {
	return route.HomesOf(n.layout.Load(), wanted)
}

func (n *node) hasHomes() bool { return len(n.layout.Load().AllHomes()) > 0 }

// adoptHomes answers wire.AdoptHomes. It may change tags, so it needs the lock that a restore takes only in an empty cluster.
func (n *node) adoptHomes(req *wire.Request) ([]byte, error) {
	lock, _, err := n.reads.restoreLock(req.Shard, new(state.Arena))
	if err != nil {
		return nil, err
	}
	if !lock.Exists() {
		return nil, errors.New("only a restore that holds its locks may replace the homes")
	}
	ctx, cancel := context.WithTimeout(context.Background(), adoptHomesTimeout)
	defer cancel()
	layout, err := n.store.Amend(ctx, func(l *placement.Layout) error { return l.AdoptHomes(req.Homes) })
	if err != nil {
		return nil, err
	}
	return json.Marshal(layout.Version)
}
