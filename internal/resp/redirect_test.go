package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOnlyClusterClientsAreRedirected(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Regions: 2, Shards: testShards})
	asked, slot := cluster.Nodes[0], int(slotOf([]byte("foo")))
	stock := redis.NewClient(&redis.Options{Addr: asked.RESP})
	defer stock.Close()
	var owner string
	eventually(t, "the owners are named", func() bool {
		ranges, err := stock.ClusterSlots(t.Context()).Result() //nolint:staticcheck // Cluster clients still send it.
		if err != nil {
			t.Fatal(err)
		}
		owner = ranges[slices.IndexFunc(ranges, func(r redis.ClusterSlot) bool { return r.End >= slot })].Nodes[0].Addr
		return len(ranges) > 1
	})
	shards, err := stock.ClusterShards(t.Context()).Result()
	if err != nil || len(shards) == 0 || shards[0].Nodes[0].Role != "master" || shards[0].Slots[0].Start != 0 {
		t.Errorf("CLUSTER SHARDS gave %+v, %v", shards, err)
	}
	dial(t, asked.RESP).play(fmt.Sprintf(`CLUSTER KEYSLOT foo => :12182
		CLUSTER NODES => '... master - 0 0 0 connected ...'
		CLUSTER INFO => 'cluster_state:ok...assigned:%d...'
		CLUSTER RESET => -ERR unknown subcommand ...`, shard.MaxShards))
	for _, n := range cluster.Nodes {
		dial(t, n.RESP).play("READONLY => +OK\nSET foo 1 => +OK\nGET foo => '1'")
		if n.Region != asked.Region {
			if n.Addr == owner {
				t.Errorf("%s named %s, of another region", asked.Name, n.Name)
			}
			continue
		}
		c := dial(t, n.Addr)
		c.send(encode("READONLY"))
		c.expect("READONLY", c.receive(), "+OK")
		eventually(t, n.Name+" serves the key or names its owner", func() bool {
			got := c.do("GET foo")
			return got == "'1'" && n.Addr == owner || got == fmt.Sprintf("-MOVED %d %s", slot, owner) && n.Addr != owner
		})
		if got := c.pipeline("MULTI", "SET foo 1", "EXEC"); strings.HasPrefix(got[2], "-EXECABORT") == (n.Addr == owner) {
			t.Errorf("a transaction on %s got %q", n.Name, got)
		}
	}
}

func TestATokenWithoutPositionsMakesTheNextReadLinearizable(t *testing.T) {
	f := newFake()
	s, addr := f.serve(t, Options{ReadOnly: true})
	c := dial(t, addr)
	c.playAtOnce("CS.RESUME " + s.backend.session.BarrierToken() + " => +OK\nGET k => $-1")
	f.locked(func() {
		if f.lastRead.MaxAge != 0 {
			t.Errorf("the read had age %v", f.lastRead.MaxAge)
		}
	})
}
