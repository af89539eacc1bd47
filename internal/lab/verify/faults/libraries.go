package faults

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

var ofLibraries = []Scenario{
	{"numbered-database", "transactions on any keys, and fields that expire, in a numbered database during the single faults", withGateways, (*nemesis).useDatabase},
}

// useDatabase chooses a database of the shard that the fault aims at.
func (n *nemesis) useDatabase() {
	database := shard.Database(1)
	for shard.OfTag(database.Tag(), n.router.Layout().Shards()) != n.shard {
		database++
	}
	stop := n.recorder.UseDatabase(n.ctx, int(database), n.Uint64())
	n.hold(time.Second, 2*time.Second)
	single[n.IntN(len(single))].play(n)
	n.expect("a numbered database is atomic and apart from the others, and a field lasts until its deadline", stop())
}
