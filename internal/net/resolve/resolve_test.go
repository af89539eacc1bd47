package resolve

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// server is a name server that gives each answer when it is told to.
type server chan []string

func (s server) lookUp(ctx context.Context, host string) ([]string, error) {
	select {
	case addresses := <-s:
		if addresses == nil {
			return nil, &net.DNSError{Name: host, IsNotFound: true}
		}
		return addresses, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// listening returns a name and port that lead to a listener, once the name is 127.0.0.1.
func listening(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort("node.test", port)
}

func dial(t *testing.T, names *Names, addr string, within time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	conn, err := names.Dial(ctx, new(net.Dialer), addr)
	if err == nil {
		conn.Close()
	}
	return err
}

const patient = 10 * time.Second

func TestAKnownNameWaitsForNoSlowLookup(t *testing.T) {
	s, addr := make(server), listening(t)
	names := New(s.lookUp)
	names.Prepare(addr)
	s <- []string{"::1", "127.0.0.1"} // Nothing listens on the first.
	for range 3 {
		if err := dial(t, names, addr, patient); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALookupOutlivesItsDial(t *testing.T) {
	s, addr := make(server), listening(t)
	names := New(s.lookUp)
	if err := dial(t, names, addr, time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
	s <- []string{"127.0.0.1"}
	if err := dial(t, names, addr, patient); err != nil {
		t.Fatal(err)
	}
}

func TestANameFollowsItsServer(t *testing.T) {
	s, addr := make(server), listening(t)
	names := New(s.lookUp)
	for _, answer := range [][]string{{"::1"}, {"127.0.0.1"}, nil, {"127.0.0.1"}} {
		names.mu.Lock()
		lookup := names.refresh("node.test").lookup
		names.mu.Unlock()
		s <- answer
		<-lookup
		works := len(answer) > 0 && answer[0] == "127.0.0.1"
		within := patient
		if answer == nil {
			within = 2 * promptLookup
		}
		if err := dial(t, names, addr, within); (err == nil) != works {
			t.Fatalf("after the answer %v, got %v", answer, err)
		}
	}
}
