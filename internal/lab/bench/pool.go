package bench

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The hop from a thin client to its gateway costs several times the rest of a read, and no node ever sees it.
// So with Options.Pooled, most of the crowd's requests start in stand-ins: routers in this process that are like
// a gateway's. They keep their client's session, and are checked like any other. The rest take the real hop.

// beat is how often the pooled reads are drawn. Between machines, a gateway would hold them as long for their frame.
const beat = 3 * time.Millisecond

// longestDraw is how much of its schedule a late stream submits at once. Fuller frames let it catch up, and much more would cause hedges.
const longestDraw = 8 * beat

// standIn takes the place of one gateway. It merges no reads, since a generator's few users make its hot keys too hot.
type standIn struct {
	router  *route.Router
	session *route.Session // A gateway's clients are all in one, on top of their own.
	lane    int
}

func (g *standIn) submit(req *wire.Request, plan route.Plan, to route.Receiver) {
	req.After = max(req.After, g.session.After(req.Shard))
	g.router.Submit(req, plan, to)
}

// pool is a load's stand-ins.
type pool struct {
	all []*standIn
	// drawn is closed once the last beat's reads have been submitted. Frames wait for that, so those reads leave together.
	drawn atomic.Pointer[chan struct{}]
}

// draw keeps the stand-ins' frames back while submit runs.
func (p *pool) draw(submit func()) {
	drawn := make(chan struct{})
	defer close(drawn)
	p.drawn.Store(&drawn)
	submit()
}

func (p *pool) awaitDrawn() {
	if drawn := p.drawn.Load(); drawn != nil {
		<-*drawn
	}
}

func (p *pool) frames() (frames uint64) {
	for _, g := range p.all {
		frames += g.router.Traffic().Frames
	}
	return frames
}

// standIns returns how many stand-ins a region needs here, so that those of all generators have one stream for each follower.
func (s scope) standIns(region shard.Region) int {
	member := map[shard.NodeID]bool{}
	for _, home := range s.layout.Homes {
		for _, node := range home.Members {
			member[node] = true
		}
	}
	var all, followers, own float64
	for _, n := range s.layout.Nodes {
		if n.Region == region {
			all++
			if !member[n.ID] {
				followers++
			}
		}
	}
	for _, n := range s.nodes {
		if n.Region == region {
			own++
		}
	}
	return max(1, int(math.Round(own/all*followers/float64(s.groups()))))
}

// poolCrowd gives each of the crowd's clients a twin, which sends through a stand-in of its region.
func (l *Load) poolCrowd() {
	for _, region := range regionsOf(l.nodes) {
		first, count := len(l.pool.all), l.standIns(region)
		for range count {
			opts := route.Options{Region: region, Credentials: l.opts.Credentials, Gather: l.pool.awaitDrawn}
			session := route.NewSession(l.layout.Cluster, l.layout.Shards())
			l.pool.all = append(l.pool.all, &standIn{router: route.New(l.layout, opts), session: session, lane: len(l.pool.all)})
		}
		dealt := 0
		for _, p := range l.crowd.programs {
			if p.region == region {
				g := l.pool.all[first+dealt%count]
				p.pooled = &client{lane: g.lane, region: region, own: p.own, submit: g.submit, standIn: g}
				dealt++
			}
		}
	}
}

// Hop describes the requests of a pooled crowd that did go through a gateway. They are part of the other figures too.
type Hop struct {
	Share  float64 `json:"share"` // Of all reads and writes.
	Reads  Traffic `json:"reads"`
	Writes Traffic `json:"writes"`
	// FramesPerRead is what the stand-ins sent, their writes included, for each of their reads.
	FramesPerRead float64 `json:"stand_in_frames_per_read"`
}

// hopTally adds up to a Hop.
type hopTally struct {
	Reads  tally  `json:"reads"`
	Writes tally  `json:"writes"`
	Frames uint64 `json:"stand_in_frames"`
}

func (t *hopTally) add(other *hopTally) {
	t.Reads.add(&other.Reads)
	t.Writes.add(&other.Writes)
	t.Frames += other.Frames
}

func (s *Sums) hop(seconds float64) Hop {
	t := &s.Hop
	if t.Frames == 0 {
		return Hop{}
	}
	return Hop{
		Share:         float64(t.Reads.ended()+t.Writes.ended()) / float64(max(1, s.Reads.ended()+s.Writes.ended())),
		Reads:         t.Reads.traffic(seconds),
		Writes:        t.Writes.traffic(seconds),
		FramesPerRead: float64(t.Frames) / float64(max(1, s.Reads.ended()-t.Reads.ended())),
	}
}

// String says how the crowd was divided.
func (h Hop) String() string {
	return fmt.Sprintf("%.3g%% of the requests went through gateways, and %d of them failed; the others started in stand-ins, which sent %.3f frames a read",
		100*h.Share, h.Reads.Failed+h.Writes.Failed, h.FramesPerRead)
}

func (w *Period) recordHop(verb wire.Verb, err *route.Error, taken time.Duration, keys int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if verb == wire.Change {
		w.rest.Hop.Writes.record(err, taken, requestTimeout, 1)
	} else {
		w.rest.Hop.Reads.record(err, taken, readTimeout, keys)
	}
}
