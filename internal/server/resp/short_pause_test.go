package resp

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestAShortPauseDoesNotHoldUpASteadyWriter(t *testing.T) {
	t.Parallel()
	var stoppedAt atomic.Int64
	_, addr := newFake().serve(t, Options{HiddenPauses: func() (_, _ shard.Instant) { return shard.Instant(stoppedAt.Load()), 0 }})
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	var answered atomic.Bool
	go func() {
		n, _ := socket.Read(make([]byte, 1))
		answered.Store(n > 0)
	}()
	stoppedAt.Store(int64(clock.Now().Add(time.Second)))
	const pace = 5 * time.Millisecond
	for began := time.Now(); !answered.Load(); {
		if time.Sleep(pace); time.Since(began) > longGap/2 {
			t.Fatal("a client that goes on writing has had no reply")
		}
		if _, err := socket.Write([]byte("SET k " + strings.Repeat("v", 2*segmentBytes) + "\r\n")); err != nil {
			t.Fatal(err)
		}
	}
}
