package bench

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	readTimeout    = 5 * time.Second
	requestTimeout = 12 * time.Second // Outlasts the longest failover that P5 allows.
)

// workload makes requests, and checks their answers.
type workload interface {
	// slots is the number of keys that the checker follows.
	slots() int
	// name fills in the key and shard of the item's slot, reusing its memory.
	name(it *item)
	// seed yields everything that must be stored before the load starts.
	seed(rng *rand.Rand, yield func(seedRow) bool)
	// readsPerDraw is how many reads one call of read makes, on average.
	readsPerDraw() float64
	read(s *source)
	write(s *source)
	// checkRow checks one row of the answer to a Get.
	checkRow(it item, row shard.Row, at shard.Position)
}

// call is one request in flight. Its items all lie in one shard.
type call struct {
	load    *Load
	period  *Period
	loop    *closedLoop // Nil in an open loop.
	due     time.Duration
	verb    wire.Verb
	items   []item
	client  *client
	via     *client // Carries a write in a load from homes.
	session *session
	least   bounds

	value       digest // What a write stores in items[0], or zero.
	conditional bool
	sampled     bool                 // A write whose lag is measured.
	then        func(*wire.Response) // Further checks of a write's answer. May be nil.
	paged       *murmur              // Checks a scan's.
}

var calls = sync.Pool{New: func() any { return new(call) }}

// aim narrows a stream of requests.
type aim struct {
	only    []slot    // The keys to draw from, if not all.
	clients []*client // Those that send everything, if not the load's usual ones.
}

// source is a stream of requests, used by one goroutine at a time.
type source struct {
	load *Load
	rng  *rand.Rand
	loop *closedLoop
	due  time.Duration // When the next request is scheduled to start.
	aim
	pooled bool   // The next request of the crowd starts in a stand-in.
	onBeat bool   // It wakes once a beat, and draws only such reads.
	author author // Of the next write, in a load from homes.
	keys   [][]byte
	req    wire.Request
	// The calls of the multi-get that is being drawn.
	byShard map[shard.ID]*call
	byGroup map[placement.GroupID]*call
}

// newCall returns a call about one key.
func (s *source) newCall(key slot) *call {
	c := calls.Get().(*call)
	*c = call{load: s.load, loop: s.loop, due: s.due, items: c.items[:0]}
	c.add(key)
	return c
}

func (c *call) add(key slot) {
	if len(c.items) < cap(c.items) {
		c.items = c.items[:len(c.items)+1]
	} else {
		c.items = append(c.items, item{})
	}
	it := &c.items[len(c.items)-1]
	it.slot = key
	c.load.workload.name(it)
}

func (c *call) shard() shard.ID { return c.items[0].shard }

// checked returns the highest position of c's shard that its session was told.
func (c *call) checked() *mark {
	if c.session.wide {
		return &c.session.checked[c.shard()]
	}
	return &c.session.checked[c.load.inGroup[c.shard()]]
}

// thinClient gives c a thin client, if the stream has its own, or else for this share of
// the calls if there is a crowd. It reports whether it did.
func (s *source) thinClient(c *call, share float64) bool {
	switch crowd := s.load.crowd; {
	case s.clients != nil:
		c.client = pick(s.rng, s.clients)
	case crowd != nil && s.rng.Float64() < share:
		c.client = crowd.draw(s.rng, s.due)
		if s.pooled {
			c.client = c.client.pooled
		}
	default:
		return false
	}
	c.session = c.client.own
	return true
}

func (s *source) busyClient(c *call, among []*reader) {
	r := pick(s.rng, among)
	c.client, c.session = &r.client, r.session(s.rng)
}

// anyReader gives c one of the crowd, or a uniformly drawn follower and one of its sessions.
func (s *source) anyReader(c *call) {
	if !s.thinClient(c, s.load.opts.crowdReads()) {
		s.busyClient(c, s.load.view(c.shard()).readers)
	}
}

// anyWriter gives c the author that has been chosen, or else one of the crowd, if there is one.
func (s *source) anyWriter(c *call) {
	if a := s.author; a.via != nil {
		c.client, c.session, c.via = a.client, a.session, a.via
	} else if !s.thinClient(c, 1) {
		s.nearReader(c)
	}
}

// nearReader gives c a session in its primary's region.
func (s *source) nearReader(c *call) { s.busyClient(c, s.load.view(c.shard()).near) }

func (s *source) get(c *call) {
	s.keys = s.keys[:0]
	for _, it := range c.items {
		s.keys = append(s.keys, it.key)
	}
	s.req.Verb, s.req.Keys = wire.Get, s.keys
	s.read(c)
}

func (s *source) scan(c *call, page shard.Range) {
	s.req.Verb, s.req.Range = wire.Scan, page
	s.read(c)
}

func (s *source) read(c *call) {
	id := c.shard()
	s.req.After, s.req.MaxAge = 0, shard.MaxAge
	c.least = bounds{session: c.checked().get(), overdue: s.load.checker.shards[id].overdue.get()}
	s.open(c)
	c.client.submit(&s.req, route.Plan{Timeout: readTimeout, Session: c.session.carried}, c)
}

// put overwrites c's key, with op's condition if it has one.
func (s *source) put(c *call, size int, op shard.Op) {
	op.Kind, op.Key = shard.OpPut, c.items[0].key
	op.Value, c.value = newValue(op.Key, size)
	s.change(c, op)
}

// writer returns the client that sends c, which is a write.
func (c *call) writer(view *shardView) *client {
	if c.client.own != nil {
		return c.client
	}
	return cmp.Or(c.via, &view.writer.client)
}

// change sends a write. It samples lag only in the primary's region, since an
// acknowledgement that has travelled gives the followers a head start.
func (s *source) change(c *call, op shard.Op) {
	id := c.shard()
	s.req.Verb, s.req.Write = wire.Change, shard.Write{Ops: append(s.req.Write.Ops[:0], op)}
	c.least.session = max(s.load.checker.shards[id].acked.get(), c.checked().get())
	view := s.load.view(id)
	writer := c.writer(view)
	c.conditional = op.If != shard.Always
	c.sampled = writer.region == view.region && len(view.followers) > 0 && !s.load.isHot(id) && s.load.lag.sample(c.due)
	s.open(c)
	c.period.gaps[id].sent(c.due)
	writer.submit(&s.req, route.Plan{Timeout: requestTimeout, Session: c.session.carried}, c)
}

func (s *source) open(c *call) {
	s.req.Shard, c.verb = c.shard(), s.req.Verb
	c.period = s.load.enter()
	if c.loop != nil {
		c.loop.pending.Add(1)
	}
}

// Receive checks and records the end of a call.
func (c *call) Receive(r *route.Result) {
	now := c.load.now()
	if g := c.client.standIn; g != nil && r.Err == nil {
		g.session.Observe(r.Shard, r.Response.Position)
	} else if c.client.pooled != nil {
		c.period.recordHop(c.verb, r.Err, now-c.due, len(c.items))
	}
	if c.verb == wire.Change {
		c.endWrite(r, now)
	} else {
		c.endRead(r, now)
	}
	if r.Err != nil {
		c.period.noteFailure(r.Err)
	}
	loop := c.loop
	c.period.leave()
	calls.Put(c)
	if loop != nil {
		loop.ended(r.Err != nil)
	}
}

func (c *call) endRead(r *route.Result, now time.Duration) {
	c.period.recordRead(c.client.lane, r, now-c.due, len(c.items))
	if r.Err != nil {
		return
	}
	if zone := c.client.zone; zone != "" {
		server, _ := c.load.current.Load().Node(r.Node)
		c.period.recordZone(server.Zone == zone && server.Region == c.client.region, len(c.items))
	}
	if c.verb == wire.Get {
		c.load.checkGet(c.items, &r.Response, c.least)
	} else {
		c.load.checker.readAt(c.shard(), r.Response.Position, c.least)
		c.paged.sawPage(c.items[0], &r.Response, c.client.bare)
	}
	c.checked().raise(r.Response.Position)
}

func (l *Load) checkGet(items []item, answer *wire.Response, least bounds) {
	l.checker.readAt(items[0].shard, answer.Position, least)
	if len(answer.Rows) != len(items) {
		l.checker.fail("shard %d: a read of %d keys got %d rows", items[0].shard, len(items), len(answer.Rows))
		return
	}
	for i, it := range items {
		l.workload.checkRow(it, answer.Rows[i], answer.Position)
	}
}

func (c *call) endWrite(r *route.Result, now time.Duration) {
	it, at, check := c.items[0], r.Response.Position, c.load.checker
	view := c.load.view(it.shard)
	from, trips := c.writer(view).region, view.syncTrip
	if from != view.region {
		trips += c.load.current.Load().Distances.Between(from, view.region)
	}
	c.period.recordWrite(c.load, it.shard, r.Err, c.due, now, trips, from, view.region)
	if r.Err != nil {
		if r.Err.Code != wire.Unknown && c.value != 0 {
			check.neverWritten(it, c.value)
		}
		return
	}
	if failure := r.Response.Outcome.Unpack().Failure; failure != shard.NoFailure {
		c.refused(failure, at)
		return
	}
	if c.sampled {
		c.load.lag.probe(c.period, it, at, now)
	}
	if r.Node != view.primary && c.load.current.Load().Homes[it.shard].Group == view.group {
		c.load.doubted.Store(new(it.shard))
	}
	check.ackedAt(it.shard, at, c.least.session)
	if c.value != 0 {
		check.learn(it, span{version: at, until: at, value: c.value})
	}
	c.checked().raise(at)
	if c.then != nil {
		c.then(&r.Response)
	}
}

// refused checks a write that the primary evaluated and turned down.
func (c *call) refused(failure shard.Failure, at shard.Position) {
	it, check := c.items[0], c.load.checker
	if failure != shard.ConditionFailed || !c.conditional {
		check.fail("key %s: a valid write failed: %v", it.key, wire.Explain(shard.Outcome{Failure: failure}))
		return
	}
	if !c.client.bare {
		check.readAt(it.shard, at, c.least)
	}
	check.neverWritten(it, c.value)
}
