package auth_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestOnlyAnAdminFollowsAWholeShard(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	ctx, config := t.Context(), stockTLS(t, c.ClientCredentials())
	must(t, dialRedis(t, c.Nodes[0].RESP, config, authtest.Load(t, c.ClientCredentials()).Token()).MSet(ctx, "{mine}", "1", "{other}", "2").Err())
	home := dial(t, c, c.ClientCredentials()).ShardOf("{mine}")
	for _, name := range []string{"read-only", "read-write", "admin"} {
		credentials := authtest.Load(t, c.Master.Client(name))
		conn := dialRedis(t, c.Nodes[0].RESP, config, credentials.Token())
		outcomes := map[string]error{"CS.CHANGES": conn.Do(ctx, "CS.CHANGES", "SHARD", int(home), "AFTER", 0).Err()}
		for _, outcomes["Watch"] = range dial(t, c, c.Master.Client(name)).Watch(ctx, cascade.Feed{Shard: home}) {
			break
		}
		for via, err := range outcomes {
			if name == "admin" {
				must(t, err)
			} else {
				expect(t, via+" as "+name, err, "NOPERM")
			}
		}
		must(t, conn.Do(ctx, "CS.CHANGES", "TAG", "mine", "AFTER", 0).Err())

		router, err := route.Dial(ctx, c.Addrs(), route.Options{Credentials: credentials})
		must(t, err)
		page := router.Do(ctx, &wire.Request{Verb: wire.Follow, Shard: home, Tag: []byte("mine")}, route.Plan{})
		if router.Close(); page.Err != nil || len(page.Response.Entries) != 1 {
			t.Fatalf("a tag's feed as %s: %+v", name, page)
		}
		for effect := range page.Response.Entries[0].Effects() {
			if string(effect.Key) != "{mine}" {
				t.Errorf("a tag's feed sent the key %s to %s", effect.Key, name)
			}
		}
	}
}

func TestAReadOnlyTokenReadsNoDeletedValue(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	bug := knownbug.Limit(t, "feeds-show-deleted-values", "read a deleted value")
	ctx, config := t.Context(), stockTLS(t, c.ClientCredentials())
	writer := dialRedis(t, c.Nodes[0].RESP, config, authtest.Load(t, c.ClientCredentials()).Token())
	must(t, writer.Set(ctx, "{user}:address", "Elm Street", 0).Err())
	must(t, writer.Del(ctx, "{user}:address").Err())
	reader := dialRedis(t, c.Nodes[0].RESP, config, authtest.Load(t, c.Master.Client("read-only")).Token())
	if changes := reader.Do(ctx, "CS.CHANGES", "TAG", "user", "AFTER", 0).Val(); strings.Contains(fmt.Sprint(changes), "Elm Street") {
		bug.Error("a read-only token read a deleted value")
	}
}
