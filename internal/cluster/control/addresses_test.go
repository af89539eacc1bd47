package control

import (
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAClientFollowsMembersThatMoveInTurn(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	for i := range s.members {
		eventually(t, func() error { _, err := c.Members(t.Context()); return err })
		s.stop(i)
		s.members[i].Listen = devclustertest.FreeAddr(t)
		s.start(i)
		s.awaitWhole()
	}
	if _, err := c.Members(t.Context()); err != nil {
		t.Errorf("the client has lost the store: %v", err)
	}
}

func TestAClientTakesNoSuggestionOfAnotherStore(t *testing.T) {
	t.Parallel()
	const cluster, floor = "ours", 7
	current := []clientv3.Op{clientv3.OpPut(clusterKey, cluster), clientv3.OpPut(floorKey, stamp(shard.Epoch(floor)))}
	for name, test := range map[string]struct {
		sameFolder bool
		holds      []clientv3.Op
		follows    bool
	}{
		"an empty store":             {},
		"the store before a rebuild": {holds: current[:1]},
		"another with the same keys": {holds: current},
		"its own, gone back":         {sameFolder: true, holds: current[:1]},
		"its own, moved":             {sameFolder: true, holds: current, follows: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := placement.Spec{Nodes: 3, Shards: 1}
			given, other := newMember(t, spec), newMember(t, spec)
			if test.sameFolder {
				other.Dir, other.PeerListen = given.Dir, given.PeerListen
			}
			stop := serve(t, given)
			c := dial(t, Options{Endpoints: []string{given.Listen}, Logger: quiet})
			c.Bind(cluster, floor)
			awaitListed := func(want ...string) {
				eventually(t, func() error {
					if signal(c.pool.unsure); !slices.Equal(c.MemberAddrs(), want) {
						return fmt.Errorf("the client lists %v, want %v", c.MemberAddrs(), want)
					}
					return nil
				})
			}
			eventually(t, func() error { _, err := c.StoreState(t.Context()); return err })
			awaitListed(given.Listen)
			stop()
			awaitListed()
			serve(t, other)
			filler := dialLone(t, Options{Endpoints: []string{other.Listen}})
			clusterOf(t, filler) // The member writes its own keys first.
			eventually(t, func() error { _, err := filler.pool.commit(t.Context(), txn{then: test.holds}); return err })
			for range 3 { // The third fits once the first has been dealt with.
				c.pool.suggested <- []string{other.Listen}
			}
			if got := c.pool.current().addr(); (got == other.Listen) != test.follows {
				t.Errorf("given %s and told of %s, the client uses %s", given.Listen, other.Listen, got)
			}
		})
	}
}
