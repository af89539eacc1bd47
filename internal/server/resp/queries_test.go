package resp

import (
	"context"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// endlessCopy works on a query for as long as it has an audience.
type endlessCopy struct {
	*fakeCluster
	begun chan struct{}
	left  chan bool
}

func (endlessCopy) TryRead(*wire.Request, shard.Instant, *wire.Response, *state.Arena) bool {
	return false
}

func (c endlessCopy) Read(ctx context.Context, _ *wire.Request, _ shard.Instant) *wire.Response {
	early := route.AudienceOf(ctx).Left()
	for close(c.begun); !route.AudienceOf(ctx).Left() && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	c.left <- !early && ctx.Err() == nil
	return &wire.Response{Refusal: *wire.Refuse(wire.Unavailable, "given up")}
}

func TestNobodyAwaitsAQueryOnceAFailedReplyHasClosedItsSocket(t *testing.T) {
	_, addr := newFake().serve(t, Options{})
	p := presence{socket: link.Adopt(dial(t, addr).Conn)}
	before := p.awaitsQuery()
	if _ = p.socket.Close(); !before || p.awaitsQuery() {
		t.Errorf("awaited before: %v, and after: %v", before, p.awaitsQuery())
	}
}

func TestAQueryLearnsThatItsClientHasLeft(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("hang-ups need Linux")
	}
	f := newFake()
	local := endlessCopy{f, make(chan struct{}), make(chan bool, 1)}
	_, addr := f.serve(t, Options{Local: local, Timeout: 30 * time.Second, Level: func() shard.Level { return shard.NewestLevel }})
	c := dial(t, addr)
	_, _ = c.Write([]byte(encode("SINTERCARD", "2", "{a}1", "{a}2")))
	<-local.begun
	_ = c.Conn.(*net.TCPConn).SetLinger(0)
	if _ = c.Close(); !<-local.left {
		t.Error("the query did not end with its client")
	}
}
