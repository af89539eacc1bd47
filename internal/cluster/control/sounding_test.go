package control

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// The member answers the keepalive throughout, so only a sounding can show it.
func TestASoundingFindsAMemberThatHangs(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	hanging, thaw := context.WithCancel(t.Context())
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
		<-hanging.Done()
		return serve(ctx, request)
	}))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	defer thaw()
	p, err := newPool(Options{Endpoints: []string{listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	c := &Client{pool: p}
	awaitCut := func(want bool) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			c.Sound()
			if _, cut := c.Unreached(); cut == want {
				return
			}
		}
		t.Fatalf("cut never became %v", want)
	}
	awaitCut(true)
	thaw()
	awaitCut(false)
}
