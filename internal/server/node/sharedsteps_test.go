package node

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func onePut() *wire.Request {
	return &wire.Request{Call: 1, Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpPut, Key: []byte("k")}}}}
}

func TestFramesOfWritesThatAreAtHandShareABatch(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	n := new(node)
	n.reads.copyViews, n.forwarder.configs = make([]copyView, 1), make([]atomic.Pointer[shard.Config], 1)
	c := &client{node: n, conn: link.NewConn(near), rights: auth.ReadWrite.Rights(), workspace: new(workspace)}
	request := onePut().Append(nil)
	var frames []byte
	for range maxBatch + 1 {
		frames = append(append(frames, 0, 0, 0, byte(len(request))), request...)
	}
	go func() { _, _ = far.Write(frames) }()
	frame, err := c.conn.ReadFrame()
	if err == nil {
		frame, err = c.decode(frame)
	}
	if err != nil || len(c.batch) != maxBatch || len(frame) != len(request) {
		t.Fatalf("took %d writes and left %d bytes: %v", len(c.batch), len(frame), err)
	}
}

func TestACrowdsWritesTakeFewSteps(t *testing.T) {
	const crowd = 3 * maxSharedStep
	var line sharedSteps
	var inputs []*sharedInput
	given := 0
	for i := range crowd {
		input := &sharedInput{give: func(*core.Core) int { given++; return 1 }, leads: make(chan bool, 1)}
		if inputs = append(inputs, input); line.join(input) != (i == 0) {
			t.Fatalf("client %d is wrong about being first", i)
		}
	}
	for range crowd / maxSharedStep {
		line.leave(line.serve(nil, 0))
	}
	for i := 1; i < crowd; i++ {
		if given != crowd || len(inputs[i].leads) == 0 || <-inputs[i].leads != (i%maxSharedStep == 0) {
			t.Fatalf("client %d was left waiting, or is wrong about leading", i)
		}
	}
}

func TestAReadsWishWaitsForAStepThatBeganAfterIt(t *testing.T) {
	var line sharedSteps
	for from := range shard.Instant(4) {
		line.join(&sharedInput{give: func(*core.Core) int { return 1 }, from: from})
	}
	if served := line.serve(nil, 2); served != 3 {
		t.Fatalf("the step took %d inputs", served)
	}
}

func TestANodeThatWasStoppedPutsItsPeersFirstForAMoment(t *testing.T) {
	var e engine
	due := shard.Instant(time.Hour)
	e.timerFrom.Store(int64(due))
	resumed := due.Add(2 * longPause)
	if e.resuming(due.Add(longPause/2)) || !e.resuming(resumed) {
		t.Fatal("before its first step, a node must know a long pause from a short one")
	}
	e.noteResuming(resumed)
	e.timerFrom.Store(int64(resumed.Add(resumeFor)))
	if !e.resuming(resumed.Add(resumeFor/2)) || e.resuming(resumed.Add(resumeFor)) {
		t.Fatalf("it must hold its clients back for %v, and no longer", resumeFor)
	}
}

func TestAnyNumberOfPeersHaveOnePlaceBeforeTheClients(t *testing.T) {
	const peers = 60
	n := new(node)
	n.engine.mu.Lock()
	var delivering sync.WaitGroup
	for range peers {
		delivering.Go(func() { n.deliver("n1", nil) })
	}
	for countStacks("(*node).deliver") < peers || countStacks("(*engine).lock") == 0 {
		time.Sleep(time.Millisecond)
	}
	if queued := countStacks("(*engine).lock"); queued != 1 {
		t.Errorf("the peers have %d places in the queue for the lock", queued)
	}
	n.engine.mu.Unlock()
	delivering.Wait()
}

func TestOnlyALongAndOldLineRefusesWritesAndNeverAForwarders(t *testing.T) {
	const began = shard.Instant(time.Hour)
	n := new(node)
	direct, forwarder := &client{node: n}, &client{node: n, shared: true}
	later := began.Add(2 * longestLine)
	for range maxSharedStep {
		n.engine.clients.join(&sharedInput{joinedAt: began, leads: make(chan bool, 1)})
	}
	if direct.flooded(later) {
		t.Error("a line that one step takes is a flood")
	}
	n.engine.clients.join(&sharedInput{joinedAt: began, leads: make(chan bool, 1)})
	if direct.flooded(began) || !direct.flooded(later) || forwarder.flooded(later) {
		t.Error("want only a client refused, and only once the line is old")
	}
	n.engine.clients.leave(maxSharedStep)
	if direct.flooded(later) {
		t.Error("the flood has outlasted its line")
	}
}
