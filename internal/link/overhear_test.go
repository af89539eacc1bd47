package link

import (
	"context"
	"net"
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestOverhearTakesOnlyANodesGreetingAndLeavesThePortOpen(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	if heard, err := Overhear(ended, listener, nil); heard != nil || err != nil {
		t.Fatalf("with no caller, got %+v and %v", heard, err)
	}
	go func() {
		for _, hello := range []Hello{{Kind: KindClient, Cluster: "a client's"}, {Kind: KindStream, Cluster: "earlier", Node: "n1"}} {
			hello.Speaks = wire.Spoken()
			_, _, _ = dialer{addr: listener.Addr().String(), hello: hello}.dial(t.Context()) // Nobody answers.
		}
	}()
	if heard, err := Overhear(t.Context(), listener, nil); err != nil || heard == nil || heard.Cluster != "earlier" {
		t.Fatalf("got %+v and %v", heard, err)
	}
}
