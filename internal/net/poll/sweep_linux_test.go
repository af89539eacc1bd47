package poll

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestInputIsDatedByTheLastSweepBeforeIt(t *testing.T) {
	server, client := pair(t)
	resumed := make(chan struct{})
	before := clock.Now()
	if Sweep(); !server.Park(func() { close(resumed) }) {
		t.Fatal("an idle socket was not parked")
	}
	sent := clock.Now()
	_, err := client.Write([]byte("ab"))
	must(t, err)
	<-resumed
	for range 2 { // The second read takes what the first has left.
		Sweep()
		_, err = server.Read(make([]byte, 1))
		must(t, err)
		if since := server.InputSince(); since < before || since > sent {
			t.Errorf("input is dated %v, and the sweep was from %v to %v", since, before, sent)
		}
	}
}

func TestInputThatMayPrecedeTheSocketHasNoDate(t *testing.T) {
	server, client := pair(t)
	_, err := client.Write([]byte("a"))
	must(t, err)
	for !server.hasInput() {
		Sweep()
	}
	Sweep()
	_, err = server.Read(make([]byte, 8))
	if must(t, err); server.InputSince() != 0 {
		t.Errorf("input is dated %v", server.InputSince())
	}
}
