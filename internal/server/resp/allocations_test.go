// Under the race detector a sync.Pool drops what it is given at random, so a turn's scratch memory is allocated again.
//go:build !race

package resp

import (
	"strings"
	"testing"
)

func TestGetAllocatesNothing(t *testing.T) {
	runBatch := hotConn()
	if replies := strings.Count(string(runBatch()), "$100\r\n"); replies != 32 {
		t.Fatalf("got %d replies; want 32", replies)
	}
	if n := testing.AllocsPerRun(100, func() { runBatch() }); n != 0 {
		t.Errorf("a batch of GETs allocates %v times", n)
	}
}
