// Package workload drives a cluster as its users do, through the Go client and
// RESP, and records everything that it sends and gets back.
package workload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Options configure a Recorder.
type Options struct {
	Addr    string // Any node's, or several with commas between.
	Path    string // Of the history.
	Seed    uint64
	Clients int      // How many sessions run at once.
	Crowd   int      // How many more run slowly, each on a Go client of its own.
	Sample  int      // If not zero, all keys lie in so many shards, and only their holders are asked.
	Gone    []string // Nodes that the sweep need not hear from.
	// Gateways get clients of their own, beside those of the nodes.
	Gateways []Gateway
	// Anywhere says that the clients may be in any of the cluster's regions.
	Anywhere bool

	Credentials string // A client's folder, or empty for an open cluster.
}

// maxGoClients bounds the connections to a large cluster.
const maxGoClients = 12

// Recorder is one machine's clients, with keys that no other recorder has.
type Recorder struct {
	*history.Writer
	options Options
	nodes   []cascade.Node
	clients []*cascade.Client // Spread over regions and followers.
	crowd   []*cascade.Client
	// behindGateways have dialled those.
	behindGateways []*cascade.Client
	writers        []*writer
	ledgers        []*ledger                // By shard. Nil outside a sample.
	sampled        map[int][]cascade.NodeID // The holders of each shard of a sample.
	queues         []*queue
	values         atomic.Uint64
	requests       atomic.Uint64
	sessions       atomic.Uint32
}

// Record keeps the load going for as long as during runs. It then sweeps, and waits
// up to recovery for the cluster.
func Record(ctx context.Context, options Options, recovery time.Duration, during func(*Recorder) error) error {
	recorder, err := Open(ctx, options)
	if err != nil {
		return err
	}
	stop := make(chan struct{})
	go func() {
		defer close(stop)
		err = during(recorder)
	}()
	recorder.Load(ctx, stop)
	if <-stop; err == nil {
		recorder.Sweep(ctx, recovery)
	}
	return errors.Join(cmp.Or(err, ctx.Err()), recorder.Close())
}

// Open connects to the cluster and starts the history.
func Open(ctx context.Context, options Options) (*Recorder, error) {
	first, err := cascade.Dial(ctx, options.Addr, cascade.Options{Credentials: options.Credentials})
	if err != nil {
		return nil, err
	}
	r := &Recorder{options: options, nodes: first.Nodes(), clients: []*cascade.Client{first}}
	header := history.Header{Recorder: strings.ToLower(rand.Text()[:8]), Seed: options.Seed, Shards: first.Shards()}
	r.ledgers = layTags(&header, options.Clients, options.Sample, func(key string) int { return int(first.ShardOf(key)) })
	if header.Numbers != nil {
		if err := r.keepHolders(ctx, header.Covered()); err != nil {
			return nil, errors.Join(err, r.hangUp())
		}
	}
	for _, node := range r.nodes {
		header.Nodes = append(header.Nodes, string(node.ID))
	}
	for _, g := range options.Gateways {
		header.Nodes = append(header.Nodes, g.Name)
	}
	for _, node := range r.spread() {
		client, err := cascade.Dial(ctx, options.Addr, cascade.Options{Region: node.Region, Prefer: node.ID, Credentials: options.Credentials})
		if err != nil {
			return nil, errors.Join(err, r.hangUp())
		}
		r.clients = append(r.clients, client)
	}
	if err := r.dialCrowd(ctx); err != nil {
		return nil, errors.Join(err, r.hangUp())
	}
	if err := r.dialWriters(ctx); err != nil {
		return nil, errors.Join(err, r.hangUp())
	}
	if err := r.dialGateways(ctx); err != nil {
		return nil, errors.Join(err, r.hangUp())
	}
	if r.Writer, err = history.Create(options.Path, header); err != nil {
		return nil, errors.Join(err, r.hangUp())
	}
	r.layQueues()
	return r, nil
}

// keepHolders forgets the nodes that hold none of these shards.
func (r *Recorder) keepHolders(ctx context.Context, shards []int) error {
	var holders []cascade.NodeID
	r.sampled = map[int][]cascade.NodeID{}
	for _, shard := range shards {
		at, err := r.Client().Locate(ctx, cascade.ShardID(shard))
		if err != nil {
			return err
		}
		r.sampled[shard] = slices.Concat([]cascade.NodeID{at.Primary}, at.Secondaries, at.Followers)
		holders = append(holders, r.sampled[shard]...)
	}
	r.nodes = slices.DeleteFunc(r.nodes, func(n cascade.Node) bool { return !slices.Contains(holders, n.ID) })
	return nil
}

// spread draws the nodes that Go clients prefer, from each region in turn.
func (r *Recorder) spread() []cascade.Node {
	nodes := slices.Clone(r.nodes)
	r.random(0).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	turn, inRegion := map[cascade.NodeID]int{}, map[cascade.Region]int{}
	for _, node := range nodes {
		turn[node.ID] = inRegion[node.Region]
		inRegion[node.Region]++
	}
	slices.SortStableFunc(nodes, func(a, b cascade.Node) int { return turn[a.ID] - turn[b.ID] })
	return nodes[:min(len(nodes), maxGoClients)]
}

// Close ends the connections and finishes the history.
func (r *Recorder) Close() error { return errors.Join(r.hangUp(), r.Writer.Close()) }

func (r *Recorder) hangUp() error {
	var err error
	for _, w := range r.writers {
		err = errors.Join(err, w.client.Close())
	}
	for _, client := range slices.Concat(r.clients, r.crowd, r.behindGateways) {
		if client != nil { // Its dial failed.
			err = errors.Join(err, client.Close())
		}
	}
	return err
}

// Client returns a client for questions that are no part of the history.
func (r *Recorder) Client() *cascade.Client { return r.clients[0] }

// Load runs the workload until stop is closed, and then lets the writes in
// flight settle. Cancelling ctx abandons them.
func (r *Recorder) Load(ctx context.Context, stop <-chan struct{}) {
	start := r.Now()
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var stream uint64
	launch := func(task func(a actor)) {
		stream++
		a := actor{Recorder: r, Rand: r.random(stream), running: running}
		group.Go(func() { task(a) })
	}
	for i := range r.options.Clients {
		launch(func(a actor) { a.runClient(ctx, i) })
	}
	for _, shard := range r.Covered() {
		launch(func(a actor) { a.keepLedger(ctx, shard) })
	}
	for node := range r.nodes {
		launch(func(a actor) { a.aimAt(history.Node(node + 1)) })
	}
	for tag := range history.Tag(watchedTags) {
		launch(func(a actor) { a.watch(tag) })
	}
	for range pipers {
		launch(func(a actor) { a.keepPiping(ctx) })
	}
	for range transactors {
		launch(func(a actor) { a.keepTransacting(ctx) })
	}
	for _, own := range r.crowd {
		launch(func(a actor) { a.runInCrowd(ctx, own) })
	}
	for range scripters {
		launch(func(a actor) { a.keepScripting(ctx) })
	}
	near := r.spread()
	for i := range clusterClients {
		launch(func(a actor) { a.runClusterClient(ctx, near[i%len(near)].Region) })
	}
	for _, w := range r.writers {
		launch(func(a actor) { a.keepWriting(ctx, w) })
	}
	r.launchThroughGateways(ctx, launch)
	r.launchQueues(ctx, launch)
	select {
	case <-stop:
	case <-ctx.Done():
	}
	r.Mark(history.Load, start, "")
	cancel()
	group.Wait()
}

func (r *Recorder) random(stream uint64) *mathrand.Rand {
	return mathrand.New(mathrand.NewPCG(r.options.Seed, stream))
}

func (r *Recorder) newValue() history.Value     { return history.Value(r.values.Add(1)) }
func (r *Recorder) newSession() history.Session { return history.Session(r.sessions.Add(1)) }

func (r *Recorder) newRequestID() string { return fmt.Sprintf("%s-%d", r.Recorder, r.requests.Add(1)) }

func (r *Recorder) nodeNamed(id cascade.NodeID) history.Node {
	return history.Node(slices.Index(r.Nodes, string(id)) + 1)
}

// actor is one goroutine of the workload.
type actor struct {
	*Recorder
	*mathrand.Rand
	running context.Context // Ends with the load.

	throughGateways bool // Its connections go to them.
}

func (a actor) percent(p int) bool    { return a.IntN(100) < p }
func (a actor) anyNode() history.Node { return history.Node(a.IntN(len(a.nodes)) + 1) }

func (a actor) anyClient() *cascade.Client {
	if a.throughGateways {
		return a.behindGateways[a.IntN(len(a.behindGateways))]
	}
	return a.clients[a.IntN(len(a.clients))]
}

// anyAge favours the two ends, which are the promises.
func (a actor) anyAge() time.Duration {
	ages := [...]time.Duration{
		0, 0, 0, 200 * time.Millisecond, time.Second,
		history.DefaultAge, history.DefaultAge, history.DefaultAge, history.DefaultAge, history.DefaultAge,
	}
	return ages[a.IntN(len(ages))]
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	return clock.Sleep(ctx, d) == nil && ctx.Err() == nil
}
