package resp

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// laggingCopy answers the reads that allow any age from an earlier state.
type laggingCopy struct {
	*fakeCluster
	earlier *fakeCluster
}

func (l laggingCopy) TryRead(req *wire.Request, at shard.Instant, out *wire.Response, scratch *state.Arena) bool {
	return req.MaxAge > 0 && l.earlier.TryRead(req, at, out, scratch)
}

func TestAReadOnlyPoolOverTwoNodesDoesNotGoBackwards(t *testing.T) {
	bug := knownbug.Open(t, "k19-pools-and-resends")
	f := newFake()
	_, addr := f.serve(t, Options{Local: laggingCopy{f, newFake()}})
	first, second := f.connect(t), dial(t, addr)
	first.play("READONLY => +OK")
	second.play("READONLY => +OK")
	first.play("SET k new => +OK\nGET k => 'new'")
	if got := second.do("GET k"); got != "'new'" {
		bug.Errorf("the pool's next read got %s", got)
	}
}

func TestAResentIncrementCountsOnce(t *testing.T) {
	bug := knownbug.Open(t, "k19-pools-and-resends")
	f := newFake()
	lost := f.connect(t)
	lost.send("INCR n\r\n")
	eventually(t, "the increment committed", func() bool { return f.Applied(shard.Of([]byte("n"), testShards)) > 0 })
	_ = lost.Close()
	if got := f.connect(t).do("INCR n"); got != ":1" {
		bug.Errorf("the resent increment got %s", got)
	}
}

// The network delivers a write after its client has moved on, and loses the hang-up behind it.
func TestAWriteWhoseHangUpWasLostDoesNotRun(t *testing.T) {
	bug := knownbug.Open(t, "k19-pools-and-resends")
	f := newFake()
	late, other := f.connect(t), f.connect(t)
	other.play("SET k 1 => +OK\nSET k 2 => +OK")
	late.do("SET k 1")
	if got := other.do("GET k"); got != "'2'" {
		bug.Errorf("the key went back to %s", got)
	}
}

// The client has renewed its map between two writes, and has not waited for the first.
func TestAWriteToANewOwnerDoesNotPassOneThatWaitsAtTheOld(t *testing.T) {
	bug := knownbug.Open(t, "owner-change-reorders-writes")
	r, arrived, passed := newRegion(t, Options{}), make(chan struct{}), make(chan struct{})
	r.locked(func() {
		r.intercept = func(req *wire.Request) *wire.Refusal {
			if string(req.Write.Ops[0].Value) == "earlier" {
				close(arrived)
				<-passed
			}
			return nil
		}
	})
	old := dial(t, r.addr)
	old.send("SET {k}other earlier\r\n")
	<-arrived
	old.send("SET k first\r\n")
	dial(t, r.neighbour).play("SET k second => +OK")
	close(passed)
	old.receiveMany(2)
	if got := r.connect(t).do("GET k"); got != "'second'" {
		bug.Errorf("the key ends at %s", got)
	}
}

// A connection keeps up with a stream of writes only if their commits overlap.
func TestUnrelatedWritesOfOneConnectionShareTheirWait(t *testing.T) {
	bug := knownbug.Open(t, "k47-shared-connection-falls-behind")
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
