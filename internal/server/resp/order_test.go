package resp

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

var shardOfA = shard.Of([]byte("a"), testShards) // The key b is in another.

func TestLongPipelineWritesInOrderAcrossShards(t *testing.T) {
	f := newFake()
	var last atomic.Int64
	f.intercept = func(req *wire.Request) *wire.Refusal {
		for _, op := range req.Write.Ops {
			if op.Kind != shard.OpPut {
				continue
			}
			if want := fmt.Sprint(last.Add(1)); string(op.Value) != want {
				return invalid("write %s came in place of %s", op.Value, want)
			}
		}
		return nil
	}
	var script strings.Builder
	for i := 1; i < 3000; i += 3 {
		fmt.Fprintf(&script, "SET key%d %[1]d => +OK\nCS.SET key%d %[2]d => [# #]\nGETSET key%d %[3]d => $-1\n", i, i+1, i+2)
	}
	f.connect(t).playAtOnce(script.String())
}

func TestShardsRunSideBySideOnRequest(t *testing.T) {
	f := newFake()
	var both sync.WaitGroup
	both.Add(2)
	f.intercept = func(*wire.Request) *wire.Refusal {
		both.Done()
		both.Wait()
		return nil
	}
	f.connect(t).playAtOnce("CS.ORDER NONE => -ERR ...\nCS.ORDER SHARD => +OK\n" + strings.Repeat("SET a 1 => +OK\nSET b 1 => +OK\n", 20))
}

// waitingCopy answers no read at once, and lets a test act around each.
type waitingCopy struct {
	*fakeCluster
	around func(req *wire.Request, arrival shard.Instant, read func())
}

func (waitingCopy) TryRead(*wire.Request, shard.Instant, *wire.Response, *state.Arena) bool {
	return false
}

func (w waitingCopy) Read(ctx context.Context, req *wire.Request, arrival shard.Instant) (out *wire.Response) {
	w.around(req, arrival, func() { out = w.fakeCluster.Read(ctx, req, arrival) })
	return out
}

// The read of a ends first. Then a and b are written, and only then is b read.
func TestReadsThatRanSideBySideAnswerInOrder(t *testing.T) {
	f, readA, written := newFake(), make(chan struct{}, 2), make(chan struct{})
	_, addr := f.serve(t, Options{ReadOnly: true, Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
		if req.Shard != shardOfA {
			<-written
		}
		if read(); req.Shard == shardOfA {
			readA <- struct{}{}
		}
	}}})
	reader := dial(t, addr)
	reader.send("GET b\r\nGET a\r\n")
	<-readA
	dial(t, addr).playAtOnce("SET a new => +OK\nSET b new => +OK")
	close(written)
	reader.expect("b and then a", strings.Join(reader.receiveMany(2), " "), "'new' 'new'")
}

func TestLinearizableReadBeginsAfterTheCommandBefore(t *testing.T) {
	f := newFake()
	var endedAt atomic.Int64
	f.intercept = func(*wire.Request) *wire.Refusal {
		endedAt.Store(int64(clock.Now()))
		return nil
	}
	_, addr := f.serve(t, Options{ReadOnly: true, Local: waitingCopy{f, func(req *wire.Request, arrival shard.Instant, read func()) {
		read()
		if early := shard.Instant(endedAt.Swap(int64(clock.Now()))).Sub(arrival); early > 0 && req.MaxAge == 0 {
			t.Errorf("the age of a read of %s counts from %v before its turn", req.Keys, early)
		}
	}}})
	dial(t, addr).pipeline("CS.GET a MAXAGE 0", "CS.GET b MAXAGE 0", "SET a 1", "CS.GET b MAXAGE 0", "GET b", "CS.MGET 1 a MAXAGE 0", "WATCH b")
}

// failShardOfA answers every write to that shard with a code, until heal is called.
func failShardOfA(f *fakeCluster, code wire.Code) (heal func()) {
	var healed atomic.Bool
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if req.Shard == shardOfA && !healed.Load() {
			return wire.Refuse(code, "no answer")
		}
		return nil
	}
	return func() { healed.Store(true) }
}

func TestNoWriteOfAPipelinePassesAnUnknownOne(t *testing.T) {
	for _, first := range []string{"SET a 1", "CS.SET a 1 ID mine"} {
		f := newFake()
		heal := failShardOfA(f, wire.Unknown)
		c := f.connect(t)
		// They fill the read buffer several times.
		c.playAtOnce(first + " => -UNKNOWN ...\n" + strings.Repeat("SET b 1 => -UNAVAILABLE not attempted...\nGET b => $-1\n", 1000))
		c.play("SET b 2 => -UNAVAILABLE ... could not be settled...") // The error has been seen, and the write may still land.
		heal()
		c.play("SET b 2 => +OK")
	}
}

// The client has not read the error when it sends its second write.
func TestAWriteThatArrivesAfterTheErrorLeftDoesNotPassAnUnknownOne(t *testing.T) {
	f := newFake()
	failShardOfA(f, wire.Unknown)
	c := f.connect(t)
	c.send("SET a 1\r\n")
	if _, err := c.replies.Peek(1); err != nil {
		t.Fatal(err)
	}
	c.send("SET b 1\r\n")
	c.expect("both writes", strings.Join(c.receiveMany(2), " "), "-UNKNOWN ... -UNAVAILABLE not attempted...")
	c.play("GET b => $-1\nCS.ORDER SHARD => +OK\nSET b 2 => +OK")
}

func TestBusyConnectionWritesAgainOnceTheUnknownWriteIsSettled(t *testing.T) {
	f := newFake()
	heal := failShardOfA(f, wire.Unknown)
	c := f.connect(t)
	c.send("SET a 1\r\nSET b") // Part of a command is in hand, so the pipeline goes on.
	c.expect("the first write", c.receive(), "-UNKNOWN ...")
	c.send(" 1\r\nSET b")
	c.expect("the second", c.receive(), "-UNAVAILABLE not attempted...")
	heal()
	c.send(" 2\r\n")
	c.expect("the third", c.receive(), "+OK")
}

func TestCloseRefusesWhatASlowPipelineHasNoTimeFor(t *testing.T) {
	f, arrived := newFake(), make(chan struct{})
	s, addr := f.serve(t, Options{})
	f.locked(func() {
		f.intercept = func(*wire.Request) *wire.Refusal {
			close(arrived)
			eventually(t, "the server stopped taking writes", s.backend.stopping.Load)
			return nil
		}
	})
	c := dial(t, addr)
	c.send("SET a 1\r\nSET b 1\r\n")
	<-arrived
	go s.Close()
	c.expect("the pipeline", strings.Join(c.receiveMany(2), " "), "+OK -UNAVAILABLE ... stopping")
}

func TestOnlyWritesThatOthersWaitForAreUrgent(t *testing.T) {
	f := newFake()
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if want := string(req.Write.Ops[0].Value) == "urgent"; req.Write.Urgent != want {
			return invalid("Urgent is not %v", want)
		}
		return nil
	}
	c := f.connect(t)
	c.play("SET a calm => +OK")
	c.playAtOnce("SET a urgent => +OK\nSET b urgent => +OK\nSET a calm => +OK\nSET a calm => +OK")
}
