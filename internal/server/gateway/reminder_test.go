package gateway

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAClientWhoseCountIsBehindIsToldTheTime(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, GatewaysPerRegion: 1})
	for server, addr := range map[string]string{"a node": cluster.Nodes[0].Addr, "a gateway": cluster.Gateways[0].RESP} {
		conn, welcome, err := link.DialClient(t.Context(), addr, link.ClientOptions{})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		read := wire.Request{Call: 1, Verb: wire.Get, Keys: [][]byte{[]byte("k")}, MaxAge: shard.MaxAge}
		read.Sent = wire.Sent{Reading: welcome.Clock.Add(-time.Second), Latest: welcome.Clock.Add(-time.Second)}
		if err := conn.Send(read.Append(nil)); err != nil {
			t.Fatal(err)
		}
		var first wire.Response
		frame, err := conn.ReadFrame()
		if err == nil {
			_, err = first.Decode(frame)
		}
		if err != nil || first.Verb != wire.Time || first.Clock < welcome.Clock {
			t.Errorf("%s answered %+v, %v", server, first, err)
		}
	}
}
