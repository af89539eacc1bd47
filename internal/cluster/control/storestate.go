package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The keys that say whether the store can be believed.
const (
	floorKey      = keyPrefix + "floor"      // No config has a lower epoch. Missing until the first rebuild.
	swapsKey      = keyPrefix + "swaps"      // Put by every swap, so its version counts them.
	doubtKey      = keyPrefix + "doubt"      // Why a node holds the store to be out of date.
	supersededKey = keyPrefix + "superseded" // The id that an emptied store drew before it was rebuilt.
	strayPrefix   = keyPrefix + "strays/"    // The nodes that wait for a rebuild.
)

var (
	// ErrLost reports a store that has forgotten what it once answered. It might
	// give an epoch out twice, so it is used for nothing until it is rebuilt.
	ErrLost = errors.New("the control store must be rebuilt")
	// ErrRebuilt reports that the store has a higher floor than the client.
	ErrRebuilt = errors.New("the control store has been rebuilt")
)

// StoreState is what a store says about itself.
type StoreState struct {
	Cluster    shard.ClusterID
	Floor      shard.Epoch
	Placed     bool   // It holds a layout.
	Doubt      string // Set by the first node that caught it going back.
	Superseded shard.ClusterID
	Needs      shard.Level // See shard.Levels.

	swaps   int64
	founded int64 // The revision that wrote the cluster id, which each rebuild does.
}

// Stray is a node that cannot use the store, and where it can be asked.
type Stray struct {
	placement.Node
	Cluster shard.ClusterID `json:"cluster"`
}

// memory is what a client has seen of its store since the last rebuild. Every
// transaction is conditional on it.
type memory struct {
	floor      shard.Epoch
	swaps      int64
	accusation string
}

// witness guards a client's memory.
type witness struct {
	mu     sync.Mutex
	seen   memory
	alerts chan struct{}
}

func (w *witness) recall() memory {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

// note changes the memory, unless the store was rebuilt after floor was read.
func (w *witness) note(floor shard.Epoch, change func(*memory)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen.floor == floor {
		change(&w.seen)
	}
}

func (w *witness) alert() {
	select {
	case w.alerts <- struct{}{}:
	default:
	}
}

// conditionsIn hold in a store of cluster that has not gone back, as far as m can tell.
func (m memory) conditionsIn(cluster shard.ClusterID) []clientv3.Cmp {
	floor := missing(floorKey)
	if m.floor != 0 {
		floor = clientv3.Compare(clientv3.Value(floorKey), "=", stamp(m.floor))
	}
	ours := clientv3.Compare(clientv3.Value(clusterKey), "=", string(cluster))
	return []clientv3.Cmp{floor, missing(doubtKey), clientv3.Compare(clientv3.Version(swapsKey), ">", m.swaps-1), ours}
}

// Alerts signals that Vet may have something new to say.
func (c *Client) Alerts() <-chan struct{} { return c.witness.alerts }

// Floor returns the floor of the store that the client is bound to.
func (c *Client) Floor() shard.Epoch { return c.witness.recall().floor }

// Bind ties the client to one cluster and one rebuild of its store. A node must
// first make sure that it will adopt no config below floor.
func (c *Client) Bind(cluster shard.ClusterID, floor shard.Epoch) {
	c.witness.mu.Lock()
	defer c.witness.mu.Unlock()
	c.cluster.Store(&cluster)
	c.witness.seen = memory{floor: floor}
}

// Swaps returns how many swaps the client has seen its store count, since the
// rebuild that set floor.
func (c *Client) Swaps() (floor shard.Epoch, swaps int64) {
	seen := c.witness.recall()
	return seen.floor, seen.swaps
}

// Remember takes what Swaps returned, so that it outlasts a restart.
func (c *Client) Remember(floor shard.Epoch, swaps int64) {
	c.witness.note(floor, func(m *memory) { m.swaps = max(m.swaps, swaps) })
}

// Accuse makes the client refuse the store until it has a floor above this one.
func (c *Client) Accuse(floor shard.Epoch, reason string) {
	c.witness.note(floor, func(m *memory) { m.accusation = cmp.Or(m.accusation, reason) })
	c.witness.alert()
}

func storeStateOps() []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpGet(clusterKey), clientv3.OpGet(floorKey), clientv3.OpGet(layoutKey, clientv3.WithKeysOnly()),
		clientv3.OpGet(doubtKey), clientv3.OpGet(supersededKey), clientv3.OpGet(swapsKey), clientv3.OpGet(needsKey),
	}
}

// entryOf returns what a get found, or nil.
func entryOf(op *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if kvs := op.GetResponseRange().GetKvs(); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

func storeStateOf(found []*etcdserverpb.ResponseOp) StoreState {
	floor, _ := strconv.ParseUint(string(valueOf(found[1])), 10, 64) // A missing floor is zero.
	return StoreState{
		Cluster: shard.ClusterID(valueOf(found[0])), founded: entryOf(found[0]).GetModRevision(),
		Floor: shard.Epoch(floor), Placed: entryOf(found[2]) != nil, Doubt: string(valueOf(found[3])),
		Superseded: shard.ClusterID(valueOf(found[4])), swaps: entryOf(found[5]).GetVersion(), Needs: needsOf(valueOf(found[6])),
	}
}

// StoreState reads what the store says about itself. The client need not be bound. If this program
// must not use the store, the error is ErrTooOld.
func (c *Client) StoreState(ctx context.Context) (StoreState, error) {
	reply, err := c.pool.queue(ctx, txn{then: storeStateOps()})
	if err != nil {
		return StoreState{}, err
	}
	s := storeStateOf(reply.Responses)
	return s, checkNeeds(s.Needs)
}

// unchanged holds until the store is founded or rebuilt after s was read.
func (s StoreState) unchanged() []clientv3.Cmp {
	when := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(clusterKey), "=", s.founded)}
	if !s.Placed {
		when = append(when, missing(layoutKey))
	}
	return when
}

// judge says why a client cannot use a store, given what it had seen before it asked.
func (c *Client) judge(seen memory, s StoreState) error {
	cluster := *c.cluster.Load()
	switch {
	case s.Cluster == "":
		return ErrNoCluster
	case s.Cluster != cluster:
		return fmt.Errorf("%w: it holds %s, not %s", ErrWrongCluster, s.Cluster, cluster)
	case s.Needs > shard.NewestLevel:
		return checkNeeds(s.Needs)
	case s.Floor > seen.floor:
		return ErrRebuilt
	case s.Floor < seen.floor:
		return fmt.Errorf("%w: it is older than its last rebuild", ErrLost)
	case s.swaps < seen.swaps:
		c.Accuse(seen.floor, fmt.Sprintf("it went back from %d swaps to %d", seen.swaps, s.swaps))
	}
	if reason := cmp.Or(s.Doubt, c.witness.recall().accusation); reason != "" {
		return fmt.Errorf("%w: %s", ErrLost, reason)
	}
	c.Remember(seen.floor, s.swaps)
	return nil
}

// Vet says whether a node can use the store. If the error is ErrLost, the store
// has been told: it then takes no swap from any node, and knows where this one is.
// If it is ErrNameTaken, the node has no business with this store.
func (c *Client) Vet(ctx context.Context, self placement.Node) (StoreState, error) {
	seen, cluster, key := c.witness.recall(), *c.cluster.Load(), strayPrefix+string(self.ID)
	reply, err := c.pool.queue(ctx, txn{then: append(storeStateOps(), clientv3.OpGet(key))})
	if err != nil {
		return StoreState{}, err
	}
	s := storeStateOf(reply.Responses)
	verdict := c.judge(seen, s)
	if s.Doubt == "" && (errors.Is(verdict, ErrLost) || errors.Is(verdict, ErrRebuilt)) {
		if err := c.at(s).identify(ctx, self, seen.floor > s.Floor); err != nil {
			return s, err
		}
	}
	var report []clientv3.Op
	switch {
	case s.Cluster != cluster && !s.Placed:
		verdict = fmt.Errorf("%w: it is empty", ErrLost)
	case !errors.Is(verdict, ErrLost):
		return s, verdict
	case s.Doubt == "":
		doubt := cmp.Or(c.witness.recall().accusation, "it is older than its last rebuild")
		// Nodes that make no call watch only for restarts. This one makes them all report.
		report = append(report, clientv3.OpPut(doubtKey, doubt), clientv3.OpPut(restartKey, rand.Text()))
	}
	stray, _ := json.Marshal(Stray{Node: self, Cluster: cluster}) // It holds only strings.
	if string(valueOf(reply.Responses[len(reply.Responses)-1])) != string(stray) {
		report = append(report, clientv3.OpPut(key, string(stray)))
	}
	if len(report) > 0 {
		// The node asks again for as long as the store is lost, so a failure is retried.
		_, _ = c.pool.commit(ctx, txn{when: s.unchanged(), then: report})
	}
	return s, verdict
}

// identify returns nil if a node that disagrees with the store may speak for its name. A copy of a
// cluster keeps the cluster's id, so one of its nodes looks just like a witness. ahead says that
// the node knows of a later rebuild than the store does.
func (c *Client) identify(ctx context.Context, self placement.Node, ahead bool) error {
	last, err := c.holderOf(ctx, self.ID)
	if err != nil || last.revision == 0 || last.Addr == self.Addr {
		return err
	}
	if ahead {
		reply, err := c.guarded(ctx, clientv3.OpGet(restartKey), clientv3.OpGet(vouchPrefix+string(self.ID)))
		if err != nil {
			return err
		}
		if restart := Restart(valueOf(reply.Responses[0])); !restart.InQuestion() || restart == Restart(valueOf(reply.Responses[1])) {
			return fmt.Errorf("%w: node %s belongs at %s, and this folder is from a copy of its cluster; check --control", ErrNameTaken, self.ID, last.Addr)
		}
	}
	return c.claim(ctx, self, last)
}
