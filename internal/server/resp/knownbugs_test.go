package resp

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A connection keeps up with a stream of writes only if their commits overlap.
func TestUnrelatedWritesOfOneConnectionShareTheirWait(t *testing.T) {
	bug := knownbug.Always(t, "k47-shared-connection-falls-behind", "each write waited")
	f := newFake()
	var inFlight atomic.Int32
	var overlapped atomic.Bool
	f.intercept = func(*wire.Request) *wire.Refusal {
		if inFlight.Add(1) > 1 {
			overlapped.Store(true)
		}
		time.Sleep(20 * time.Millisecond)
		inFlight.Add(-1)
		return nil
	}
	var script string
	for i := range 5 {
		script += fmt.Sprintf("SET a %d => +OK\nSET b %[1]d => +OK\n", i)
	}
	if f.connect(t).playAtOnce(script); !overlapped.Load() {
		bug.Error("each write waited for the commit of the one before")
	}
}

// Both keys are written in every round, as they are when a round takes longer than a commit. No one primary names a moment for both.
func TestAReadOfKeysThatOtherNodesKeepWritingIsAnswered(t *testing.T) {
	bug := knownbug.Always(t, "far-mget-of-busy-keys", "MGET gave -OVERLOADED")
	f := newFake()
	c, _ := interleave(t, f, Options{Timeout: 200 * time.Millisecond}, func(round int) { f.run(fmt.Sprintf("a=%d b=%[1]d", round)) })
	if got := c.do("MGET a b"); got[0] == '-' {
		bug.Errorf("MGET gave %s", got)
	}
	if got := c.do("MGET a {a}b"); got[0] == '-' {
		t.Errorf("with a common tag, it gave %s", got)
	}
}

// A closing server takes no new client, and its successor starts only once it has ended.
func TestAStopDoesNotWaitForAClientThatHasItsReply(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "large-write-prolongs-a-stop", "refused clients until")
	s, addr := newFake().serve(t, Options{})
	began := time.Now()
	dial(t, addr).play("SET a " + strings.Repeat("v", packetBytes) + " => +OK")
	s.Close()
	if took := time.Since(began); took > 2*longLastCallTime {
		t.Errorf("the stop took %v", took)
	} else if took > hiccupTime/2 {
		bug.Errorf("it refused clients until %v after the write", took)
	}
}
