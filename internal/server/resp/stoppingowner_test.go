package resp

import (
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAnOwnerLeavesTheMapWhenItClosesItsPorts(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	place := -1
	eventually(t, "a node names itself", func() bool {
		place = slices.IndexFunc(cluster.Nodes, func(n *devcluster.Node) bool { return ownsSlots(dial(t, n.RESP).do("CLUSTER NODES"), n.Addr) })
		return place >= 0
	})
	owner, other := cluster.Nodes[place], dial(t, cluster.Nodes[(place+1)%len(cluster.Nodes)].RESP)
	idle, slow := dial(t, owner.RESP), dial(t, owner.RESP)
	idle.play("PING => +PONG")
	slow.send("SET a 1\r\nSET b ")
	slow.expect("the first write", slow.receive(), "+OK")
	go func() { // It holds the stop up for as long as any client can.
		for err := error(nil); err == nil; time.Sleep(lastCallLook) {
			_, err = io.WriteString(slow.Conn, "v")
		}
	}()
	var stopping sync.WaitGroup
	stopping.Go(owner.Terminate)
	defer stopping.Wait()
	defer slow.Close()
	idle.expectClosed()
	if named := other.do("CLUSTER NODES"); ownsSlots(named, owner.Addr) || !strings.Contains(named, "0-16383") {
		t.Errorf("while %s stops, the map is %s", owner.Addr, named)
	}
}
