package resp

import (
	"net"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestAHalfCloseEndsAWriteOnceTheClockHasStopped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	socket := link.Adopt(accepted)
	defer socket.Close()
	// It counts as a half-close already, however long this test takes to hang up.
	l := &lane{client: &presence{socket: socket, patience: patience{hungUp: true}}}
	w := &pooledWrite{lanes: []*lane{l}}
	if w.clockStopped(); l.client.timedOut {
		t.Fatal("a client that is still there has given up")
	}
	if err := client.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	for !link.CallerOf(socket).Gone {
		time.Sleep(time.Millisecond)
	}
	if w.clockStopped(); !l.client.timedOut {
		t.Error("a client that has hung up still waits")
	}
}

// The kernel's count of a silence can include a stop that our clock has missed.
func TestAHangUpThatSeemsToPrecedeItsCommandIsNotPrompt(t *testing.T) {
	now := clock.Now()
	p := presence{pauses: new(pauses), patience: patience{owedSince: now, cameAt: now, inflow: inflow{after: now}}}
	if p.heardAt = now.Add(-time.Second); p.endedPromptly(0) {
		t.Error("it passes for a half-close")
	}
}
