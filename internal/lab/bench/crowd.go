package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// CrowdReadShare of the reads come from the crowd, and the rest from busy clients.
	CrowdReadShare = 0.2
	// redialPause is how long a client of the crowd waits after a dial has failed.
	redialPause = time.Second
	maxSeeds    = 3
)

// client is where requests start from.
type client struct {
	lane   int // Of the periods that record its reads.
	region shard.Region
	zone   shard.Zone // Only the crowd has one, if the cluster does.
	submit func(*wire.Request, route.Plan, route.Receiver)

	// own is the one session of a thin client, which also sends its own writes. A busy
	// client has none: its sessions move, and their writes go through a shared writer.
	own *session
	// bare says that its pages have no versions, and its failed conditions no position.
	bare bool

	// pooled is the same thin client, on its way through a stand-in. It is nil unless the crowd is pooled.
	pooled  *client
	standIn *standIn // That way, or nil.
}

func (l *Load) newThinClient(number int, region shard.Region) *client {
	own := &session{carried: route.NewSession(l.layout.Cluster, l.layout.Shards()), checked: make([]mark, l.layout.Shards()), wide: true}
	return &client{lane: number % len(l.nodes), region: region, own: own}
}

// homeOf returns the nodes in the region of a thin client. Clients take the regions in turn.
func (l *Load) homeOf(number int, regions []shard.Region) []placement.Node {
	region := regions[number%len(regions)]
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n placement.Node) bool { return n.Region != region })
}

// crowd is many independent Go clients, each of which sends little.
type crowd struct {
	programs []*program
	present  atomic.Pointer[[]*client] // Those whose region has not been lost.
	// The clients start to send one after another, from rampFrom until rampFor later.
	rampFrom, rampFor time.Duration
}

// gather dials a client for each of the crowd's programs.
func (l *Load) gather(ctx context.Context) error {
	if l.opts.Clients == 0 {
		return nil
	}
	regions := regionsOf(l.nodes)
	pools, err := l.findPools(ctx, regions)
	if err != nil {
		return err
	}
	l.crowd = new(crowd)
	dialling, ctx := errgroup.WithContext(ctx)
	dialling.SetLimit(batchesInFlight)
	for number := range l.opts.Clients {
		home := l.homeOf(number, regions)
		p := l.newProgram(number, home, home[number/len(regions)%len(home)].Zone)
		if pool := pools[p.region]; pool != nil {
			p.seeds = pool
		}
		l.crowd.programs = append(l.crowd.programs, p)
		dialling.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return p.dial(ctx, p.current)
		})
	}
	if err := dialling.Wait(); err != nil {
		return fmt.Errorf("connecting %d clients: %w", l.opts.Clients, err)
	}
	if l.opts.Pooled > 0 {
		l.poolCrowd()
	}
	l.crowd.keep(l.nodes)
	l.opts.Say("dialled %d clients", l.opts.Clients)
	return nil
}

// keep stops drawing the clients of regions that have none of these nodes.
func (c *crowd) keep(nodes []placement.Node) {
	var present []*client
	regions := regionsOf(nodes)
	for _, p := range c.programs {
		if slices.Contains(regions, p.region) {
			present = append(present, p.client)
		}
	}
	if len(present) > 0 {
		c.present.Store(&present)
	}
}

// draw returns one of the clients that have started by then.
func (c *crowd) draw(rng *rand.Rand, due time.Duration) *client {
	present := *c.present.Load()
	if elapsed := max(due-c.rampFrom, 0); elapsed < c.rampFor {
		present = present[:1+int(float64(len(present)-1)*elapsed.Seconds()/c.rampFor.Seconds())]
	}
	return pick(rng, present)
}

// reconnect has every program replace its client, all at the same moment.
func (l *Load) reconnect(ctx context.Context) {
	for _, p := range l.crowd.programs {
		l.running.Go(func() { p.restart(ctx) })
	}
}

// program is one member of the crowd. It dials as any user of the Go client does.
type program struct {
	*client
	seeds []string
	opts  route.Options

	mu      sync.Mutex
	current *dialled
}

// dialled is one of a program's clients, from before its dial.
type dialled struct {
	ready  chan struct{} // Closed once router is set.
	router *route.Router
	calls  sync.WaitGroup
}

func (l *Load) newProgram(number int, home []placement.Node, zone shard.Zone) *program {
	p := &program{client: l.newThinClient(number, home[0].Region), current: &dialled{ready: make(chan struct{})}}
	p.submit, p.zone, p.opts = p.send, zone, route.Options{Region: p.region, Zone: zone, Credentials: l.opts.Credentials, Thin: true}
	for _, i := range rand.Perm(len(home))[:min(len(home), maxSeeds)] {
		p.seeds = append(p.seeds, home[i].Addr)
	}
	return p
}

func (p *program) dial(ctx context.Context, d *dialled) (err error) {
	for {
		if d.router, err = route.Dial(ctx, p.seeds, p.opts); err == nil {
			close(d.ready)
			return nil
		}
		if clock.Sleep(ctx, redialPause) != nil {
			return err
		}
	}
}

// restart makes new requests wait for a new client. The old one ends its calls first,
// so that every failure is the cluster's.
func (p *program) restart(ctx context.Context) {
	next := &dialled{ready: make(chan struct{})}
	p.mu.Lock()
	old := p.current
	p.current = next
	p.mu.Unlock()
	go func() {
		old.calls.Wait()
		old.close()
	}()
	_ = p.dial(ctx, next) // It fails only when the load ends.
}

func (d *dialled) close() {
	select {
	case <-d.ready:
		d.router.Close()
	default:
	}
}

func (p *program) send(req *wire.Request, plan route.Plan, to route.Receiver) {
	p.mu.Lock()
	d := p.current
	d.calls.Add(1)
	p.mu.Unlock()
	counted := route.ReceiverFunc(func(r *route.Result) {
		to.Receive(r)
		d.calls.Done()
	})
	select {
	case <-d.ready:
		d.router.Submit(req, plan, counted)
	default:
		own := *req // The bytes are the call's, and only the lists are used again.
		own.Keys, own.Write.Ops = slices.Clone(req.Keys), slices.Clone(req.Write.Ops)
		go d.submitWhenReady(&own, plan, counted)
	}
}

func (d *dialled) submitWhenReady(req *wire.Request, plan route.Plan, to route.Receiver) {
	deadline := time.Now().Add(plan.Timeout)
	select {
	case <-d.ready:
		plan.Timeout = max(time.Until(deadline), time.Nanosecond)
		d.router.Submit(req, plan, to)
	case <-time.After(plan.Timeout):
		to.Receive(failure(wire.Unavailable, "the client could not dial in time"))
	}
}

func failure(code wire.Code, reason string) *route.Result {
	return &route.Result{Err: &route.Error{Refusal: wire.Refusal{Code: code, Reason: reason}}}
}
