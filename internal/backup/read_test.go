package backup

import (
	"context"
	"net"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/transfer"
)

func TestAShardWaitsForDonorsThatStayBusy(t *testing.T) {
	e := newEmptied(t)
	refusals := maxPasses * len(e.processes.Nodes)
	e.dial = func(ctx context.Context, donor shard.NodeID) (net.Conn, error) {
		if refusals--; refusals >= 0 {
			return nil, transfer.ErrBusy
		}
		return e.dialDonor(ctx, donor)
	}
	_, err := e.readShard(t.Context(), 0, noRows{})
	must(t, err)
}
