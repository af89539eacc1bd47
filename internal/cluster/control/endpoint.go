package control

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/resolve"
)

const (
	maxReplyBytes = 64 << 20
	// bufferBytes is below gRPC's default, since a member has thousands of connections.
	bufferBytes = 4 << 10
)

// endpoint is a connection to one etcd member.
type endpoint struct {
	whereabouts
	conn        *grpc.ClientConn
	open        func(ctx context.Context, addr string) (net.Conn, error)
	credentials *auth.Credentials
	strain      atomic.Int32 // Greetings that have timed out since one did not.
	examiner    *examiner    // Nil unless Options.Examines.

	socket atomic.Pointer[net.Conn] // The last that was opened.
	nearness
	checkedAt atomic.Pointer[time.Time] // When a watch last found the member current.
	soundedAt atomic.Pointer[time.Time] // Nil unless a sounding is unanswered.
	asideAt   atomic.Pointer[time.Time] // When that one last heard that the member takes no part.
	failedAt  atomic.Pointer[time.Time] // When a dial last failed.
	toldQuota atomic.Pointer[gauge]
}

func newEndpoint(addr string, o Options) (_ *endpoint, err error) {
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return nil, err
	}
	e := &endpoint{whereabouts: whereabouts{given: addr}, open: o.Dialer, credentials: o.Credentials}
	if e.open == nil {
		e.open = func(ctx context.Context, addr string) (net.Conn, error) {
			return resolve.System.Dial(ctx, &net.Dialer{KeepAlive: -1}, addr)
		}
	}
	examining := grpc.DialOption(grpc.EmptyDialOption{})
	if o.Examines {
		e.examiner = &examiner{clock: steadyClock{time.Now(), o.clockAhead}, connected: make(chan struct{}, 1)}
		examining = grpc.WithPerRPCCredentials(e.examiner)
	}
	e.conn, err = grpc.NewClient("passthrough:///"+addr,
		examining,
		grpc.WithUserAgent(userAgent),
		grpc.WithContextDialer(e.dial),
		grpc.WithTransportCredentials(transportFor(o.Credentials)),
		grpc.WithIdleTimeout(0),
		grpc.WithReadBufferSize(bufferBytes),
		grpc.WithWriteBufferSize(bufferBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveEvery, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: grpcRedial, MaxDelay: grpcRedial, Multiplier: 1}}),
	)
	return e, err
}

// dial opens a socket, and closes it unless the member greets it in time. The wait grows,
// or a fleet that connects at once would keep a member busy with handshakes that it has left.
func (e *endpoint) dial(ctx context.Context, _ string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	began := time.Now()
	socket, err := e.open(ctx, e.nextDial())
	if err != nil {
		e.failedAt.Store(new(time.Now()))
		return nil, err
	}
	e.socket.Store(&socket)
	e.connectedIn(time.Since(began))
	if e.examiner != nil {
		e.examiner.dials.Add(1)
	}
	strain := e.strain.Load()
	time.AfterFunc(connectTimeout<<strain, func() {
		if e.conn.GetState() == connectivity.Ready {
			return
		}
		if e.failedAt.Store(new(time.Now())); socket.Close() == nil {
			e.strain.Store(min(strain+1, maxStrain))
		}
	})
	return socket, nil
}

// redial has no effect unless the last dial has failed. During the first, gRPC would walk a map that it is writing.
func (e *endpoint) redial() {
	if e.conn.GetState() == connectivity.TransientFailure {
		e.conn.ResetConnectBackoff()
	}
}

// keepWarm reconnects after each loss, which gRPC would put off until a call. A
// connection counts as failing from its first failed dial until one succeeds.
func (e *endpoint) keepWarm(wanted func() bool, ready, failing func()) {
	for state := e.conn.GetState(); state != connectivity.Shutdown; state = e.conn.GetState() {
		ctx, left := context.WithCancel(context.Background())
		switch state {
		case connectivity.Idle:
			if wanted() {
				e.conn.Connect()
			}
		case connectivity.Ready:
			e.settle()
			if e.strain.Store(0); e.examiner != nil {
				signal(e.examiner.connected)
			}
			go e.holdStream(ctx)
			ready()
		case connectivity.TransientFailure:
			failing()
		}
		e.conn.WaitForStateChange(ctx, state)
		left()
	}
}

// holdStream keeps a silent stream open until ctx ends, so that gRPC goes on pinging. A stock
// etcd hangs up on a client that pings without one, and gRPC then doubles its interval for good.
func (e *endpoint) holdStream(ctx context.Context) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	retry(ctx, func() {
		stream, err := grpc_health_v1.NewHealthClient(e.conn).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		for err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) == codes.Unimplemented {
			giveUp()
		}
	})
}

func (e *endpoint) commit(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	kv := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(e.conn), nil)
	reply, err := kv.Txn(ctx).If(t.when...).Then(t.then...).Else(t.otherwise...).Commit()
	// gRPC has only this text for a server that hung up on its greeting.
	if err != nil && strings.Contains(err.Error(), "error reading server preface") {
		err = fmt.Errorf("%w; if it uses credentials, check --credentials", err)
	}
	if err != nil {
		return nil, fmt.Errorf("control store at %s: %w", e.addr(), err)
	}
	return reply, nil
}
