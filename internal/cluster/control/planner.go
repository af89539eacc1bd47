package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// ErrSpec reports a spec that is missing, or contradicts the stored one.
var ErrSpec = errors.New("wrong cluster shape")

var errNoSpec = fmt.Errorf("%w: a new cluster needs at least --nodes", ErrSpec)

const clusterIDLetters = 16

// planner makes the first layout and every later one. Each of its writes is a
// compare-and-swap, and it starts from what the store holds. So it may crash at
// any step, and two planners at once only waste work.
type planner struct {
	client  *Client
	log     *slog.Logger
	cluster shard.ClusterID
	spec    placement.Spec
	stuck   string // The last reason logged for having no plan.
	outside bool   // Someone else runs its etcd.

	noRestores bool // See Options.NoSnapshotRestores.

	credentials *auth.Credentials
	scout       *survey.Scout // It outlasts a failed call, and so do the silences that it has timed.
	scouted     shard.ClusterID
	allRun      nodeRoll
}

// nodeRoll is survey.Scout.AllRun, but for tests whose nodes only register.
type nodeRoll func(*survey.Scout, shard.Level) bool

// RunPlanner plans in an etcd that someone else runs, until ctx ends. A nil spec
// accepts the stored one.
func RunPlanner(ctx context.Context, store Options, spec *placement.Spec, log *slog.Logger) error {
	if spec != nil {
		if err := spec.Check(); err != nil {
			return err
		}
	}
	keeper, err := Dial(store)
	if err != nil {
		return err
	}
	defer keeper.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go keeper.keepWithinQuota(ctx, log) // The planner cannot start in a store that is full.
	return runPlanner(ctx, store, spec, log, func(p *planner, ctx context.Context) {
		p.outside = true
		p.run(ctx)
	})
}

func runPlanner(ctx context.Context, store Options, spec *placement.Spec, log *slog.Logger, run func(*planner, context.Context)) error {
	client, err := Dial(store)
	if err != nil {
		return err
	}
	defer client.Close()
	p := &planner{client: client, log: log, credentials: store.Credentials, allRun: store.allRun, noRestores: store.NoSnapshotRestores}
	if p.allRun == nil {
		p.allRun = (*survey.Scout).AllRun
	}
	founding, founded := context.WithCancel(ctx)
	defer founded()
	retry(founding, func() {
		if err = p.settle(ctx, spec); err == nil || errors.Is(err, ErrSpec) || errors.Is(err, ErrTooOld) {
			founded()
		}
	})
	if ctx.Err() != nil {
		return nil
	}
	if err == nil {
		log.Info("control store is up", "cluster", p.cluster, "nodes", p.spec.Nodes, "shards", p.spec.Shards)
		run(p, ctx)
	}
	return err
}

// settle draws the cluster's id and stores its spec, unless that has been done,
// and binds the client to the result.
func (p *planner) settle(ctx context.Context, want *placement.Spec) error {
	read := []clientv3.Op{clientv3.OpGet(clusterKey), clientv3.OpGet(specKey), clientv3.OpGet(guessedKey), clientv3.OpGet(needsKey)}
	t := txn{when: []clientv3.Cmp{missing(clusterKey)}, then: read, otherwise: read}
	if want != nil {
		id := strings.ToLower(rand.Text()[:clusterIDLetters])
		t.then = append([]clientv3.Op{clientv3.OpPut(clusterKey, id), clientv3.OpPut(specKey, marshal(want.WithDefaults()))}, read...)
	}
	reply, err := p.client.pool.commit(ctx, t)
	if err != nil {
		return err
	}
	values := reply.Responses[len(reply.Responses)-len(read):]
	cluster := shard.ClusterID(valueOf(values[0]))
	if cluster == "" {
		return errNoSpec
	}
	if err := checkNeeds(needsOf(valueOf(values[3]))); err != nil {
		return err
	}
	if err := json.Unmarshal(valueOf(values[1]), &p.spec); err != nil {
		return fmt.Errorf("%w: %w", ErrSpec, errBadValue)
	}
	p.cluster = cluster
	p.client.cluster.Store(&cluster)
	if want == nil {
		return nil
	}
	if want.AnyShards {
		same := *want
		same.Shards, want = p.spec.Shards, &same
	}
	if entryOf(values[2]) != nil && want.Shards == p.spec.Shards {
		p.spec = want.WithDefaults()
		replace := []clientv3.Op{clientv3.OpPut(specKey, marshal(p.spec)), clientv3.OpDelete(guessedKey)}
		if _, err := p.client.pool.commit(ctx, txn{when: []clientv3.Cmp{clientv3.Compare(clientv3.Value(clusterKey), "=", string(cluster))}, then: replace}); err != nil {
			return err
		}
	}
	if err := contradiction(p.spec, want.WithDefaults()); err != nil {
		return err
	}
	if want.Homes != nil {
		p.spec.Homes = want.Homes
	}
	return p.checkTable(ctx, want.Distances)
}

func contradiction(stored, want placement.Spec) error {
	var found []string
	differ := func(flag, has, got string) {
		if has != got {
			found = append(found, fmt.Sprintf("--%s %s, not %s", flag, has, got))
		}
	}
	differ("nodes", fmt.Sprint(stored.Nodes), fmt.Sprint(want.Nodes))
	differ("shards", fmt.Sprint(stored.Shards), fmt.Sprint(want.Shards))
	differ("followers", fmt.Sprint(stored.Followers), fmt.Sprint(want.Followers))
	differ("fanout", fmt.Sprint(stored.Fanout), fmt.Sprint(want.Fanout))
	differ("sync-sets", fmt.Sprint(stored.SyncSets), fmt.Sprint(want.SyncSets))
	differ("local-sync", fmt.Sprint(stored.LocalSync), fmt.Sprint(want.LocalSync))
	if found == nil {
		return nil
	}
	return fmt.Errorf("%w: this cluster was made with %s; give the same flags, or none of them", ErrSpec, strings.Join(found, "; "))
}

// run plans until ctx ends.
func (p *planner) run(ctx context.Context) {
	defer p.dismissScout()
	retry(ctx, func() {
		err := p.followNodes(ctx)
		if errors.Is(err, errBadValue) || errors.Is(err, ErrNoCluster) || errors.Is(err, ErrLost) || errors.Is(err, ErrSecondCluster) ||
			errors.Is(err, ErrUnfounded) || errors.Is(err, ErrTooOld) || pastLimit(err) {
			p.report(err)
		}
	})
}

func (p *planner) report(problem error) {
	if problem.Error() != p.stuck {
		p.stuck = problem.Error()
		p.log.Error("the planner cannot go on", "reason", problem)
	}
}

// followNodes keeps the layout in step with the registrations until a call fails.
func (p *planner) followNodes(ctx context.Context) error {
	if err := p.rebind(ctx); err != nil {
		return err
	}
	layout, err := p.client.Layout(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	latest := make(chan map[shard.NodeID]registration, 1)
	go func() { cancel(p.watchNodes(ctx, latest)) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case known := <-latest:
			if layout == nil {
				layout, err = p.begin(ctx, p.founders(known))
			}
			if layout != nil {
				return p.tend(ctx, layout, known, latest)
			}
			if err != nil {
				return err
			}
		}
	}
}

// watchNodes keeps the newest set of registrations in latest.
func (p *planner) watchNodes(ctx context.Context, latest chan map[shard.NodeID]registration) error {
	known := map[shard.NodeID]registration{}
	watch := &etcdserverpb.WatchCreateRequest{Key: []byte(nodePrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(nodePrefix))}
	return p.client.follow(ctx, p.client.bulk, clientv3.OpGet(nodePrefix, clientv3.WithPrefix()), watch, func(kvs []*mvccpb.KeyValue) error {
		if err := addRegistrations(known, kvs); err != nil {
			return err
		}
		keepLatest(latest, maps.Clone(known))
		return nil
	})
}

func addRegistrations(known map[shard.NodeID]registration, kvs []*mvccpb.KeyValue) error {
	for _, kv := range kvs {
		var r registration
		if json.Unmarshal(kv.Value, &r) != nil || r.Check() != nil {
			return fmt.Errorf("%s: %w", kv.Key, errBadValue)
		}
		known[r.ID] = r
	}
	return nil
}

func nodesOf(known map[shard.NodeID]registration) []placement.Node {
	nodes := make([]placement.Node, 0, len(known))
	for _, id := range slices.Sorted(maps.Keys(known)) {
		nodes = append(nodes, known[id].Node)
	}
	return nodes
}

// begin publishes the first layout, or returns nil if it must wait for nodes. The
// configs are stored first, so that a node which sees a layout finds them. The
// draft fixes the plan before that, in case other nodes have come by the time
// that a planner resumes.
func (p *planner) begin(ctx context.Context, known map[shard.NodeID]registration) (*placement.Layout, error) {
	unopposed, err := p.mayFound(ctx) // It also fails if the store has been rebuilt meanwhile.
	if err != nil || len(known) < p.spec.Nodes {
		return nil, err
	}
	draft, err := p.draft(ctx, known)
	if draft == nil {
		return nil, err
	}
	configs := make([]shard.Config, draft.Shards())
	for id, home := range draft.Homes {
		configs[id] = shard.Config{Shard: shard.ID(id), Epoch: 1}
		for _, node := range home.Members {
			if known[node].Boot == 0 {
				return nil, errOvertaken
			}
			configs[id].Members = append(configs[id].Members, shard.Member{Node: node, Boot: known[node].Boot})
		}
	}
	unpublished := missing(layoutKey)
	if _, err := p.client.putConfigs(ctx, firstPuts(configs, draft, unpublished)); err != nil {
		return nil, err
	}
	if err := p.client.swap(ctx, append(unopposed, unpublished), append(putLayout(nil, draft), clientv3.OpDelete(draftKey))...); err != nil {
		return nil, err
	}
	p.log.Info("placed the shards", "nodes", len(draft.Nodes), "groups", len(draft.Groups))
	return draft, nil
}

// draft returns the stored draft, storing one first if these nodes allow a plan.
func (p *planner) draft(ctx context.Context, known map[shard.NodeID]registration) (*placement.Layout, error) {
	if draft, err := p.client.readLayout(ctx, clientv3.OpGet(draftKey)); draft != nil || err != nil {
		return draft, err
	}
	draft, err := p.firstPlan(new(placement.Layout).SettleHosts(nodesOf(known), placement.Machines{Of: machinesOf(known)}))
	if err != nil {
		p.report(err)
		return nil, nil
	}
	draft.Cluster, draft.Levels = p.cluster, shard.OldestLevels
	if draft.Levels, err = p.firstLevels(ctx, &draft, known); err != nil {
		return nil, err
	}
	if err := p.client.swap(ctx, []clientv3.Cmp{missing(draftKey), missing(layoutKey)}, clientv3.OpPut(draftKey, encodeLayout(&draft))); err != nil {
		return nil, err
	}
	return &draft, nil
}
