package resp

import (
	"context"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const asGoRedis = "CLIENT SETINFO LIB-NAME go-redis => +OK"

func TestOnlyClusterClientsAreRedirected(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Regions: 2, Shards: testShards})
	asked, slot := cluster.Nodes[0], int(slots.SlotOf([]byte("foo")))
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
		c.play(asGoRedis)
		eventually(t, n.Name+" serves the key or names its owner", func() bool {
			got := c.do("GET foo")
			return got == "'1'" && n.Addr == owner || got == fmt.Sprintf("-MOVED %d %s", slot, owner) && n.Addr != owner
		})
		if got := c.pipeline("MULTI", "SET foo 1", "EXEC"); got[2] != "[+OK]" {
			t.Errorf("a transaction on %s got %q", n.Name, got)
		}
	}
}

// region is two servers for cluster clients, over one fake cluster.
type region struct {
	*fakeCluster
	addr, neighbour string
	own, other      string      // Keys of the first and of its neighbour.
	split           atomic.Bool // Their probes of each other fail.
	alone           atomic.Bool // The first reaches nothing else either.
}

// cutRouter is a Router that reaches nothing while cut is set.
type cutRouter struct {
	Router
	cut *atomic.Bool
}

func (r cutRouter) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if r.cut.Load() {
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "no answer")}}
	}
	return r.Router.Do(ctx, req, plan)
}

func newRegion(t *testing.T, opts Options) *region {
	r := &region{fakeCluster: newFake()}
	layout := &placement.Layout{Groups: []placement.Group{{Nodes: []shard.NodeID{"n0", "n1"}}}, Homes: make([]placement.Home, testShards)}
	probe := func(context.Context, shard.NodeID) error {
		if r.split.Load() {
			return io.EOF
		}
		return nil
	}
	for _, id := range layout.Groups[0].Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		layout.Nodes = append(layout.Nodes, placement.Node{ID: id, Host: string(id), Addr: listener.Addr().String()})
		cut := map[shard.NodeID]*atomic.Bool{"n0": &r.alone, "n1": new(atomic.Bool)}[id]
		opts.Node, opts.Cluster, opts.Shards, opts.Local, opts.Router = id, "test", testShards, r, cutRouter{r, cut}
		opts.Owners = slots.New(t.Context(), slots.Options{
			Self: id, Now: clock.Now, Layout: func() *placement.Layout { return layout }, Probe: probe, Fed: func() bool { return !cut.Load() },
		})
		s := NewServer(opts)
		defer func() { go func() { _ = s.ServeCluster(listener) }() }() // Once the layout is whole.
		t.Cleanup(s.Close)
	}
	r.addr, r.neighbour = layout.Nodes[0].Addr, layout.Nodes[1].Addr
	ranges := opts.Owners.Ranges()
	for i := 0; r.own == "" || r.other == ""; i++ {
		key := fmt.Sprint("k", i)
		if ranges[slices.IndexFunc(ranges, func(r slots.Range) bool { return r.Last >= int(slots.SlotOf([]byte(key))) })].Owner.ID == "n0" {
			r.own = key
		} else {
			r.other = key
		}
	}
	return r
}

// cutOff returns once the first server has noticed.
func (r *region) cutOff(t *testing.T, cut bool) {
	r.split.Store(cut)
	r.alone.Store(cut)
	c := dial(t, r.addr)
	eventually(t, "the node noticed", func() bool { return strings.Contains(c.do("CLUSTER INFO"), "state:fail") == cut })
}

// namedAndNameless runs a test for both kinds of client. It spells out another node's "key", and the "target" of its MOVED.
func namedAndNameless(t *testing.T, test func(c *client, keyed func(string) string)) {
	t.Parallel()
	for _, named := range []bool{true, false} {
		r := newRegion(t, Options{})
		c, target := dial(t, r.addr), r.addr
		if named {
			c.play(asGoRedis)
			target = r.neighbour
		} else {
			c.play("PING => +PONG")
			time.Sleep(remindEvery) // It gets no MOVED before.
		}
		test(c, strings.NewReplacer("key", r.other, "target", target).Replace)
	}
}

func TestOnlyALoneReadIsRedirected(t *testing.T) {
	namedAndNameless(t, func(c *client, keyed func(string) string) {
		c.playAtOnce(keyed("GET key => $-1\nSET key 1 => +OK\nSET key 2 => +OK\nGET key => '2'"))
		c.play(keyed(`SET key 3 => +OK
		WATCH key => +OK
		GET key => '3'
		MULTI => +OK
		GET key => +QUEUED
		INCR key => +QUEUED
		EXEC => ['3' :4]
		GET key => -MOVED ... target`))
	})
}

// phpredis gives no name, and crashes if it is sent to a node that its map lacks.
func TestANamelessClientIsReferredOnlyToTheNodeThatItAsked(t *testing.T) {
	t.Parallel()
	r := newRegion(t, Options{})
	c, got := dial(t, r.addr), ""
	eventually(t, "the client was referred", func() bool {
		got = c.do("GET %s", r.other)
		return got != "$-1"
	})
	c.expect("the read", got, "-MOVED ... "+r.addr)
}

func TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition(t *testing.T) {
	r := newRegion(t, Options{ReadOnly: true})
	c := dial(t, r.addr)
	c.play("SET {" + r.own + "} 1 => +OK")
	for _, mode := range []string{"PING", "READONLY", "RESET"} {
		c.do("%s", mode)
		for _, read := range []string{"GET key", "MGET key b", "EXISTS key", "CS.GET key", "CS.GET key MAXAGE 5000", "CS.MGET 2 key b", "CS.SCAN {key}", "CS.GET key AFTER 1", "CS.GET key AFTER 0"} {
			got := c.do("%s", strings.ReplaceAll(read, "key", r.own))
			r.locked(func() {
				if age := r.lastRead.MaxAge; got[0] == '-' || (age > 0) != strings.Contains(read, "AFTER") {
					t.Errorf("after %s, %s had age %v and got %s", mode, read, age, got)
				}
			})
		}
	}
}

// ownsSlots reports whether a reply to CLUSTER NODES gives slots to the node at an address.
func ownsSlots(nodes, addr string) bool {
	return regexp.MustCompile(regexp.QuoteMeta(addr) + `@.* connected \d`).MatchString(nodes)
}

// The cluster client of phpredis gives no name, sends no pipelines, and throws only if an error starts with CLUSTERDOWN.
func TestALoneCommandOfANamelessClusterClientShowsAnOutage(t *testing.T) {
	r := newRegion(t, Options{})
	keyed := strings.NewReplacer("key", r.own).Replace
	refuse := func(code wire.Code) {
		r.locked(func() {
			r.ownCopy, r.intercept = wire.Stale, func(*wire.Request) *wire.Refusal { return wire.Refuse(code, "no answer") }
		})
	}
	refuse(wire.Unavailable)
	dial(t, r.addr).play(keyed(`CS.GET key LOCAL => -CLUSTERDOWN-STALE here
		SET key 1 NX => -CLUSTERDOWN-UNAVAILABLE no answer
		SET key => -ERR ...
		CLIENT SETINFO LIB-NAME go-redis => +OK
		CS.GET key LOCAL => -STALE here`))
	dial(t, r.addr).playAtOnce(keyed("CS.GET key LOCAL => -STALE here\nSET key 1 => -UNAVAILABLE no answer"))
	r.connect(t).play(keyed("CS.GET key LOCAL => -STALE here"))
	refuse(wire.Unknown)
	dial(t, r.addr).play(keyed("INCR key => -CLUSTERDOWN-UNKNOWN no answer"))
	for _, handshake := range []string{"HELLO 3", "CLIENT SETINFO LIB-NAME other"} {
		c := dial(t, r.addr)
		c.do("%s", handshake)
		c.play(keyed("INCR key => -UNKNOWN no answer"))
	}
}

func TestANodeThatIsCutOffLetsItsClientsGo(t *testing.T) {
	r := newRegion(t, Options{})
	c, keyed := dial(t, r.addr), strings.NewReplacer("key", r.own, "neighbour", r.neighbour).Replace
	c.play(keyed("SET key 1 => +OK"))
	r.cutOff(t, true)
	c.playAtOnce(keyed(`SET key 2 => -MOVED ... neighbour
		CS.DELTAG key => -MOVED ... neighbour
		MULTI => +OK
		INCR key => -MOVED ... neighbour
		EXEC => -EXECABORT Transaction discarded because of previous errors.
		SET key 3 => -MOVED ... neighbour`))
	if named := c.do("CLUSTER NODES"); ownsSlots(named, r.addr) || strings.Count(named, " myself,master ") != 1 {
		t.Errorf("the node must list itself once, and with no slot: %s", named)
	}
	r.cutOff(t, false)
	c.play(keyed("SET key 4 => -MOVED ...")) // It may be the rest of a pipeline.
	c.expectClosed()
	dial(t, r.addr).play(keyed("GET key => '1'"))
}

func TestAStandInMakesItsClientsRenewTheirMaps(t *testing.T) {
	r := newRegion(t, Options{})
	c, read := dial(t, r.addr), "GET "+r.own
	c.play(read + " => $-1")
	r.split.Store(true)
	eventually(t, "the client was referred", func() bool { return strings.HasSuffix(c.do("%s", read), r.addr) })
	c.play(read + " => $-1\nGET " + r.other + " => $-1")
}

func TestABusyConnectionThatWasSentAwayIsClosedToo(t *testing.T) {
	r := newRegion(t, Options{})
	c := dial(t, r.addr)
	c.play("SET " + r.own + " 1 => +OK")
	r.cutOff(t, true)
	c.play("SET " + r.own + " 2 => -MOVED ...")
	r.cutOff(t, false)
	go func() { _, _ = io.Copy(io.Discard, c.replies) }()
	for deadline := time.Now().Add(10 * dismissalGrace); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err := io.WriteString(c.Conn, "SET "+r.own+" 3\r\n"); err != nil {
			return
		}
	}
	t.Error("the connection is still open")
}

func TestAnIdleConnectionThatWasSentAwayIsClosedToo(t *testing.T) {
	t.Parallel()
	r := newRegion(t, Options{Level: func() shard.Level { return shard.Level3 }})
	r.cutOff(t, true)
	c := dial(t, r.addr)
	c.play("SSUBSCRIBE " + r.own + " => -MOVED ...")
	r.cutOff(t, false)
	c.expectClosed()
}
