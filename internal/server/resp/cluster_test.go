package resp

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
)

// startCluster returns the RESP addresses of a real cluster.
func startCluster(t *testing.T) (addrs []string) {
	for _, node := range devclustertest.Start(t, devcluster.Options{Nodes: 5, Followers: 1, Shards: testShards}).Nodes {
		addrs = append(addrs, node.RESP)
	}
	return addrs
}

func TestRealCluster(t *testing.T) {
	addrs := startCluster(t)
	next := 0
	for name, script := range scripts {
		next++
		t.Run(name, func(t *testing.T) { dial(t, addrs[next%len(addrs)]).playAtOnce(script) })
	}
	t.Run("go-redis", func(t *testing.T) { exerciseGoRedis(t, addrs[0]) })
	t.Run("a new connection to any node sees earlier writes", func(t *testing.T) {
		for i := range 4 * len(addrs) {
			dial(t, addrs[i%len(addrs)]).play(fmt.Sprintf("INCR hops => :%d", i+1))
			dial(t, addrs[(i+3)%len(addrs)]).play(fmt.Sprintf("GET hops => '%d'", i+1))
		}
	})
	t.Run("positions and tokens travel between nodes", func(t *testing.T) {
		writer := dial(t, addrs[0])
		for i, addr := range addrs {
			reader := dial(t, addr)
			position := strings.Trim(strings.Fields(writer.do("CS.SET carried %d", i))[1], ":]")
			reader.play(fmt.Sprintf("CS.GET carried AFTER %s MAXAGE 5000 => ['%d' # # :%s]", position, i, position))
			writer.play("SET carried again => +OK")
			reader.play("CS.RESUME " + writer.do("CS.TOKEN carried") + " => +OK\nCS.GET carried MAXAGE 5000 => ['again' # # #]")
		}
	})
	t.Run("a position in the future is refused before the timeout", func(t *testing.T) {
		for _, position := range []int64{1 << 19, 1 << 50} {
			var clients []*client
			for _, addr := range addrs {
				clients = append(clients, dial(t, addr))
				clients[len(clients)-1].send(fmt.Sprintf("CS.GET k AFTER %d\r\n", position))
			}
			for _, c := range clients {
				if got := c.receive(); !strings.HasPrefix(got, "-BEHIND") || strings.Contains(got, "gave up") {
					t.Errorf("AFTER %d: got %s", position, got)
				}
			}
		}
	})
	t.Run("GETSET is atomic", func(t *testing.T) {
		var clients []*client
		for _, addr := range addrs {
			clients = append(clients, dial(t, addr))
		}
		clients[0].play("SET swapped start => +OK")
		swapAtOnce(t, clients, "swapped", 10)
	})
}

func TestPipelinedWritesKeepTheirOrderThroughAFailover(t *testing.T) {
	fair.RunShared(t, func(t *testing.T) {
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1})
		c := dial(t, cluster.Nodes[4].RESP)
		c.playAtOnce(`CS.SET k a ID one => [:0 :2]
		CS.SET k b IFVERSION 0 => -CONFLICT ...
		CS.SET k c IFVERSION 2 => [:0 :4]
		CS.SET k a ID one => [:0 :2]
		CS.GET k => ['c' :0 :4 :4]`)
		const writes = 20_000
		go func() { _, _ = io.WriteString(c.Conn, strings.Repeat("CS.INCRBY n 1\r\n", writes)) }()
		for i := 1; i <= writes && !t.Failed(); i++ {
			if i == writes/10 {
				cluster.Nodes[0].Kill()
			}
			got := c.receive()
			if strings.HasPrefix(got, "-UNAVAILABLE ") || strings.HasPrefix(got, "-UNKNOWN ") || strings.HasPrefix(got, "-OVERLOADED ") {
				fair.Timed(t).Fatalf("increment %d got %s", i, got)
			}
			if !strings.HasPrefix(got, fmt.Sprintf("[:%d ", i)) {
				t.Errorf("increment %d got %s", i, got)
			}
		}
	})
}

func TestAWatchOnAnAbsentKeyOutlivesItsPrimary(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1})
	other, watchers := dial(t, cluster.Nodes[3].RESP), map[string]*client{}
	for _, key := range []string{"written", "read", "fleeting"} {
		watchers[key] = dial(t, cluster.Nodes[4].RESP)
		watchers[key].play("WATCH " + key + " => +OK\nMULTI => +OK")
	}
	other.play("SET fleeting 1 => +OK\nDEL fleeting => :1")
	cluster.Nodes[0].Kill()
	eventually(t, "another primary took over", func() bool { return other.do("SET k 1") == "+OK" })
	watchers["written"].play("SET written 1 => +QUEUED\nEXEC => [+OK]")
	watchers["read"].play("GET read => +QUEUED\nEXEC => [$-1]")
	watchers["fleeting"].play("SET fleeting 2 => +QUEUED\nEXEC => *-1")
}

// The feed's waits hold the pipeline open, and only a copy that still gets proofs can answer the reads behind them.
func TestAStoppingNodeKeepsItsCopiesUntilItsLastReply(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	follower := cluster.Nodes[3]
	c := dial(t, follower.RESP)
	last := strings.Trim(strings.Fields(c.do("CS.SET k v"))[1], ":]")
	c.send("PING\r\n" + strings.Repeat("CS.CHANGES TAG quiet AFTER "+last+"\r\n", 3) + strings.Repeat("CS.GET k MAXAGE 0 LOCAL\r\nPING\r\n", 3))
	c.receive()
	follower.Terminate()
	c.expect("the reads", strings.Join(c.receiveMany(9)[3:], " "), "...['v' ...")
	c.expectClosed()
}
