package resp

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A gateway asks for as many rows as would fit if they were like the connection's last, and drops an answer that does not fit.
// That bounds what it keeps. But if the replies of a whole crowd grow at once, the dropped answers alone fill the links,
// and outrun the collector. So once much has been dropped, every pipeline expects rows as large as those for a moment, and
// so asks only for what it has a lease for. See journal/bugs/growing-replies-pass-a-gateways-memory.md.

const (
	// Turns may drop so many bytes at once, and so many more each second, before other connections take heed.
	droppedAtOnce, droppedPerSecond = 4 * shard.MaxBatchBytes, 16 * shard.MaxBatchBytes
	// growthTime covers the fetches that were under way.
	growthTime = fetchTimeout
)

// growth follows the answers that turns have had no room for.
type growth struct {
	allowance *rate.Limiter
	rowBytes  atomic.Int64 // The largest row of the last answer that passed the allowance.
	until     atomic.Int64 // The shard.Instant up to which rowBytes holds.
}

func newGrowth() *growth { return &growth{allowance: rate.NewLimiter(droppedPerSecond, droppedAtOnce)} }

// note takes the sizes of a dropped answer's rows.
func (g *growth) note(rows []int) {
	bytes := 0
	for _, size := range rows {
		bytes += size
	}
	if !g.allowance.AllowN(time.Now(), min(bytes, shard.MaxBatchBytes)) {
		g.rowBytes.Store(int64(slices.Max(rows)))
		g.until.Store(int64(clock.Now().Add(growthTime)))
	}
}

// heedGrowth raises the size that a pipeline expects of a row, while a crowd's replies are growing. Its next answer corrects that.
// The lone read of one key is left alone, or it would wait for a loan behind the whole crowd.
func (c *conn) heedGrowth() {
	g := c.server.growth
	if c.presence.movedAt >= shard.Instant(g.until.Load()) {
		return
	}
	var p parser
	used, status := p.next(c.stream.unread())
	lone := status == parsed && used == len(c.stream.unread()) && len(p.args) == 2
	if !lone {
		c.held.usual = max(c.held.usual, int(g.rowBytes.Load()))
	}
}
