package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A burst through RESP has a connection for each client of the crowd, and at least
	// redisPerNode for each node.
	redisPerNode = 8
	// maxPipelined commands may wait on one connection. The generator sheds any more.
	maxPipelined = 1024
)

// redisConn sends a client's requests as pipelined commands, and redials when it must.
type redisConn struct {
	addr        string
	credentials *auth.Credentials
	wake        chan struct{}

	mu      sync.Mutex
	unsent  []byte
	waiting []command // Sent or not, oldest first.
}

// dialRedis opens the connections of a burst through RESP. They go to followers, and
// last until the load is closed.
func (l *Load) dialRedis(ctx context.Context) error {
	if !l.opts.Burst.RESP {
		return nil
	}
	var dialling errgroup.Group
	dialling.SetLimit(batchesInFlight)
	regions := regionsOf(l.nodes)
	for number := range max(l.opts.Clients, redisPerNode*len(l.nodes)) {
		node := l.followerAmong(l.homeOf(number, regions))
		r := &redisConn{addr: node.RESP, credentials: l.opts.Credentials, wake: make(chan struct{}, 1)}
		c := l.newThinClient(number, node.Region)
		c.submit, c.bare, l.redis = r.submit, true, append(l.redis, c)
		dialling.Go(func() error {
			conn, err := r.dial(ctx)
			if err == nil {
				go r.run(l.open, conn)
			}
			return err
		})
	}
	if err := dialling.Wait(); err != nil {
		return fmt.Errorf("connecting through RESP: %w", err)
	}
	return nil
}

// followerAmong draws a node, and a member only if they all are.
func (l *Load) followerAmong(nodes []placement.Node) placement.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[max(0, slices.IndexFunc(nodes, func(n placement.Node) bool { return l.followsSince[n.ID] != 0 }))]
}

// dial logs in, lets commands for different shards run side by side, and gives reads the age that the Go client's have.
func (r *redisConn) dial(ctx context.Context) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: readTimeout}).DialContext(ctx, "tcp", r.addr)
	if err != nil {
		return nil, err
	}
	greetings := [][]byte{respclient.AppendCommand(nil, "CS.ORDER", "SHARD"), respclient.AppendCommand(nil, "READONLY")}
	if r.credentials != nil {
		conn = tls.Client(conn, r.credentials.DialTLS(auth.Node))
		greetings = slices.Insert(greetings, 0, respclient.AppendCommand(nil, "AUTH", r.credentials.Token()))
	}
	err = conn.SetDeadline(time.Now().Add(readTimeout))
	for in := respclient.NewReader(conn); err == nil && len(greetings) > 0; greetings = greetings[1:] {
		if _, err = conn.Write(greetings[0]); err == nil {
			_, err = readReply(in, nil)
		}
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("%s: %w", r.addr, err)
	}
	return conn, conn.SetDeadline(time.Time{})
}

func (r *redisConn) submit(req *wire.Request, plan route.Plan, to route.Receiver) {
	r.mu.Lock()
	if len(r.waiting) >= maxPipelined {
		r.mu.Unlock()
		to.Receive(failure(wire.Overloaded, "the connection has too many commands waiting"))
		return
	}
	c := command{verb: req.Verb, deadline: time.Now().Add(plan.Timeout), to: to}
	r.unsent, r.waiting = appendCommand(r.unsent, req), append(r.waiting, c)
	r.mu.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// run serves one connection after another, until ctx ends.
func (r *redisConn) run(ctx context.Context, conn net.Conn) {
	var err error
	for {
		if err == nil {
			err = r.serve(ctx, conn)
		}
		r.mu.Lock()
		lost := r.waiting
		r.waiting, r.unsent = nil, nil
		r.mu.Unlock()
		for _, c := range lost {
			c.to.Receive(failure(wire.Unknown, err.Error()))
		}
		if clock.Sleep(ctx, redialPause) != nil {
			return
		}
		conn, err = r.dial(ctx)
	}
}

// serve ends the connection when a command times out, as Redis clients do.
func (r *redisConn) serve(ctx context.Context, conn net.Conn) error {
	both, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	both.Go(func() error { return r.receive(conn) })
	both.Go(func() (err error) {
		for out := []byte(nil); err == nil; {
			select {
			case <-r.wake:
			case <-ctx.Done():
				return ctx.Err()
			}
			r.mu.Lock()
			out, r.unsent = r.unsent, out[:0]
			r.awaitOldest(conn)
			r.mu.Unlock()
			_, err = conn.Write(out)
		}
		return err
	})
	return both.Wait()
}

func (r *redisConn) awaitOldest(conn net.Conn) {
	var deadline time.Time
	if len(r.waiting) > 0 {
		deadline = r.waiting[0].deadline
	}
	_ = conn.SetReadDeadline(deadline) // The next read fails if this does.
}

func (r *redisConn) receive(conn net.Conn) error {
	var fields [][]byte
	for in := respclient.NewReader(conn); ; {
		var err error
		fields, err = readReply(in, fields[:0])
		refusal, refused := err.(*wire.Refusal) //nolint:errorlint // Never wrapped.
		if err != nil && !refused {
			return err
		}
		r.mu.Lock()
		if len(r.waiting) == 0 {
			r.mu.Unlock()
			return fmt.Errorf("%s sent a reply to no command", r.addr)
		}
		c := r.waiting[0]
		r.waiting = r.waiting[1:]
		r.awaitOldest(conn)
		r.mu.Unlock()
		c.to.Receive(c.result(fields, refusal))
	}
}
