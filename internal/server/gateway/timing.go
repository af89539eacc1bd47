package gateway

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// minTimeout leaves room for a commit between far regions.
	minTimeout = time.Second

	// A gateway that waits for its cluster dials this often at first, and less often up to maxRedial.
	firstRedial, maxRedial = 50 * time.Millisecond, time.Second

	// untoldTimeout is for a Go client's request that tells no deadline. It lets a router conclude that no copy has a position.
	untoldTimeout = shard.MaxAge + time.Second
	// clientStall is how long a Go client may leave more than clientBacklog unread.
	clientStall = 10 * time.Second

	// readClockEvery bounds how long a pause that stopped the gateway's clocks goes unnoticed.
	readClockEvery = 500 * time.Millisecond
	// clockTimeout leaves time to ask a second node.
	clockTimeout = time.Second
	// longPause is the least gain of the cluster's time that counts as a pause, as on a node (F5).
	longPause = time.Second
	// unreadyAfter outlasts a change of the node that is asked.
	unreadyAfter = 3 * time.Second

	// touchEvery is the rest between two checks that the gateway is not cut off.
	touchEvery = time.Second
	// touchTimeout covers a hedged read, and a call to a far region.
	touchTimeout = time.Second
)
