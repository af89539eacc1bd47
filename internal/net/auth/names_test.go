package auth_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestWhatAClientNamesLivesUnderItsToken(t *testing.T) {
	s := startServices(t)
	node, gateway := s.Nodes[3], s.Gateways[0]
	for name, server := range map[string]struct{ goAddr, redisAddr string }{"node": {node.Addr, node.RESP}, "gateway": {gateway.RESP, gateway.RESP}} {
		t.Run("request ids at a "+name, func(t *testing.T) { checkRequestIDs(t, s, name, server.goAddr, server.redisAddr) })
		t.Run("listeners at a "+name, func(t *testing.T) { checkListeners(t, s, name, server.goAddr) })
	}
	t.Run("old names", func(t *testing.T) { checkOldNames(t, s) })
}

func shardOf(router *route.Router, key string) shard.ID {
	return shard.Of([]byte(key), router.Layout().Shards())
}

func checkRequestIDs(t *testing.T, s services, id, goAddr, redisAddr string) {
	ctx, own, other := t.Context(), ownKey+id, otherKey+id
	confined, victim := s.router(t, goAddr, "prefix"), s.redis(t, redisAddr, "plain")
	count := shard.Write{ID: shard.NameRequest([]byte(id)), Repeat: true, Ops: []shard.Op{{Kind: shard.OpIncrement, Key: []byte(own), Number: 1}}}
	if failed := confined.Do(ctx, &wire.Request{Verb: wire.Change, Shard: shardOf(confined, own), Write: count}, route.Plan{}).Err; failed != nil {
		t.Fatal(failed)
	}
	must(t, victim.Do(ctx, "CS.SET", other, "v", "ID", id).Err())
	if got := victim.Get(ctx, other).Val(); got != "v" {
		t.Errorf("another service's write under the same id left %q", got)
	}

	// The token's own repeat is still one, through either protocol.
	repeater := s.redis(t, redisAddr, "prefix")
	must(t, repeater.Do(ctx, "CS.INCRBY", own, 1, "ID", id).Err())
	if got := repeater.Get(ctx, own).Val(); got != "1" {
		t.Errorf("an increment and its repeat left %q", got)
	}
}

func checkListeners(t *testing.T, s services, name, addr string) {
	channel := shard.Channel{Name: name}
	victim, other := s.router(t, addr, "plain"), s.router(t, addr, "feeds")
	id, listener := shardOf(victim, name), wire.ListenerID(len(name))
	listen := func(router *route.Router, in wire.Interest) *route.Error {
		in.Listener = listener
		return router.Do(t.Context(), &wire.Request{Verb: wire.Listen, Shard: id, MaxAge: shard.MaxAge, Interest: &in}, route.Plan{}).Err
	}
	for _, err := range []*route.Error{listen(other, wire.Interest{Version: 9}), listen(victim, wire.Interest{Version: 1, Add: []shard.ChannelHash{channel.Hash()}})} {
		if err != nil {
			t.Fatalf("two tokens chose one id, and one got %v", err)
		}
	}
	counter := s.router(t, s.Addr(), "slow")
	for _, node := range s.Nodes {
		var known []wire.Listener
		answer := counter.Do(t.Context(), &wire.Request{Verb: wire.CountListeners, Shard: id, Interest: &wire.Interest{Add: []shard.ChannelHash{channel.Hash()}}}, route.Plan{Node: node.ID})
		if answer.Err != nil {
			t.Fatal(answer.Err)
		}
		must(t, json.Unmarshal(answer.Response.Document, &known))
		for _, l := range known {
			if l.ID == listener {
				t.Errorf("%s tells a third token the id that another chose", node.ID)
			}
		}
	}
}

func checkOldNames(t *testing.T, s services) {
	client, router := dial(t, s.Cluster, s.ClientCredentials()), s.router(t, s.Addr(), "plain")
	written, err := client.Put(t.Context(), "{gone}:name", nil)
	must(t, err)
	req := wire.Request{
		Verb: wire.ListenChanges, Shard: shardOf(router, "{gone}"), After: written.Position - 1, MaxAge: shard.MaxAge,
		Interest: &wire.Interest{Listener: 1, Version: 1, Prefixes: [][]byte{[]byte("{gone}")}},
	}
	time.Sleep(shard.MaxAge + time.Second)
	if got := router.Do(t.Context(), &req, route.Plan{}); got.Err == nil || got.Err.Code != wire.Trimmed {
		t.Errorf("a token without feeds got %d old entries, and %v", len(got.Response.Entries), got.Err)
	}
}
