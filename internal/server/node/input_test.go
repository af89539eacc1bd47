package node_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// answerWithin only keeps a test from hanging.
const answerWithin = 20 * time.Second

// rawClient speaks the wire protocol with none of the Go client's checks.
type rawClient struct {
	t *testing.T
	net.Conn
	frames *link.Conn
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dialRaw(t *testing.T, addr string) rawClient {
	t.Helper()
	return dialRawAt(t, addr, shard.NewestLevel)
}

func dialRawAt(t *testing.T, addr string, level shard.Level) rawClient {
	t.Helper()
	hello := fmt.Sprintf(`{"kind":"client","level":%d,"versions":{"oldest":3,"newest":%d}}`, level, wire.Spoken().Newest)
	conn, err := net.Dial("tcp", addr)
	noError(t, err)
	t.Cleanup(func() { conn.Close() })
	noError(t, conn.SetDeadline(time.Now().Add(answerWithin)))
	_, err = conn.Write(append([]byte{0x89, 'C', 'S', 'C', 0, 1, 0, byte(len(hello))}, hello...))
	noError(t, err)
	var head [8]byte
	_, err = io.ReadFull(conn, head[:])
	noError(t, err)
	_, err = io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint16(head[6:])))
	noError(t, err)
	return rawClient{t, conn, link.NewConn(conn)}
}

func framed(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func encoded(req wire.Request) []byte {
	req.Call = 1
	return framed(req.Append(nil))
}

func (c rawClient) ask(input []byte) (answer wire.Response) {
	c.t.Helper()
	_, err := c.Write(input)
	noError(c.t, err)
	for frame := []byte(nil); ; {
		if len(frame) == 0 {
			frame, err = c.frames.ReadFrame()
			noError(c.t, err)
		}
		frame, err = answer.Decode(frame)
		noError(c.t, err)
		if answer.Verb != wire.Grant && answer.Verb != wire.GrantRate { // Credits answer no request.
			return answer
		}
	}
}

func (c rawClient) memory() int64 {
	var status wire.NodeStatus
	noError(c.t, json.Unmarshal(c.ask(encoded(wire.Request{Verb: wire.Inspect})).Document, &status))
	return int64(status.Memory)
}

func startOneShard(t *testing.T) (*devcluster.Cluster, *cascade.Client) {
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	noError(t, err)
	t.Cleanup(func() { client.Close() })
	return c, client
}

func stillWorks(t *testing.T, client *cascade.Client) {
	t.Helper()
	value := fmt.Append(nil, rand.Int())
	_, err := client.Put(t.Context(), "alive", value)
	noError(t, err)
	if item, err := client.Get(t.Context(), "alive", cascade.MaxAge(0)); err != nil || !bytes.Equal(item.Value, value) {
		t.Fatalf("read %q and %v", item.Value, err)
	}
}

func TestBadInputIsExplained(t *testing.T) {
	c, client := startOneShard(t)
	key := [][]byte{[]byte("k")}
	puts := func(count, size int) []byte {
		ops := make([]shard.Op, count)
		for i := range ops {
			ops[i] = shard.Op{Kind: shard.OpPut, Key: key[0], Value: make([]byte, size)}
		}
		return encoded(wire.Request{Verb: wire.Change, Write: shard.Write{Ops: ops}})
	}
	for _, bad := range []struct {
		name  string
		input []byte
		want  string
	}{
		{"long key", encoded(wire.Request{Verb: wire.Get, Keys: [][]byte{make([]byte, shard.MaxKeyBytes+1)}}), "TOOLARGE a key"},
		{"long tag", encoded(wire.Request{Verb: wire.Follow, Tag: make([]byte, shard.MaxKeyBytes+1)}), "TOOLARGE a tag"},
		{"long value", puts(1, shard.MaxValueBytes+1), "TOOLARGE a value"},
		{"heavy batch", puts(5, shard.MaxValueBytes), "TOOLARGE a batch"},
		{"long batch", puts(shard.MaxBatchKeys+1, 1), "TOOLARGE malformed frame: a list is too long; the limit is 1000"},
		{"huge length", []byte{0xff, 0xff, 0xff, 0xff}, "TOOLARGE frame too large"},
		{"whole oversized frame", framed(make([]byte, wire.MaxFrameBytes+1))[:1<<20], "TOOLARGE frame too large"},
		{"unknown verb", framed([]byte{1, 99, 0}), "ERR malformed"},
		{"cut request", framed([]byte{1, byte(wire.Get), 0, 0, 0, 1, 50, 'k'}), "ERR malformed"},
		{"no such shard", encoded(wire.Request{Verb: wire.Locate, Shard: 9}), "ERR there is no shard"},
		{"negative age", encoded(wire.Request{Verb: wire.Get, Keys: key, MaxAge: -1}), "ERR the greatest age"},
		{"negative limit", encoded(wire.Request{Verb: wire.Scan, Range: shard.Range{Prefix: []byte("{a}"), Limit: -1}}), "ERR a scan's limit"},
		{"far position", encoded(wire.Request{Verb: wire.Get, Keys: key, MaxAge: shard.MaxAge, After: 1 << 50}), "BEHIND"},
		{"last position", encoded(wire.Request{Verb: wire.Follow, MaxAge: shard.MaxAge, After: math.MaxUint64}), "BEHIND"},
	} {
		if got := dialRaw(t, c.Addr()).ask(bad.input); !strings.HasPrefix(got.Error(), bad.want) {
			t.Errorf("%s: got %q, want %q", bad.name, got.Error(), bad.want)
		}
	}
	if item, err := client.Get(t.Context(), "k", cascade.MaxAge(0)); err != nil || item.Version != 0 {
		t.Fatalf("a refused write left version %d, %v", item.Version, err)
	}
	stillWorks(t, client)
}

// Every node gets requests with a few bytes changed, so the primary gets odd writes.
func TestDamagedRequestsTakeNoNodeDown(t *testing.T) {
	c, client := startOneShard(t)
	random, key := rand.New(rand.NewPCG(6, 6)), []byte("{a}k")
	valid := []wire.Request{
		{Verb: wire.Get, Keys: [][]byte{key}, MaxAge: time.Second},
		{Verb: wire.Scan, Range: shard.Range{Prefix: key[:3], From: key, Limit: 9}, MaxAge: time.Second},
		{Verb: wire.Follow, Tag: key[1:2], MaxAge: time.Second},
	}
	for kind := shard.OpPut; kind <= shard.OpDeleteTag; kind++ {
		for _, number := range []int64{1, -1, math.MaxInt64, math.MinInt64} {
			op := shard.Op{Kind: kind, Key: key, Value: []byte("1"), Number: number, Expiry: shard.ExpiryAfter}
			valid = append(valid, wire.Request{Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{op, op}}})
		}
	}
	for i := range 3000 {
		req := valid[random.IntN(len(valid))]
		binary.BigEndian.PutUint64(req.Write.ID[:], random.Uint64N(1000))
		input := encoded(req)
		for range random.IntN(3) {
			input[4+random.IntN(len(input)-4)] = byte(random.IntN(1 << (1 + random.IntN(8))))
		}
		conn := dialRaw(t, c.Nodes[i%len(c.Nodes)].Addr)
		_, err := conn.Write(input)
		noError(t, errors.Join(err, conn.Close()))
	}
	stillWorks(t, client)
}

func TestMemoryFollowsWhatClientsSendAndTake(t *testing.T) {
	const allowance = 400 << 20 // Each of the three asks for 4 GiB or more.
	c, client := startOneShard(t)
	_, err := client.Put(t.Context(), "big", make([]byte, shard.MaxValueBytes))
	noError(t, err)
	observer := dialRaw(t, c.Addr())
	before := observer.memory()
	for range 256 {
		_, err := dialRaw(t, c.Addr()).Write(append(binary.BigEndian.AppendUint32(nil, wire.MaxFrameBytes), 1))
		noError(t, err)
	}
	var deaf []rawClient
	for _, verb := range []wire.Verb{wire.Get, wire.Follow} {
		one := (&wire.Request{Call: 1, Verb: verb, Keys: [][]byte{[]byte("big")}, MaxAge: shard.MaxAge}).Append(nil)
		deaf = append(deaf, dialRaw(t, c.Addr()))
		_, err := deaf[len(deaf)-1].Write(framed(bytes.Repeat(one, 20_000)))
		noError(t, err)
	}
	waiting := encoded(wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}, MaxAge: 0})
	for len(deaf) > 0 { // Until the node has dropped both.
		if got := dialRaw(t, c.Addr()).ask(waiting); got.Code == wire.Overloaded {
			t.Fatalf("another client was starved: %v", got.Error())
		}
		observer = dialRaw(t, c.Addr())
		if grown := observer.memory() - before; grown > allowance {
			t.Fatalf("the node grew by %d MiB", grown>>20)
		}
		stillWorks(t, client)
		noError(t, deaf[0].SetDeadline(time.Time{}))
		if _, err := deaf[0].Write(framed(nil)); err != nil {
			deaf = deaf[1:]
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestTooManyConnectionsAreTurnedAway(t *testing.T) {
	const limit = 40
	c, client := startOneShard(t)
	node := c.Nodes[2]
	node.Terminate()
	node.Argv = append(node.Argv, "--max-clients", fmt.Sprint(limit))
	noError(t, node.Restart())
	devclustertest.WaitReady(t, c)
	for taken := 0; ; taken++ {
		conn, _, err := link.DialClient(t.Context(), node.Addr, link.ClientOptions{})
		if err != nil || taken > limit {
			if !strings.Contains(fmt.Sprint(err), "too many connections") || taken < limit/2 {
				t.Fatalf("after %d connections, got %v", taken, err)
			}
			break
		}
		defer conn.Close()
	}
	c.Nodes[1].Kill() // The full node must still take its peers' connections.
	noError(t, c.Nodes[1].Restart())
	devclustertest.WaitReady(t, c)
	stillWorks(t, client)
}
