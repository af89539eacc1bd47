package control

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// Sound asks each member for a sign of life, and does not wait. A frozen member keeps its connections, so without
// this Unreached learns of it only from the keepalive. A frugal client asks nothing, so the load follows the groups.
func (c *Client) Sound() {
	for _, e := range c.pool.all() {
		if !c.pool.frugal.Load() {
			e.sound()
		}
	}
}

// soundAside begins a sounding of each connected member which says that it takes no part. Nothing else shows such a member.
func (p *pool) soundAside(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, e := range p.all() {
		asking.Go(func() {
			if !p.frugal.Load() && e.conn.GetState() == connectivity.Ready && e.awaitAnswer(ctx) == codes.FailedPrecondition {
				e.sound()
			}
		})
	}
	asking.Wait()
}

// sound goes on in the background until the member answers, and takes part.
func (e *endpoint) sound() {
	if !e.soundedAt.CompareAndSwap(nil, new(time.Now())) {
		return
	}
	go func() {
		defer e.soundedAt.Store(nil)
		defer e.asideAt.Store(nil)
		for e.awaitAnswer(context.Background()) == codes.FailedPrecondition {
			e.asideAt.Store(new(time.Now()))
			time.Sleep(asideEvery)
		}
	}()
}

// awaitAnswer returns on any answer, a refusal too, or when ctx ends or the client is closed. It avoids Check, which is a greeting.
func (e *endpoint) awaitAnswer(ctx context.Context) (answer codes.Code) {
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	retry(ctx, func() {
		_, err := grpc_health_v1.NewHealthClient(e.conn).List(ctx, &grpc_health_v1.HealthListRequest{}, grpc.WaitForReady(true))
		if answer = status.Code(err); answer != codes.Unavailable {
			answered()
		}
	})
	return answer
}

// anyHangs reports that some member has given no sign until ctx ends. One that refuses connections has
// closed those that it had, so its watchers have left it.
func (p *pool) anyHangs(ctx context.Context) bool {
	var asking sync.WaitGroup
	for _, e := range p.all() {
		asking.Go(func() {
			socket, err := e.open(ctx, e.addr())
			if err == nil {
				_ = socket.Close()
			}
			if !errors.Is(err, syscall.ECONNREFUSED) {
				e.awaitAnswer(ctx)
			}
		})
	}
	asking.Wait()
	return ctx.Err() != nil
}

// AwaitListening returns once each member has accepted a connection, or ctx has ended. A member listens only after its check-in.
func (c *Client) AwaitListening(ctx context.Context) {
	var dialling sync.WaitGroup
	for _, e := range c.pool.all() {
		dialling.Go(func() {
			ctx, accepted := context.WithCancel(ctx)
			defer accepted()
			retry(ctx, func() {
				if socket, err := e.open(ctx, e.addr()); err == nil {
					_ = socket.Close()
					accepted()
				}
			})
		})
	}
	dialling.Wait()
}

func (e *endpoint) silent() bool {
	at := e.soundedAt.Load()
	return at != nil && time.Since(*at) > silentAfter
}

// runsAside reports a member that has lately said that it takes no part.
func (e *endpoint) runsAside() bool {
	at := e.asideAt.Load()
	return at != nil && time.Since(*at) < asideEvery+silentAfter
}
