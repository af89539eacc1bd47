package resp

import (
	"context"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// noMessages is a cluster whose listeners wait in vain.
type noMessages struct{ *fakeCluster }

func (f noMessages) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if req.Verb == wire.Listen && req.Interest.Listener != 0 {
		<-ctx.Done()
	}
	return f.fakeCluster.Do(ctx, req, plan)
}

func TestPublishCountsOnlyThoseWhoHadSubscribedByItsCommit(t *testing.T) {
	for commands, want := range map[string]string{"PUBLISH a hello": ":1", "MULTI\r\nPUBLISH a hello\r\nEXEC": "[:1]"} {
		f, release := newFake(), make(chan struct{})
		f.intercept = func(req *wire.Request) *wire.Refusal {
			if req.Shard != shardOfA {
				<-release
			}
			return nil
		}
		_, addr := f.serve(t, Options{Gateway: true, Router: noMessages{f}, Level: func() shard.Level { return shard.NewestLevel }})
		dial(t, addr).play("SUBSCRIBE a => ['subscribe' ...]")
		publisher := dial(t, addr)
		publisher.send("SET b 1\r\n" + commands + "\r\n")
		eventually(t, "the message has committed", func() bool { return f.Applied(shardOfA) > 0 })
		dial(t, addr).play("SUBSCRIBE a => ['subscribe' ...]")
		close(release)
		replies := publisher.receiveMany(2 + strings.Count(commands, "\n"))
		publisher.expect(commands, replies[len(replies)-1], want)
	}
}

func TestAQuotedCommandBehindSubscribeKeepsItsValue(t *testing.T) {
	f := newFake()
	_, addr := f.serve(t, Options{Gateway: true, Router: noMessages{f}, Level: func() shard.Level { return shard.NewestLevel }})
	dial(t, addr).playAtOnce(`
		HELLO 3 => ...
		SUBSCRIBE news => >['subscribe' 'news' :1]
		SET k "27\"screen" => +OK
		GET k => '27"screen'`)
}
