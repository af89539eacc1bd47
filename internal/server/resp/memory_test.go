package resp

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// noLeases is a memory so small that every large value needs a loan.
const noLeases = 1 << 20

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSlowClientsHoldLittleMemory(t *testing.T) {
	const clients, most = 40, 16 << 20
	value := strings.Repeat("v", shard.MaxValueBytes)
	set := encode("SET", "other", value)
	for name, input := range map[string]string{
		"GET":      strings.Repeat("GET big\r\n", 64),
		"READONLY": "READONLY\r\n" + strings.Repeat("GET big\r\n", 64),
		"MGET":     strings.Repeat("MGET big big far\r\n", 8),
		"SET":      set[:len(set)-10],
		"MULTI":    "MULTI\r\n" + set,
	} {
		t.Run(name, func(t *testing.T) {
			_, addr := newFake().serve(t, Options{Memory: 128 << 20, SpoolDir: t.TempDir()})
			prompt := dial(t, addr)
			prompt.send(encode("SET", "big", value) + encode("SET", "far", value))
			prompt.receiveMany(2)
			before := liveHeap()
			for range clients {
				slow := dial(t, addr)
				if slow.send(input); name != "SET" {
					slow.receive()
				}
			}
			prompt.send(set + "GET other\r\n")
			if got := prompt.receiveMany(2); got[0] != "+OK" || got[1] != "'"+value+"'" {
				t.Errorf("a prompt client got %.40q", got)
			}
			// The sockets take the first few megabytes, and until then the server is still at work.
			eventually(t, "the stalled clients hold little", func() bool { return liveHeap()-before < most })
		})
	}
}

// largeCommands mixes reads and writes of large values over several shards.
func largeCommands(random *rand.Rand, n int) (commands []string) {
	key := func() string { return fmt.Sprint("k", random.IntN(6)) }
	value := func() string { return strings.Repeat(fmt.Sprint(random.IntN(10)), 1+random.IntN(3)*150_000) }
	for range n {
		k := key()
		commands = append(commands, [][]string{
			{encode("GET", k)}, {encode("GET", k), encode("GET", key()), encode("GET", key())},
			{encode("SET", k, value())}, {encode("GETSET", k, value())}, {encode("INCR", "{"+k+"}n")},
			{encode("MGET", k, key(), key())}, {encode("STRLEN", k)}, {encode("ECHO", value())},
			{encode("MSET", k, value(), "{"+k+"}twin", value())}, {"ECHO " + strings.Repeat("i", 40_000) + "\r\n"},
			{encode("MULTI"), encode("GET", k), encode("SET", k, value()), encode("EXEC")},
			{encode("SET", k, value(), strings.Repeat("x", shard.MaxValueBytes+1))},
		}[random.IntN(12)]...)
	}
	return commands
}

func TestRepliesDoNotDependOnMemory(t *testing.T) {
	for seed, setting := range []string{"PING", "READONLY", "CS.ORDER SHARD"} {
		for _, ownCopy := range []wire.Code{wire.OK, wire.NoCopy} {
			commands := largeCommands(rand.New(rand.NewPCG(uint64(seed), uint64(ownCopy))), 60)
			run := func(memory int64) []string {
				f := newFake()
				f.ownCopy = ownCopy
				s, addr := f.serve(t, Options{Memory: memory, SpoolDir: t.TempDir()})
				c := dial(t, addr)
				c.do("%s", setting)
				go func() { _, _ = io.WriteString(c.Conn, strings.Join(commands, "")) }()
				replies := c.receiveMany(len(commands))
				c.play("PING => +PONG")
				if !s.loans.TryAcquire(int64(s.loans.size)) || !s.leases.TryAcquire(int64(s.leases.size)) || s.spools.bytes.Load() != 0 {
					t.Errorf("%s: an idle connection holds memory or files", setting)
				}
				return replies
			}
			want := run(1 << 40)
			for _, memory := range []int64{noLeases, 32 << 20} {
				for i, got := range run(memory) {
					if got != want[i] {
						t.Fatalf("%s, %d bytes: reply %d to %.40q is %.40q, want %.40q", setting, memory, i, commands[i], got, want[i])
					}
				}
			}
		}
	}
}

func TestSpoolKeepsOrderAroundItsRing(t *testing.T) {
	s := spool{folder: &spoolFolder{dir: t.TempDir()}}
	defer s.discard()
	var want bytes.Buffer
	random := rand.NewChaCha8([32]byte{})
	for round := 0; s.stored < maxSpoolBytes+1<<20; round++ {
		chunk := make([]byte, []int{1_000_003, 5, 9000}[round%3])
		_, _ = random.Read(chunk)
		if want.Write(chunk); s.add(chunk) != nil {
			t.Fatal("the spool refused")
		}
		if n, err := s.take(chunk[1:]); err != nil || !bytes.Equal(chunk[1:1+n], want.Next(len(chunk)-1)) {
			t.Fatalf("round %d: wrong bytes, or %v", round, err)
		}
	}
}

func TestWithoutADiskOnlyTheLargeCommandsConnectionEnds(t *testing.T) {
	_, addr := newFake().serve(t, Options{Memory: noLeases, SpoolDir: t.TempDir() + "/missing"})
	c := dial(t, addr)
	c.send(encode("SET", "k", strings.Repeat("v", 100_000)))
	c.expectClosed()
	dial(t, addr).play("GET k => $-1")
}
