package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/keepalive"
)

const (
	// callTimeout bounds one transaction over all endpoints.
	callTimeout = 1200 * time.Millisecond
	// hedgeDelay is how long a silent endpoint has a transaction to itself.
	hedgeDelay = 250 * time.Millisecond

	// maxStrain is how often the timeout of a queued call may double.
	maxStrain = 2

	minRedial      = 25 * time.Millisecond
	maxRedial      = 750 * time.Millisecond
	connectTimeout = 2 * time.Second
	// keepaliveEvery is the shortest interval that gRPC allows a client.
	keepaliveEvery = 10 * time.Second
	// keepaliveTimeout also becomes the socket's TCP_USER_TIMEOUT, so a cut
	// connection is replaced, and does not sit out TCP's growing backoff.
	keepaliveTimeout = 3 * time.Second

	maxReplyBytes = 64 << 20
	// bufferBytes is below gRPC's default, since every node keeps a connection
	// to every member.
	bufferBytes = 4 << 10
)

// txn is an etcd transaction that can be sent to any endpoint, more than once.
type txn struct {
	when            []clientv3.Cmp
	then, otherwise []clientv3.Op
}

// endpoint is a connection to one etcd member.
type endpoint struct {
	addr string
	conn *grpc.ClientConn
}

func (e endpoint) commit(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	kv := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(e.conn), nil)
	reply, err := kv.Txn(ctx).If(t.when...).Then(t.then...).Else(t.otherwise...).Commit()
	// gRPC has only this text for a server that hung up on its greeting.
	if err != nil && strings.Contains(err.Error(), "error reading server preface") {
		err = fmt.Errorf("%w; if it uses credentials, check --credentials", err)
	}
	if err != nil {
		return nil, fmt.Errorf("control store at %s: %w", e.addr, err)
	}
	return reply, nil
}

// keepWarm reconnects after each loss, which gRPC would put off until a call.
func (e endpoint) keepWarm(ready func()) {
	for state := e.conn.GetState(); state != connectivity.Shutdown; state = e.conn.GetState() {
		if state == connectivity.Idle {
			e.conn.Connect()
		}
		if state == connectivity.Ready {
			ready()
		}
		e.conn.WaitForStateChange(context.Background(), state)
	}
}

// pool chooses among the members itself. etcd's own client spreads calls over
// all of them, and keeps sending a share to one that is paused.
type pool struct {
	endpoints []endpoint
	preferred atomic.Int32 // The endpoint that answered last.
	strain    atomic.Int32 // Queued calls that have timed out since a quick answer.

	mu        sync.Mutex
	connected chan struct{} // Closed and replaced when any endpoint connects.
}

func newPool(o Options) (*pool, error) {
	if len(o.Endpoints) == 0 {
		return nil, errors.New("no address of the control store was given")
	}
	p := &pool{connected: make(chan struct{})}
	for _, addr := range o.Endpoints {
		var conn *grpc.ClientConn
		_, _, err := net.SplitHostPort(addr)
		if err == nil {
			conn, err = grpc.NewClient("passthrough:///"+addr, dialOptions(o)...)
		}
		if err != nil {
			p.close()
			return nil, fmt.Errorf("control store address %q is not HOST:PORT: %w", addr, err)
		}
		e := endpoint{addr: addr, conn: conn}
		p.endpoints = append(p.endpoints, e)
		go e.keepWarm(p.announce)
	}
	return p, nil
}

func dialOptions(o Options) []grpc.DialOption {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transportFor(o.Credentials)),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(0),
		grpc.WithReadBufferSize(bufferBytes),
		grpc.WithWriteBufferSize(bufferBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveEvery, Timeout: keepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRedial, Multiplier: 1.5, Jitter: 0.2, MaxDelay: maxRedial},
			MinConnectTimeout: connectTimeout,
		}),
	}
	if o.Dialer != nil {
		options = append(options, grpc.WithContextDialer(o.Dialer))
	}
	return options
}

func (p *pool) close() {
	for _, e := range p.endpoints {
		_ = e.conn.Close()
	}
}

func (p *pool) announce() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.connected)
	p.connected = make(chan struct{})
}

// awaitAny waits while every connection is failing, since any call would fail at once.
func (p *pool) awaitAny(ctx context.Context) {
	p.mu.Lock()
	connected := p.connected
	p.mu.Unlock()
	if p.failing() == len(p.endpoints) {
		select {
		case <-connected:
		case <-ctx.Done():
		}
	}
}

func (p *pool) failing() (n int) {
	for _, e := range p.endpoints {
		if e.conn.GetState() == connectivity.TransientFailure {
			n++
		}
	}
	return n
}

// Cut reports whether connections to half of the members or more are failing. It
// sends nothing.
func (c *Client) Cut() bool { return 2*c.pool.failing() >= len(c.pool.endpoints) }

func (p *pool) current() endpoint { return p.endpoints[p.preferred.Load()] }

// commit is for the calls that few make, and that a failover waits for.
func (p *pool) commit(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	return p.race(ctx, t, callTimeout, hedgeDelay)
}

// queue is for the calls that every node makes. After one has timed out, the next wait
// longer and go to fewer members. Thousands of nodes that start together would otherwise
// keep the store busy with copies of calls that they have given up.
func (p *pool) queue(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	strain, timeout, hedge := p.strain.Load(), callTimeout, hedgeDelay
	if strain > 0 {
		timeout <<= strain
		hedge = timeout / 2
	}
	began := time.Now()
	reply, err := p.race(ctx, t, timeout, hedge)
	if taken := time.Since(began); taken >= timeout {
		p.strain.Store(min(strain+1, maxStrain))
	} else if taken < callTimeout/2 && ctx.Err() == nil {
		p.strain.Store(0)
	}
	return reply, err
}

// race sends t to the preferred endpoint, and to one more each time that one
// fails or hedgeAfter passes. The first answer wins.
func (p *pool) race(ctx context.Context, t txn, timeout, hedgeAfter time.Duration) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type result struct {
		from  int32
		reply *clientv3.TxnResponse
		err   error
	}
	count, first := int32(len(p.endpoints)), p.preferred.Load()
	results := make(chan result, count)
	var sent, failed int32
	for {
		var hedge <-chan time.Time
		if sent < count {
			to := (first + sent) % count
			go func() {
				reply, err := p.endpoints[to].commit(ctx, t)
				results <- result{to, reply, err}
			}()
			sent++
			hedge = time.After(hedgeAfter)
		}
		select {
		case <-hedge:
		case r := <-results:
			if r.err == nil {
				p.preferred.Store(r.from)
				return r.reply, nil
			}
			if failed++; failed == count || ctx.Err() != nil {
				p.preferred.CompareAndSwap(first, (first+1)%count)
				return nil, r.err
			}
		}
	}
}
