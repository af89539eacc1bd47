package auth_test

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestTokensLimitListingPublishingAndListening(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true, GatewaysPerRegion: 1})
	ctx, config := t.Context(), stockTLS(t, c.ClientCredentials())
	token := func(name string) string { return authtest.Load(t, c.Master.Client(name)).Token() }
	writer := dialRedis(t, c.Nodes[0].RESP, config, token("read-write"))
	must(t, writer.Set(ctx, "{mine}:name", "1", 0).Err())
	if n, err := dialRedis(t, c.Nodes[0].RESP, config, token("admin")).DBSize(ctx).Result(); n != 1 {
		t.Errorf("the admin counted %d keys: %v", n, err)
	}
	router, err := route.Dial(ctx, c.Addrs(), route.Options{Credentials: authtest.Load(t, c.ClientCredentials())})
	must(t, err)
	defer router.Close()
	if page := router.Do(ctx, &wire.Request{Verb: wire.List, Listing: &wire.Listing{Limit: 1}}, route.Plan{}); page.Err == nil || page.Err.Code != wire.NoPerm {
		t.Errorf("a listing on the wire gave %+v", page)
	}

	var subscribers []*redis.PubSub
	addrs := []string{c.Nodes[1].RESP, c.Gateways[0].RESP}
	for _, addr := range addrs {
		reader, other := dialRedis(t, addr, config, token("read-only")), dialRedis(t, addr, config, token("read-write"))
		for _, pattern := range []string{"*", "{min*", "*{mine}*", "{min[e]}*"} {
			expect(t, "SCAN of "+pattern, other.Scan(ctx, 0, pattern, 10).Err(), "NOPERM")
		}
		expect(t, "DBSIZE", other.DBSize(ctx).Err(), "NOPERM")
		if keys, _, err := reader.Scan(ctx, 0, "{mine}*", 10).Result(); len(keys) != 1 {
			t.Errorf("a tag's scan gave %q, %v", keys, err)
		}
		expect(t, "PUBLISH", reader.Publish(ctx, "news", "forged").Err(), "NOPERM")
		expect(t, "SUBSCRIBE", dialRedis(t, addr, config, "").Do(ctx, "SUBSCRIBE", "news").Err(), "NOAUTH")

		client := redis.NewClient(&redis.Options{Addr: addr, TLSConfig: config, Password: token("read-only"), Protocol: 2})
		defer client.Close()
		sub := client.Subscribe(ctx, "news")
		defer sub.Close()
		_, err := sub.ReceiveTimeout(ctx, patience)
		must(t, err)
		subscribers = append(subscribers, sub)
	}
	must(t, writer.Publish(ctx, "news", "open").Err())
	for _, sub := range subscribers {
		_, err := sub.ReceiveTimeout(ctx, patience)
		must(t, err)
	}
	revoked := token("read-only")
	must(t, c.Master.RevokeToken("read-only"))
	for _, addr := range addrs {
		eventually(t, "the token is refused", func() bool { return dialRedis(t, addr, config, revoked).Ping(ctx).Err() != nil })
	}
	must(t, writer.Publish(ctx, "news", "secret").Err())
	for _, sub := range subscribers {
		_, err := sub.ReceiveTimeout(ctx, patience)
		expect(t, "listening with a revoked token", err, "EOF")
	}
}
