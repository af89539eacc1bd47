package link

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestRoutersTakeNoPlaceFromClients(t *testing.T) {
	a := newTestNet(t).start("a", "east", func(o *Options) { o.MaxClients = 1 })
	dial := func(o ClientOptions) error {
		conn, _, err := DialClient(t.Context(), a.addr, o)
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return err
	}
	must(t, dial(ClientOptions{Router: true}))
	must(t, dial(ClientOptions{}))
	if refused, ok := asRefusal(dial(ClientOptions{})); !ok || refused.Reason != reasonFull {
		t.Errorf("a client past the limit got %v", refused)
	}
	must(t, dial(ClientOptions{Router: true}))
	must(t, dial(ClientOptions{Forwarder: true}))
	if a.admit(Hello{Kind: KindClient, Router: true, Level: shard.NewestLevel, Rights: auth.ReadWrite.Rights()}) == nil {
		t.Error("a client with a token passed the limit by calling itself a router")
	}
}
