package resp

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/wire"
)

// serveCluster returns the address of a node's port for cluster clients.
func (f *fakeCluster) serveCluster(t *testing.T, opts Options) string {
	s, _ := f.serve(t, opts)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = s.ServeCluster(listener) }()
	return listener.Addr().String()
}

// expectOnlyMaster checks that every description of the cluster at one address gives all slots to another.
func expectOnlyMaster(t *testing.T, asked, named string) {
	t.Helper()
	host, port, _ := net.SplitHostPort(named)
	c := dial(t, asked)
	c.send(encode("CLUSTER", "MYID")) // A node's port for cluster clients takes no inline command first.
	id := strings.Trim(c.receive(), "'")
	c.play(fmt.Sprintf(`CLUSTER SLOTS => [[:0 :16383 ['%s' :%s '%s' []]]]
		CLUSTER NODES => '%[3]s %[1]s:%[2]s@%[2]s myself,master - 0 0 0 connected 0-16383...'
		CLUSTER INFO => 'cluster_state:ok...assigned:16384...known_nodes:1...'
		CLUSTER KEYSLOT foo => :12182
		CLUSTER RESET => -ERR unknown subcommand ...`, host, port, id))
	shards, err := goRedisAt(t, asked).ClusterShards(t.Context()).Result()
	if err != nil || len(shards) != 1 || len(shards[0].Nodes) != 1 {
		t.Fatalf("CLUSTER SHARDS gave %+v, %v", shards, err)
	}
	node, slots := shards[0].Nodes[0], shards[0].Slots[0]
	if node.Endpoint != host || fmt.Sprint(node.Port) != port || slots != (redis.SlotRange{End: lastSlot}) {
		t.Errorf("CLUSTER SHARDS gave %+v", shards)
	}
}

func TestEachServerIsAClusterOfOneMaster(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Regions: 2, Shards: testShards, GatewaysPerRegion: 1})
	masters := map[string]string{cluster.Gateways[0].RESP: cluster.Gateways[0].RESP}
	for _, n := range cluster.Nodes {
		masters[n.RESP], masters[n.Addr] = n.Addr, n.Addr
	}
	for asked, named := range masters {
		expectOnlyMaster(t, asked, named)
		c := dial(t, named)
		c.send(encode("CLIENT", "SETINFO", "LIB-NAME", "ioredis"))
		c.receive()
		for key := range 4 * testShards {
			c.play(fmt.Sprintf("CS.SET k%d %s => [# #]\nGET k%[1]d => '%[2]s'", key, asked))
		}
		c.play(fmt.Sprintf("WATCH k0 => +OK\nDBSIZE => :%d", 4*testShards))
	}
}

func TestAServerNamesTheEndpointThatItWasGiven(t *testing.T) {
	_, addr := newFake().serve(t, Options{Endpoint: Endpoint{Host: "cascade.example"}})
	_, port, _ := net.SplitHostPort(addr)
	expectOnlyMaster(t, addr, "cascade.example:"+port)
	_, addr = newFake().serve(t, Options{Endpoint: Endpoint{Host: "::1", Port: "16379"}})
	expectOnlyMaster(t, addr, "[::1]:16379")
}

func TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition(t *testing.T) {
	f := newFake()
	c := dial(t, f.serveCluster(t, Options{ReadOnly: true}))
	c.play("SET {a} 1 => +OK")
	for _, mode := range []string{"PING", "READONLY", "RESET"} {
		c.do("%s", mode)
		for _, read := range []string{"GET a", "MGET a b", "EXISTS a", "CS.GET a", "CS.GET a MAXAGE 5000", "CS.MGET 2 a b", "CS.SCAN {a}", "CS.GET a AFTER 1", "CS.GET a AFTER 0"} {
			got := c.do("%s", read)
			f.locked(func() {
				if age := f.lastRead.MaxAge; got[0] == '-' || (age > 0) != strings.Contains(read, "AFTER") {
					t.Errorf("after %s, %s had age %v and got %s", mode, read, age, got)
				}
			})
		}
	}
}

// A gateway has one port for all clients, so it cannot tell that a nameless one is a cluster client.
func TestAGatewaysPortShowsAnOutageToANamelessClusterClient(t *testing.T) {
	bug, f := knownbug.Always(t, "phpredis-cluster-client-at-a-gateway", "has no prefix"), newFake()
	c := f.connect(t)
	f.locked(func() {
		f.intercept = func(*wire.Request) *wire.Refusal { return wire.Refuse(wire.Unavailable, "no answer") }
	})
	if got := c.do("SET key 1 NX"); !strings.HasPrefix(got, "-"+outagePrefix) {
		bug.Errorf("%s has no prefix", got)
	}
}

// The cluster client of phpredis gives no name, sends no pipelines, and throws only if an error starts with CLUSTERDOWN.
func TestALoneCommandOfANamelessClusterClientShowsAnOutage(t *testing.T) {
	f := newFake()
	addr := f.serveCluster(t, Options{})
	refuse := func(code wire.Code) {
		f.locked(func() {
			f.ownCopy, f.intercept = wire.Stale, func(*wire.Request) *wire.Refusal { return wire.Refuse(code, "no answer") }
		})
	}
	refuse(wire.Unavailable)
	dial(t, addr).play(`CS.GET key LOCAL => -CLUSTERDOWN-STALE here
		SET key 1 NX => -CLUSTERDOWN-UNAVAILABLE no answer
		SET key => -ERR ...
		CLIENT SETINFO LIB-NAME go-redis => +OK
		CS.GET key LOCAL => -STALE here`)
	dial(t, addr).playAtOnce("CS.GET key LOCAL => -STALE here\nSET key 1 => -UNAVAILABLE no answer")
	f.connect(t).play("CS.GET key LOCAL => -STALE here")
	refuse(wire.Unknown)
	dial(t, addr).play("INCR key => -CLUSTERDOWN-UNKNOWN no answer")
	for _, handshake := range []string{"HELLO 3", "CLIENT SETINFO LIB-NAME other"} {
		c := dial(t, addr)
		c.do("%s", handshake)
		c.play("INCR key => -UNKNOWN no answer")
	}
}
