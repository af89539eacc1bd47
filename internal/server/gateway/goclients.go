package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/machine"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A Go client keeps its own sessions, request ids and deadlines. So the gateway holds nothing of it but
// the requests in flight, and a client loses nothing by repeating them at another. Many clients' requests
// share the gateway's frames to the nodes.

// clientBacklog is how much may wait for a client before the gateway stops reading its requests.
const clientBacklog = 1 << 20

var (
	errNotANode  = wire.Refuse(wire.Invalid, "a gateway does not take this request; send it to a node")
	errWithdrawn = errors.New("the caller has left")
)

// goClients serves the Go client's protocol.
type goClients struct {
	door    link.Gateway
	router  *route.Router
	session *route.Session // The gateway's, which its Redis clients have too.
	cluster *clusterClock
	metrics *metrics
	answers *answers
	held    *link.Holdings
	stopped <-chan struct{}

	afresh  afresh
	layouts *toldLayouts
}

func (g *gateway) newGoClients(router *route.Router, session *route.Session, cluster *clusterClock) *goClients {
	layout := router.Layout()
	return &goClients{
		router: router, session: session, cluster: cluster, metrics: g.metrics, answers: g.answers, held: link.NewHoldings(g.inTransit()), stopped: g.stopped, layouts: newToldLayouts(router),
		door: link.Gateway{
			Cluster: layout.Cluster, Region: router.Region(), Zone: g.Zone, Machine: machine.ID(), Callers: g.access.callers,
			TimeOfDay: func() shard.WallTime { return router.TimeOfDay(cluster.timeOfDay().Latest) },
		},
	}
}

// serve is resp.Options.GoClient. When the gateway stops it just hangs up, and the client goes on at another.
func (s *goClients) serve(socket net.Conn, first []byte, admitted, ended func()) {
	s.door.Serve(socket, first, func(conn *link.Conn, hello link.Hello) {
		if admitted(); isClosed(s.stopped) { // The greeting may have undone the interruption.
			return
		}
		c := &goClient{goClients: s, conn: conn, rights: hello.Rights}
		c.outbox.conn, c.outbox.level = conn, hello.Level
		conn.Defer(s.held.Count(conn))
		conn.Defer(func() {
			s.afresh.forget(c)
			for _, id := range c.places.allRouted() {
				s.router.Cancel(id, errWithdrawn)
			}
		})
		conn.Attend(c.serveInput)
	}, ended)
}

// goClient is one connection.
type goClient struct {
	*goClients
	conn     *link.Conn
	rights   *auth.Rights
	sent     wire.Sent // The last that the client gave.
	reminder wire.Reminder
	places   places
	outbox   outbox

	// Of the present turn.
	arrival   shard.Instant
	refusing  bool // The gateway is overloaded.
	passedOne bool // That goes on even then, so a round makes progress however many clients it has.
}

// serveInput takes all the frames that one read has brought, and reports whether the connection goes on.
func (c *goClient) serveInput() bool {
	frame, err := c.conn.ReadFrame()
	if err == nil {
		err = c.takeTurn(frame)
	}
	if c.answers.flush(); err != nil {
		c.hangUp(err)
	}
	return err == nil && !isClosed(c.stopped)
}

// takeTurn takes the requests of a frame, and of those that are buffered behind it.
func (c *goClient) takeTurn(frame []byte) (err error) {
	req, taken, rounds := new(wire.Request), uint64(0), c.answers.rounds
	c.arrival = clock.Now()
	rounds.beginTurn()
	c.refusing, c.passedOne = rounds.overloaded(clock.Now()), false
	for err == nil && (len(frame) > 0 || c.conn.Buffered()) && !c.conn.Evicted() {
		if len(frame) == 0 {
			frame, err = c.conn.ReadFrame()
		} else if frame, err = req.Decode(frame); err == nil {
			c.take(req)
			taken++
			err = c.awaitRoom()
		}
	}
	rounds.endTurn()
	c.rights.CountRequests(taken)
	return err
}

// awaitRoom gives up the client's turn while it waits.
func (c *goClient) awaitRoom() error {
	if c.conn.Backlog() <= clientBacklog {
		return nil
	}
	c.answers.rounds.endTurn()
	defer c.answers.rounds.beginTurn()
	ctx, cancel := context.WithTimeout(context.Background(), clientStall)
	defer cancel()
	return c.conn.WaitBacklog(ctx, clientBacklog)
}

// hangUp tells a client of its bad input. After any other end it must repeat its requests elsewhere, and so is told nothing.
func (c *goClient) hangUp(err error) {
	_, broken := errors.AsType[net.Error](err)
	if !broken && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		c.conn.SendLast(link.Farewell(err))
	}
}

// take answers a request, or passes it on.
func (c *goClient) take(req *wire.Request) {
	if req.Sent != (wire.Sent{}) {
		c.sent = req.Sent
	}
	if told := c.reminder.For(c.sent, c.arrival); told != nil {
		c.answers.add(&c.outbox, told)
	}
	out := wire.Response{Call: req.Call, Verb: req.Verb}
	bad := c.rights.Admit(req)
	if bad == nil {
		bad = req.Check(c.router.Layout().Shards())
	}
	switch {
	case req.Verb == wire.Withdraw:
		c.router.Cancel(c.places.routedAs(req.Call), errWithdrawn)
		return
	case bad != nil:
		out.Refusal = *bad
	case req.Verb == wire.Reach:
		out.Outlook = c.outlook(req.Shard)
	case !req.IsRead() && req.Verb != wire.Change && req.Verb != wire.Locate && !req.Verb.IsAfresh():
		c.describe(req, &out)
	default:
		if bad = c.pass(req); bad == nil {
			return
		}
		out.Refusal = *bad
	}
	c.answers.add(&c.outbox, &out)
}

// outlook tells whether another gateway might do better. A node that answers may be cut off together with this one.
func (c *goClient) outlook(id shard.ID) wire.Outlook {
	switch {
	case c.cluster.silence() > unreadyAfter:
		return wire.CutOff
	case c.router.Stranded(id, unreadyAfter):
		return wire.Stalled
	}
	return wire.Reached
}

// pass sends a request on, unless the gateway is overloaded or the client has no place for it. A write keeps its id, and any
// request its deadline, which is on the gateway's clock (W4).
func (c *goClient) pass(req *wire.Request) *wire.Refusal {
	if c.refusing && c.passedOne && !req.Verb.IsFeed() { // A feed that is refused only comes again.
		c.metrics.shed.Inc()
		return &route.GatewayBusy
	}
	c.passedOne = true
	t := ticket{req.Call, req.Verb, req.Shard}
	if full := c.places.take(t); full != nil {
		return full
	}
	if req.Verb.IsAfresh() {
		c.askAfresh(question{t, req.Version})
		return nil
	}
	plan := route.Plan{Timeout: route.MaxWriteTimeout, Session: c.session, Relayed: true}
	if req.Deadline == 0 {
		plan.Timeout = untoldTimeout
	}
	if req.IsRead() {
		req.MaxAge = ageLeft(req.MaxAge, c.sent, c.arrival)
	}
	if req.Verb.Listens() { // The node sees only the gateway's token.
		req.Interest.Listener = auth.ListenerOf(c.rights.Name, req.Interest.Listener)
	}
	if len(req.Queries) > 0 {
		plan.Audience = route.Tell(c.outbox.conn, t.call)
	}
	p := sparePassed.Get().(*passed)
	*p = passed{client: c, ticket: t, keys: keysOf(req), after: req.After, arrival: c.arrival}
	c.places.noteRouted(t.call, c.router.Submit(req, plan, p))
	return nil
}

// ageLeft lowers a read's age so that the node's answer also meets the client's own count (R4), although
// the node hears only the gateway's. That matters if both have been paused. The node counts back from a later
// arrival, which only makes it stricter. A client that tells no time is on this machine, and the gateway's count is as good.
func ageLeft(maxAge time.Duration, sent wire.Sent, arrival shard.Instant) time.Duration {
	if sent == wire.Untold || sent == (wire.Sent{}) {
		return maxAge
	}
	lost, sinceReading := max(sent.Latest, arrival).Sub(arrival), arrival.Sub(sent.Reading)
	return max(0, min(maxAge-max(lost, 0), sinceReading-freshness.Drift(sinceReading)))
}

// passed is a request that is on its way to a node.
type passed struct {
	ticket
	client  *goClient
	keys    int
	after   shard.Position
	arrival shard.Instant
	by      [1]shard.Member // Who answered.
}

var sparePassed = sync.Pool{New: func() any { return new(passed) }}

func (p *passed) Receive(r *route.Result) {
	c, out := p.client, r.Response
	c.places.free(p.ticket)
	if r.Err == nil || !errors.Is(r.Err, errWithdrawn) {
		c.metrics.count(p.verb, p.keys, p.arrival, r.Err)
	}
	if r.Err == nil && p.verb.IsFeed() { // The router puts only reads and writes in a session.
		c.session.Observe(r.Shard, out.Shown(p.verb, p.after))
	}
	switch {
	case r.Err != nil:
		out = wire.Response{Refusal: r.Err.Refusal, Uncommitted: r.Err.Code == wire.Behind && r.Err.Cause == nil}
	case p.verb != wire.Locate: // This tells the client who answered, and nothing that it could mistake for a config.
		p.by[0].Node = r.Node
		out.Forwarded, out.Config = true, shard.Config{Members: p.by[:]}
	}
	out.Call, out.Verb, out.Entries = p.call, p.verb, c.rights.Within.Narrow(out.Entries)
	c.answers.add(&c.outbox, &out)
	p.client = nil
	sparePassed.Put(p)
}

// describe answers what needs no node.
func (s *goClients) describe(req *wire.Request, out *wire.Response) {
	var err error
	switch req.Verb {
	case wire.Time:
		out.Clock, out.Wall = clock.Now(), s.door.TimeOfDay()
	case wire.Describe, wire.Revise, wire.ReviseAfresh, wire.Outline, wire.OutlineAfresh:
		err = s.layouts.answer(req.Verb, req.Version, out)
	default:
		out.Refusal = *errNotANode
	}
	if err != nil {
		out.Refusal = *wire.Refuse(wire.Unavailable, "%v", err)
	}
}
