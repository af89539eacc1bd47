package node_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func frameOf(count int, req wire.Request) []byte {
	req.Call = 1
	return framed(bytes.Repeat(req.Append(nil), count))
}

// largestGet names a megabyte of keys.
func largestGet(after shard.Position) wire.Request {
	req := wire.Request{Verb: wire.Get, After: after, MaxAge: shard.MaxAge}
	for i := range shard.MaxBatchKeys {
		req.Keys = append(req.Keys, fmt.Appendf(nil, "%0*d", shard.MaxKeyBytes, i))
	}
	return req
}

// codes sends a frame, and counts the codes of so many answers.
func (c rawClient) codes(frame []byte, answers int) map[wire.Code]int {
	c.t.Helper()
	_, err := c.Write(frame)
	noError(c.t, err)
	codes := map[wire.Code]int{}
	for answers > 0 {
		rest, err := c.frames.ReadFrame()
		for noError(c.t, err); len(rest) > 0; answers-- {
			var answer wire.Response
			rest, err = answer.Decode(rest)
			noError(c.t, err)
			codes[answer.Code]++
		}
	}
	return codes
}

func TestWaitingReadsAreChargedForTheirKeys(t *testing.T) {
	t.Parallel()
	c := startLarge(t, 1, 128<<20)
	stillWorks(t, c.Client)
	conn := dialRaw(t, c.Addr())
	for range 3 { // The bytes come back.
		if got := conn.codes(frameOf(15, largestGet(1000)), 15); got[wire.Overloaded] == 0 || got[wire.Overloaded] > 11 {
			t.Fatalf("15 MiB of reads, with room for 4, got %v", got)
		}
	}
}

// Each crowd would take 750 MiB or more if nothing counted it.
func TestNoCrowdOfConnectionsTakesMemoryUncounted(t *testing.T) {
	const allowance = 400 << 20
	t.Parallel()
	c := startLarge(t, 1, 256<<20)
	big := []byte("big")
	_, err := c.Put(t.Context(), string(big), make([]byte, shard.MaxValueBytes*9/10))
	noError(t, err)
	largeFrame := frameOf(15, largestGet(0))
	// burst has many connections ask at once, and reads only the first byte of each answer.
	burst := func(conns []rawClient, after shard.Position, sent func()) {
		frame := encoded(wire.Request{Verb: wire.Get, Keys: [][]byte{big, big, big, big}, After: after, MaxAge: shard.MaxAge})
		for _, conn := range conns {
			_, err := conn.Write(frame)
			noError(conn.t, err)
		}
		sent()
		for _, conn := range conns {
			_, _ = conn.Read(make([]byte, 1)) // The node may have hung up.
		}
	}
	for _, crowd := range []struct {
		name string
		size int
		act  func([]rawClient)
	}{
		{"idle after a large frame", 50, func(conns []rawClient) {
			for _, conn := range conns {
				noError(conn.t, conn.SetDeadline(time.Now().Add(answerWithin)))
				conn.codes(largeFrame, 15)
			}
		}},
		{"asking for large answers", 200, func(conns []rawClient) { burst(conns, 0, func() {}) }},
		{"woken for large answers", 200, func(conns []rawClient) {
			last, err := c.Put(t.Context(), "k", nil)
			noError(conns[0].t, err)
			burst(conns, last.Position+1, func() { stillWorks(conns[0].t, c.Client) })
		}},
	} {
		t.Run(crowd.name, func(t *testing.T) {
			stillWorks(t, c.Client)
			before, conns := dialRaw(t, c.Addr()).memory(), make([]rawClient, crowd.size)
			for i := range conns {
				conns[i] = dialRaw(t, c.Addr())
			}
			crowd.act(conns)
			if grown := dialRaw(t, c.Addr()).memory() - before; grown > allowance {
				t.Errorf("the node grew by %d MiB", grown>>20)
			}
		})
	}
	stillWorks(t, c.Client)
}

// Only bytes that have been sent are counted, so none may gather while a connection waits for the next look.
func TestDocumentsAreSentOneByOne(t *testing.T) {
	c, _ := startOneShard(t)
	conn := dialRaw(t, c.Addr())
	_, err := conn.Write(frameOf(3, wire.Request{Verb: wire.Inspect}))
	noError(t, err)
	for range 3 {
		frame, err := conn.frames.ReadFrame()
		noError(t, err)
		if rest, err := new(wire.Response).Decode(frame); err != nil || len(rest) > 0 {
			t.Fatalf("%d bytes follow a document, and %v", len(rest), err)
		}
	}
}

func TestASmallFrameGathersLittleBeforeItsTurn(t *testing.T) {
	const valueBytes = 60_000
	c, client := startOneShard(t)
	written, err := client.Put(t.Context(), "k", make([]byte, valueBytes))
	noError(t, err)
	keys := [][]byte{[]byte("k"), []byte("absent")} // For a read of one key, see TestCachedAnswersGatherOnlyInATurn.
	conn, get := dialRaw(t, c.Addr()), wire.Request{Verb: wire.Get, Keys: keys, After: written.Position, MaxAge: shard.MaxAge}
	conn.ask(encoded(get))
	_, err = conn.Write(frameOf(8, get))
	noError(t, err)
	if frame, err := conn.frames.ReadFrame(); err != nil || len(frame) > 2*valueBytes {
		t.Errorf("the first frame has %d bytes, and %v", len(frame), err)
	}
}

func TestChangesWaitForTheirClientInsteadOfBeingShed(t *testing.T) {
	const watches = 100
	c, client := startOneShard(t)
	_, err := client.Put(t.Context(), "{t}big", make([]byte, shard.MaxValueBytes))
	noError(t, err)
	stillWorks(t, client)
	follows := frameOf(watches, wire.Request{Verb: wire.Follow, Tag: []byte("t"), MaxAge: shard.MaxAge})
	if got := dialRaw(t, c.Addr()).codes(follows, watches); got[wire.Overloaded] > 0 {
		t.Errorf("a client that reads at once got %v", got)
	}
}

func TestLargeValuesEndNoWatch(t *testing.T) {
	const watches, values = 300, 2
	_, client := startOneShard(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*answerWithin)
	defer cancel()
	var watching sync.WaitGroup
	var ended atomic.Int32
	for range watches {
		watching.Go(func() {
			seen := 0
			for _, err := range client.Watch(ctx, cascade.Feed{Tag: "room"}) {
				if seen++; err != nil && ended.Add(1) == 1 {
					t.Errorf("a watch ended at event %d: %v", seen, err)
				}
				if seen == values {
					return
				}
			}
		})
	}
	for range values {
		_, err := client.Put(ctx, "{room}message", make([]byte, shard.MaxValueBytes/2))
		noError(t, err)
	}
	watching.Wait()
}

func TestAllTheWatchesThatANodeTakesFitInItsMemory(t *testing.T) {
	const memory, watches = 128 << 20, 24_000
	t.Parallel()
	c := startLarge(t, 1, memory)
	stillWorks(t, c.Client)
	conn := dialRaw(t, c.Addr())
	follows := frameOf(watches, wire.Request{Verb: wire.Follow, Tag: []byte("quiet"), MaxAge: shard.MaxAge})
	conn.codes(follows, watches)
	if got := conn.memory(); got > memory {
		t.Errorf("a node of %d MiB takes %d", memory>>20, got>>20)
	} else {
		t.Logf("it takes %d MiB", got>>20)
	}
}
