package node_test

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A node sends a large page in another way than a small one.
func TestACallerOfLevel5IsToldThatItCannotFollowALongMember(t *testing.T) {
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, GatewaysPerRegion: 1})
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	for _, length := range []int{shard.MaxKeyBytes, shard.MaxKeyBytes + 1, shard.MaxMemberBytes} {
		written, err := client.Batch(t.Context(), cascade.CommandOp([]string{"ZADD", "z", "1", strings.Repeat("m", length)}))
		noError(t, err)
		follow := encoded(wire.Request{Verb: wire.Follow, After: written.Position - 1, MaxAge: shard.MaxAge})
		for _, addr := range []string{c.Nodes[0].Addr, c.Gateways[0].RESP} {
			for _, level := range []shard.Level{shard.Level5, shard.Level6} {
				answer := dialRawAt(t, addr, level).ask(follow)
				if refused := strings.Contains(answer.Reason, "upgrade"); refused != (length > level.MaxMemberBytes()) || !refused && len(answer.Entries) == 0 {
					t.Errorf("with %d bytes, a caller of level %d got %d entries from %s: %v", length, level, len(answer.Entries), addr, answer.Refusal)
				}
			}
		}
	}
}
