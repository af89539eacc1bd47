package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// basisKey holds the floor of the last rebuild, and the rank that its layout had before it.
	basisKey = keyPrefix + "basis"
	// guessedKey says that a rebuild made the spec up, so the next planner with shape flags replaces it.
	guessedKey = keyPrefix + "guessed"
)

// layoutGap is how far a rebuild raises the layout's version, to pass any that a silent node may have.
const layoutGap = 1_000_000

// rankOf sorts by floor, and then as placement.Layout.Outranks does.
func rankOf(floor shard.Epoch, l *placement.Layout) string {
	return stamp(floor) + stamp(l.Recency()) + stamp(l.Version)
}

func countConfigs() clientv3.Op {
	return clientv3.OpGet(configPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
}

// at returns a client of the store as it stands, whatever c has seen of it.
func (c *Client) at(s StoreState) *Client {
	store := &Client{pool: c.pool}
	store.Bind(s.Cluster, s.Floor)
	return store
}

// AllConfigs returns every shard's config, for a node that is not bound yet. It refuses a store
// of another cluster, and one from before the rebuild or the count of swaps that the node remembers.
func (c *Client) AllConfigs(ctx context.Context, cluster shard.ClusterID, floor shard.Epoch, swaps int64) ([]shard.Config, error) {
	s, err := c.StoreState(ctx)
	if err != nil {
		return nil, err
	}
	store := c.at(StoreState{Cluster: cluster, Floor: max(s.Floor, floor)})
	store.Remember(floor, swaps)
	layout, err := store.Layout(ctx)
	if layout == nil {
		return nil, cmp.Or(err, ErrUnfounded)
	}
	ids := make([]shard.ID, layout.Shards())
	for i := range ids {
		ids[i] = shard.ID(i)
	}
	return store.LastConfigs(ctx, ids)
}

// LastLayout returns the layout that a store holds, even if it must be rebuilt, or nil.
func (c *Client) LastLayout(ctx context.Context) (*placement.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	reply, err := c.pool.proven().commit(ctx, txn{then: []clientv3.Op{getLayout()}})
	if err != nil {
		return nil, err
	}
	return storedLayout(reply.Responses[0].GetResponseRange().GetKvs())
}

// OfferLayout is for a node that has yet to follow the rebuild that s shows. If that began from an
// older layout than own, and some shard still has no config, own takes its place. Otherwise the
// shard would be judged by nodes that have given it away. Homes that only own has come back in any case.
func (c *Client) OfferLayout(ctx context.Context, s StoreState, own *placement.Layout, self placement.Node) error {
	store := c.at(s)
	reply, err := store.guarded(ctx, clientv3.OpGet(basisKey), countConfigs())
	if err != nil {
		return err
	}
	basis, configs := string(valueOf(reply.Responses[0])), reply.Responses[1].GetResponseRange().GetCount()
	offered := rankOf(s.Floor, own)
	replaces := strings.HasPrefix(basis, stamp(s.Floor)) && basis < offered && configs < int64(own.Shards())
	if !replaces && len(own.AllHomes()) == 0 {
		return nil
	}
	// A copy of the cluster has its nodes at other addresses. Only a registration shows that, since
	// the stored layout may be just what a stale node remembers.
	last, err := store.holderOf(ctx, self.ID)
	if err != nil || last.revision != 0 && last.Addr != self.Addr && own.Elsewhere(last.Node) {
		return err
	}
	if !replaces {
		_, err := store.Amend(ctx, func(l *placement.Layout) error { l.RecallHomes(l, own); return nil })
		return err
	}
	stored, err := store.Layout(ctx)
	if err != nil {
		return err
	}
	next, _ := placement.Admit(*own, stored.Nodes...)
	next.Basis, next.Version = own.Recency(), max(stored.Version+1, own.Version+layoutGap)
	next.Levels = own.Max(stored.Levels)
	next.RecallHomes(stored)
	next.Groups = slices.Concat(own.Groups, make([]placement.Group, max(0, len(stored.Groups)-len(own.Groups)))) // No change drops a group.
	when := append(stampIs(layoutKey, stored.Version), clientv3.Compare(clientv3.Value(basisKey), "=", basis))
	return store.swap(ctx, when, append(putLayout(nil, &next), clientv3.OpPut(basisKey, offered), clientv3.OpPut(originLayoutKey, encodeLayout(&next)))...)
}

// Strays returns the nodes that wait for the store to be rebuilt.
func (c *Client) Strays(ctx context.Context) ([]Stray, error) {
	reply, err := c.pool.commit(ctx, txn{then: []clientv3.Op{clientv3.OpGet(strayPrefix, clientv3.WithPrefix())}})
	if err != nil {
		return nil, err
	}
	kvs := reply.Responses[0].GetResponseRange().GetKvs()
	strays := make([]Stray, len(kvs))
	for i, kv := range kvs {
		if json.Unmarshal(kv.Value, &strays[i]) != nil || strays[i].Check() != nil {
			return nil, fmt.Errorf("%s: %w", kv.Key, errBadValue)
		}
	}
	return strays, nil
}

// Reset begins a rebuild. In one step the store takes the layout's cluster and a
// new floor, and forgets every config. A swap never creates a config, so each
// shard then stays as it is until CreateConfigs gives it one. newest is the highest
// version of any layout that was found, which need not be the one that was chosen.
func (c *Client) Reset(ctx context.Context, found StoreState, layout placement.Layout, newest shard.LayoutVersion, floor shard.Epoch) error {
	rank := rankOf(floor, &layout)
	layout.Basis, layout.Version = layout.Recency(), max(layout.Version, newest)+layoutGap
	layout.Needs = max(layout.Needs, found.Needs)
	if found.Placed && found.Cluster != layout.Cluster {
		return fmt.Errorf("%w: it holds %s, not %s", ErrWrongCluster, found.Cluster, layout.Cluster)
	}
	spec := placement.Spec{
		Shards: layout.Shards(), Nodes: len(layout.Nodes), Followers: len(layout.Holders(0)) - shard.FullSet,
		Fanout: layout.Fanout, LocalSync: layout.LocalSync, Distances: layout.Distances,
	}
	ops := []clientv3.Op{
		clientv3.OpPut(clusterKey, string(layout.Cluster)), clientv3.OpPut(floorKey, stamp(floor)), clientv3.OpPut(basisKey, rank),
		clientv3.OpTxn([]clientv3.Cmp{missing(specKey)}, []clientv3.Op{clientv3.OpPut(specKey, marshal(spec.WithDefaults())), clientv3.OpPut(guessedKey, "")}, nil),
		clientv3.OpDelete(configPrefix, clientv3.WithPrefix()), clientv3.OpDelete(strayPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(watermarkPrefix, clientv3.WithPrefix()),
		clientv3.OpPut(originFloorKey, originMark(floor)), clientv3.OpPut(originLayoutKey, encodeLayout(&layout)),
		clientv3.OpDelete(doubtKey), clientv3.OpDelete(draftKey), clientv3.OpPut(restartKey, string(waived)),
		clientv3.OpPut(abandonedKey, ""), // The operator has chosen this cluster over any other.
	}
	if ops = append(ops, putLayout(nil, &layout)...); found.Cluster != layout.Cluster {
		ops = append(ops, clientv3.OpPut(supersededKey, string(found.Cluster)))
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	reply, err := c.pool.proven().commit(ctx, txn{when: found.unchanged(), then: ops})
	if err == nil && !reply.Succeeded {
		return errors.New("the control store changed meanwhile")
	}
	return err
}

// CreateConfigs stores each config whose shard has none, and returns what the
// store held afterwards.
func (c *Client) CreateConfigs(ctx context.Context, configs []shard.Config) ([]shard.Config, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	return c.putConfigs(ctx, firstPuts(configs, layout))
}

// FinishRebuild lets the layout's version count again, if every shard has a config.
func (c *Client) FinishRebuild(ctx context.Context) error {
	floor := c.Floor() // Order follows a later rebuild, of which the count says nothing.
	reply, err := c.guarded(ctx, countConfigs())
	if err != nil {
		return err
	}
	_, err = c.Order(ctx, func(l *placement.Layout) error {
		if c.Floor() == floor && reply.Responses[0].GetResponseRange().GetCount() >= int64(l.Shards()) {
			l.Basis = 0
		}
		return nil
	})
	return err
}

// rebind follows the store through a rebuild, which may change its cluster id.
func (p *planner) rebind(ctx context.Context) error {
	s, err := p.client.StoreState(ctx)
	if err == nil && s.Cluster != "" {
		p.cluster = s.Cluster
		p.client.Bind(s.Cluster, s.Floor)
	}
	return err
}
