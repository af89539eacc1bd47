package control

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func homeAt(name shard.Region, first shard.Slot) shard.Home {
	return shard.Home{Name: name, First: first, Last: first + 99, Region: name}
}

func orderHomes(t *testing.T, c *Client, homes ...shard.Home) {
	_, err := c.Order(t.Context(), func(l *placement.Layout) error { l.RegionHomes = homes; return nil })
	must(t, err)
}

func TestALateNodeBringsItsHomesToARebuild(t *testing.T) {
	t.Parallel()
	for name, finished := range map[string]bool{"unfinished": false, "finished": true} {
		t.Run(name, func(t *testing.T) {
			_, c, _ := placed(t, 1)
			own, s := rebuild(t, c)
			both := shard.Homes{homeAt("r0", 0), homeAt("r1", 100)}
			if orderHomes(t, c, both[0]); finished {
				_, err := c.CreateConfigs(t.Context(), []shard.Config{{Epoch: s.Floor, Members: pair}})
				must(t, err)
			}
			own.Version, own.RegionHomes = own.Version+1, both[1:]
			eventually(t, func() error { return c.OfferLayout(t.Context(), s, own, testNode(0)) })
			stored, err := c.Latest(t.Context())
			if must(t, err); !stored.RegionHomes.Keeps(both) {
				t.Errorf("the store has only %v", stored.RegionHomes)
			}
		})
	}
}

// The store has gone back past the node's home, and then on to a higher version than the node's.
func TestAStoreThatGivesOtherTagsIsAccused(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	own, err := c.Layout(t.Context())
	must(t, err)
	own.Version, own.RegionHomes = own.Version+1, shard.Homes{homeAt("r0", 0)}
	orderHomes(t, c, homeAt("r1", 0))
	orderHomes(t, c, homeAt("r1", 0), homeAt("r0", 100))

	node := dialLone(t, Options{Endpoints: []string{m.Listen}})
	node.Bind(own.Cluster, 0)
	var adopted atomic.Bool
	background(t, func(ctx context.Context) { node.WatchLayout(ctx, own, func(*placement.Layout) { adopted.Store(true) }) })
	eventually(t, func() error {
		if _, verdict := node.Vet(t.Context(), testNode(0)); !errors.Is(verdict, ErrLost) && !adopted.Load() {
			return errors.Join(errors.New("no verdict"), verdict)
		}
		return nil
	})
	if adopted.Load() {
		t.Error("the node took a layout that changes its tags")
	}
}
