package resp

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// lazyCopy has only the first entry of a log, until a read waits for more.
type lazyCopy struct {
	*fakeCluster
	awaited *atomic.Uint64
}

func (c lazyCopy) Applied(shard.ID) shard.Position { return shard.Position(max(1, c.awaited.Load())) }

func (c lazyCopy) Read(ctx context.Context, req *wire.Request, arrival shard.Instant) *wire.Response {
	c.awaited.Store(max(c.awaited.Load(), uint64(req.After)))
	out := c.fakeCluster.Read(ctx, req, arrival)
	if out.Position = c.Applied(req.Shard); req.Verb == wire.Follow {
		out.Entries = out.Entries[:out.Position-req.After]
	}
	return out
}

func TestAPageOfChangesShowsTheWritesBeforeItInItsPipeline(t *testing.T) {
	f := newFake()
	_, addr := f.serve(t, Options{Local: lazyCopy{f, new(atomic.Uint64)}})
	dial(t, addr).playAtOnce(`CS.SET {p}1 one => [# #]
		CS.DEL {p}1 => [# #]
		CS.CHANGES TAG p AFTER 0 => [[[# 'set' '{p}1' 'one' :0] [# 'del' '{p}1' $-1 :0]] # #]`)
}

func TestAFeedShowsEachCommandThatSharesAnEntry(t *testing.T) {
	_, addr := newFake().serve(t, Options{Level: func() shard.Level { return shard.NewestLevel }})
	c := dial(t, addr)
	c.playAtOnce("SADD {a}s stays => :1\nSADD {a}s passes => :1\nSREM {a}s passes => :1")
	c.play("CS.CHANGES TAG a AFTER 0 => ...['set' :1 ...['set' :2 ...'passes'...['set' :1 ...")
}
