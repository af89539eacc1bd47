package control

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc/connectivity"
)

// The race detector judges this.
func TestARedialDuringTheFirstDialRacesWithNothing(t *testing.T) {
	refuse := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	for range 50 {
		e, err := newEndpoint("127.0.0.1:1", Options{Dialer: refuse})
		must(t, err)
		go e.conn.Connect()
		for e.conn.GetState() != connectivity.TransientFailure {
			e.redial()
		}
		must(t, e.conn.Close())
	}
}
