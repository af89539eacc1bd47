// Package bench puts a cluster under load, checks every answer, and measures it.
//
// Requests go through the engine of the Go client. A request costs no goroutine:
// streams submit on a schedule, and answers are checked where they arrive.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	upkeepGap = 250 * time.Millisecond
	// movingShare of the Murmur mix's sessions change follower each second.
	movingShare = 0.01
)

// Load is a set of clients, with the data that they work on.
type Load struct {
	opts   Options
	origin time.Time
	scope
	observer *route.Router // For surveys, so that they queue behind no load.
	scout    *route.Router // Follows the whole layout. It may be the observer.
	readers  map[shard.NodeID]*reader
	unpinned *reader // For the groups in which a part has no node of its own. Nil for a whole load.
	writers  map[shard.Region]*busy
	crowd    *crowd // Nil without one.
	pool     pool
	redis    []*client // Those of a burst through RESP.
	pinged   []net.Conn
	workload workload
	checker  *checker
	lag      lagMeter
	samples  []item           // By shard: a key that holds a value, if it has any.
	seeded   []shard.Position // By shard: where the preload ended.
	gaps     []gapMeter       // For periods that follow each other through a fault. Nil if each has its own.
	inGroup  []uint16         // By shard: its place among those of its group.
	streams  atomic.Uint64

	current  atomic.Pointer[placement.Layout] // The scope's layout is that at the start.
	present  atomic.Pointer[[]placement.Node] // The nodes that are not absent, beside which writers run.
	period   atomic.Pointer[Period]
	topology atomic.Pointer[topology]
	hot      atomic.Pointer[shard.ID] // The shard that a burst is aimed at, if any.
	doubted  atomic.Pointer[shard.ID] // One whose write was answered by a node other than its primary in topology.

	mu     sync.Mutex
	latest *survey.Survey
	others *survey.Survey // Of a node in each group that has none of the scope's.
	absent []shard.NodeID
	// followsSince has the nodes that are read from, and when each was first seen in that role.
	followsSince map[shard.NodeID]time.Duration

	running sync.WaitGroup
	stop    context.CancelFunc
	open    context.Context // Ends at Close, with the connections that are not the Go client's.
	hangUp  context.CancelFunc
}

// Start connects to the cluster at addr, stores the workload's data, and sends
// requests until Finish or Close.
func Start(ctx context.Context, addr string, opts Options) (*Load, error) {
	if err := opts.Check(); err != nil {
		return nil, err
	}
	l, err := dial(ctx, addr, opts)
	if err != nil {
		return nil, err
	}
	if err := l.start(ctx); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// dial returns a load on the whole cluster.
func dial(ctx context.Context, addr string, opts Options) (*Load, error) {
	observer, err := route.Dial(ctx, route.Seeds(addr), route.Options{Credentials: opts.Credentials})
	if err != nil {
		return nil, err
	}
	return newLoad(observer, observer, wholeScope(observer.Layout()), opts), nil
}

func newLoad(scout, observer *route.Router, own scope, opts Options) *Load {
	opts.prefix = cmp.Or(opts.prefix, "bench")
	layout := own.layout
	l := &Load{
		opts: opts, origin: time.Now(), scope: own, scout: scout, observer: observer, stop: func() {},
		readers: map[shard.NodeID]*reader{}, writers: map[shard.Region]*busy{},
		samples: make([]item, layout.Shards()), seeded: make([]shard.Position, layout.Shards()),
	}
	l.lag.load = l
	l.open, l.hangUp = context.WithCancel(context.Background())
	l.others = survey.New(layout)
	l.current.Store(layout)
	l.present.Store(&l.nodes)
	counted := make([]uint16, len(layout.Groups))
	for _, home := range layout.Homes {
		l.inGroup = append(l.inGroup, counted[home.Group])
		counted[home.Group]++
	}
	if own.region != "" {
		l.gaps = make([]gapMeter, layout.Shards())
	}
	for i, node := range own.nodes {
		l.readers[node.ID] = newReader(layout, node, i, opts.Credentials)
		if l.writers[node.Region] == nil {
			l.writers[node.Region] = newBusy(layout, i, route.Options{Region: node.Region, Credentials: opts.Credentials})
		}
	}
	if own.region != "" {
		l.unpinned = &reader{busy: l.writers[own.region]}
	}
	if opts.Workload == Murmur {
		m := newMurmur(opts, own)
		l.workload, l.checker = m, m.checker
	} else {
		p := newPlain(opts, own)
		l.workload, l.checker = p, p.checker
	}
	l.Open(Focus{})
	return l
}

func (l *Load) getReady(ctx context.Context) error {
	if err := l.prepare(ctx); err != nil {
		return err
	}
	l.settle(ctx)
	l.lag.calibrate(ctx, *l.topology.Load())
	return nil
}

func (l *Load) start(ctx context.Context) error {
	if err := l.getReady(ctx); err != nil {
		return err
	}
	ctx = l.startChores(ctx)
	l.startOpenLoops(ctx, l.opts.WriteRate, l.opts.ReadRate, aim{})
	l.startClosedLoops(ctx, l.opts.Writers, l.workload.write)
	l.startClosedLoops(ctx, l.opts.Readers, l.workload.read)
	return nil
}

// prepare stores the workload's data, and dials the clients.
func (l *Load) prepare(ctx context.Context) error {
	if err := l.opts.checkHomes(l.layout); err != nil {
		return err
	}
	l.surveyOthers(ctx)
	first := l.Survey(ctx)
	var up []shard.NodeID
	for _, node := range l.nodes {
		if why, silent := first.Silent[node.ID]; silent {
			l.opts.Say("node %s does not answer: %s", node.ID, why)
		} else {
			up = append(up, node.ID)
		}
	}
	if err := l.preload(ctx, up); err != nil {
		return err
	}
	for id := range l.seeded {
		l.seeded[id] = l.checker.shards[id].acked.get()
	}
	if err := l.gather(ctx); err != nil {
		return err
	}
	return errors.Join(l.dialRedis(ctx), l.dialPings())
}

// startChores returns a context that ends with the load.
func (l *Load) startChores(ctx context.Context) context.Context {
	ctx, l.stop = context.WithCancel(ctx)
	l.Open(Focus{})
	rng := l.newRand()
	l.every(ctx, func() { l.checker.tick(l.now) })
	l.every(ctx, func() { l.moveSessions(rng) })
	l.every(ctx, func() { l.followPrimaries(ctx) })
	l.every(ctx, func() { l.followLayout(ctx) })
	for _, conn := range l.pinged {
		l.running.Go(func() { l.ping(ctx, conn) })
	}
	if l.crowd != nil {
		l.crowd.rampFrom, l.crowd.rampFor = l.now(), l.opts.Warmup/2
	}
	return ctx
}

func (l *Load) every(ctx context.Context, chore func()) {
	l.running.Go(func() {
		for clock.Sleep(ctx, upkeepGap) == nil {
			chore()
		}
	})
}

func (l *Load) moveSessions(rng *rand.Rand) {
	if l.opts.Workload != Murmur || l.opts.Pooled > 0 {
		return
	}
	swaps := movingShare * upkeepGap.Seconds() * float64(sessionsPerReader*len(l.readers)) / 2
	for range int(swaps + rng.Float64()) {
		l.view(pick(rng, l.shards)).moveSessions(rng)
	}
}

// followPrimaries surveys only after a change, since a survey costs the servers too.
func (l *Load) followPrimaries(ctx context.Context) {
	id := l.doubted.Swap(nil)
	if id == nil {
		return
	}
	found := l.observer.Do(ctx, &wire.Request{Verb: wire.Locate, Shard: *id}, route.Plan{Timeout: time.Second})
	if config := found.Response.Config; found.Err != nil || config.Epoch == 0 || config.Primary().Node != l.view(*id).primary {
		l.surveyOthers(ctx)
		l.survey(ctx, l.period.Load().focus.Excused) // Waiting for a victim would keep the writers in the wrong region.
		l.lag.calibrate(ctx, *l.topology.Load())
	}
}

func (l *Load) now() time.Duration { return time.Since(l.origin) }

func (l *Load) newRand() *rand.Rand { return rand.New(rand.NewPCG(l.opts.Seed, l.streams.Add(1))) }

func (l *Load) view(id shard.ID) *shardView { return &(*l.topology.Load())[id] }

// Observer returns a client that carries no load.
func (l *Load) Observer() *route.Router { return l.observer }

// Survey asks every node how it is, and aims the load accordingly.
func (l *Load) Survey(ctx context.Context) *survey.Survey { return l.survey(ctx, nil) }

func (l *Load) survey(ctx context.Context, except []shard.NodeID) *survey.Survey {
	nodes := slices.DeleteFunc(slices.Collect(maps.Keys(l.readers)), func(n shard.NodeID) bool { return slices.Contains(except, n) })
	s := survey.Ask(ctx, l.observer, nodes)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == nil || len(s.Status) > 0 {
		l.latest = s
		l.aim()
	}
	return s
}

// surveyOthers learns the sync sets that none of the scope's nodes knows.
func (l *Load) surveyOthers(ctx context.Context) {
	var asked []shard.NodeID
	for _, g := range l.layout.Groups {
		if len(g.Nodes) > 0 && !slices.ContainsFunc(g.Nodes, func(n shard.NodeID) bool { return l.readers[n] != nil }) {
			asked = append(asked, g.Nodes[rand.N(len(g.Nodes))])
		}
	}
	others := survey.Ask(ctx, l.observer, asked)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.others = others
}

// SetAbsent stops the readers that are pinned to these nodes, and the crowd of a region
// that has no others, as when that region is lost. A later call replaces the list.
func (l *Load) SetAbsent(nodes []shard.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.absent = slices.Clone(nodes)
	present := slices.DeleteFunc(slices.Clone(l.nodes), func(n placement.Node) bool { return slices.Contains(nodes, n.ID) })
	if len(present) > 0 {
		l.present.Store(&present)
	}
	if l.crowd != nil {
		l.crowd.keep(present)
	}
	l.aim()
}

func (l *Load) aim() {
	t := l.newTopology(l.latest, l.absent)
	l.topology.Store(&t)
	before, now := l.followsSince, l.now()
	l.followsSince = map[shard.NodeID]time.Duration{}
	// A client that only reads never hears that its node has left the sync set, and
	// would go on sparing it.
	for _, id := range l.shards {
		for _, r := range t[id].readers {
			if r == l.unpinned {
				continue
			}
			l.followsSince[r.node.ID] = cmp.Or(before[r.node.ID], now)
			if slices.Contains(l.layout.Homes[id].Members, r.node.ID) {
				plan := route.Plan{Node: r.node.ID, Timeout: readTimeout}
				r.router.Submit(&wire.Request{Verb: wire.Locate, Shard: id}, plan, route.ReceiverFunc(func(*route.Result) {}))
			}
		}
	}
}

// Wrong returns the wrong answers so far.
func (l *Load) Wrong() Wrong { return l.checker.verdict() }

// Finish ends the load and reads back every key that it changed.
func (l *Load) Finish(ctx context.Context) error {
	l.stop()
	l.running.Wait()
	if err := l.period.Load().drain(ctx); err != nil {
		return err
	}
	if err := l.sweep(ctx); err != nil {
		return fmt.Errorf("reading the changed keys back: %w", err)
	}
	return nil
}

// Close ends the load and closes every connection.
func (l *Load) Close() {
	l.stop()
	l.running.Wait()
	for _, r := range l.readers {
		r.router.Close()
	}
	for _, w := range l.writers {
		w.router.Close()
	}
	for _, g := range l.pool.all {
		g.router.Close()
	}
	if l.hangUp(); l.crowd != nil {
		for _, p := range l.crowd.programs {
			p.current.close()
		}
	}
	l.observer.Close()
	l.scout.Close()
}
