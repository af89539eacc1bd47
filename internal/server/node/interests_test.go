package node

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAFullNodeTakesAListenersChannelsAgain(t *testing.T) {
	all := &interests{room: interestBytes + 2*channelBytes}
	for i, count := range []int{2, 3, 2} {
		asked := &wire.Interest{Listener: 1, Version: wire.InterestVersion(i + 1), Add: []shard.ChannelHash{1, 2, 3}[:count]}
		if _, refusal := all.take(0, asked, clock.Now()); (refusal != nil) != (count > 2) {
			t.Errorf("version %d, with %d channels, got %v", i+1, count, refusal)
		}
	}
}
