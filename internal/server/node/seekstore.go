package node

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// learnedAddrs returns what earlier runs have learned of the control members. Without it, the node begins at --control.
// A copied folder forgets them, since they may be those of a cluster that still runs elsewhere.
func (n *node) learnedAddrs() (learned control.Learned, err error) {
	if json.Unmarshal(n.folder.StoreAddrs(), &learned) != nil {
		return control.Learned{}, nil
	}
	if errors.Is(n.folder.Distrusted(), folder.ErrCopied) {
		return control.Learned{}, n.folder.SaveStoreAddrs([]byte("{}"))
	}
	return learned, nil
}

func (n *node) saveLearnedAddrs(learned control.Learned) {
	text, err := json.Marshal(learned)
	if err == nil {
		err = n.folder.SaveStoreAddrs(text)
	}
	if err != nil {
		n.Logger.Warn("cannot save the control members' addresses; put them in --control before the next start", "error", err)
	}
}

// seekStore asks a shard's other nodes where the control store is, until ctx ends. If all its
// members have moved, a node that has been started with their new addresses knows.
func (n *node) seekStore(ctx context.Context) {
	for clock.Doze(ctx, seekEvery, seekEvery*5/4) == nil {
		if _, cut := n.store.Unreached(); !cut {
			continue
		}
		layout := n.layout.Load()
		id, seated := n.anySeat(layout)
		if !seated {
			continue
		}
		router := n.groupRouter.open()
		router.SetLayout(layout)
		for _, status := range survey.Shard(ctx, router, id).Status {
			if len(status.Store.Members) > 0 {
				n.store.Suggest(status.Store.Members)
			}
		}
	}
}
