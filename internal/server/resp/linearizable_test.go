package resp

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (f *fakeCluster) lastAge() (age time.Duration) {
	f.locked(func() { age = f.lastRead.MaxAge })
	return age
}

func TestPlainReadsHaveAgeZeroUntilReadOnly(t *testing.T) {
	reads := [][]string{{"GET a"}, {"MGET a b"}, {"EXISTS a"}, {"TTL a"}, {"GETEX a"}, {"MULTI", "GET a", "EXEC"}, {"SET a 1", "GET a"},
		{"CS.GET a"}, {"CS.MGET 2 a b"}, {"CS.SCAN {a}"}}
	for _, byDefault := range []bool{false, true} {
		f := newFake()
		_, addr := f.serve(t, Options{ReadOnly: byDefault})
		c := dial(t, addr)
		for _, mode := range []struct {
			command string
			quick   bool
		}{{"PING", byDefault}, {"READONLY", true}, {"RESET", byDefault}, {"READWRITE", false}, {"RESET", byDefault}} {
			c.expect(mode.command, c.do("%s", mode.command), "+...")
			for _, read := range reads {
				if c.pipeline(read...); (f.lastAge() > 0) != mode.quick {
					t.Errorf("default %v, after %s: %q had age %v", byDefault, mode.command, read, f.lastAge())
				}
			}
		}
	}
}

func TestAReadWithPositionsIsQuickOnlyOnRequest(t *testing.T) {
	f := newFake()
	c := f.connect(t)
	expectAges := func(options string, quick bool) {
		t.Helper()
		for _, read := range []string{"CS.GET a", "CS.MGET 2 a b", "CS.SCAN {a} LIMIT 1"} {
			if got := c.do("%s %s", read, options); got[0] != '[' || (f.lastAge() > 0) != quick {
				t.Errorf("%s %s had age %v, and got %s", read, options, f.lastAge(), got)
			}
		}
	}
	for options, quick := range map[string]bool{"": false, "AFTER 0": true, "MAXAGE 5000": true, "LOCAL": true, "AFTER 0 MAXAGE 0": false} {
		expectAges(options, quick)
	}
	c.play("CS.RESUME nonsense => -ERR ...")
	expectAges("", false)
	resume := "CS.RESUME " + c.do("CS.TOKEN a") + " => +OK\n"
	for _, read := range []string{"CS.GET a", "CS.MGET 2 a b", "CS.SCAN {a} LIMIT 1"} {
		for _, play := range []func(string){c.play, c.playAtOnce} {
			if play(resume + read + " => [...]"); f.lastAge() == 0 {
				t.Errorf("%s had age 0, although it brought a token", read)
			}
		}
	}
}

func TestResetForgetsAToken(t *testing.T) {
	f := newFake()
	c := f.connect(t)
	c.play("SET a 1 => +OK")
	ahead := route.NewSession("test", testShards)
	ahead.Observe(shard.Of([]byte("a"), testShards), 1000)
	c.play("CS.RESUME " + ahead.Token() + " => +OK\nRESET => +RESET\nCS.GET a MAXAGE 5000 => ['1' # # #]")
	c.play("CS.RESUME " + ahead.Token() + " => +OK\nCS.GET a MAXAGE 5000 => -BEHIND ...")
}

// A pool lends the connection to a caller who has asked for no quick read, and so may one that a whole program shares.
func TestATokenMakesNoOtherCallersReadQuick(t *testing.T) {
	f := newFake()
	_, addr := f.serve(t, Options{Local: laggingCopy{f, newFake()}})
	first, second := f.connect(t), dial(t, addr)
	theirs := "CS.RESUME " + first.do("CS.TOKEN b") + " => +OK\nCS.GET b => [$-1 # # :0]\n"
	first.play("SET a new => +OK\nCS.GET a => ['new' # # #]")
	second.playAtOnce(theirs + "CS.GET a => ['new' # # #]")
	first.play("SET a newer => +OK")
	second.play("CS.GET a => ['newer' # # #]")
}

func TestAReadAmongWritesShowsItsOwnPosition(t *testing.T) {
	newFake().connect(t).playAtOnce(`CS.ORDER SHARD => +OK
		SET {a}1 x => +OK
		CS.GET {a}1 => ['x' # :1 :1]
		SET {a}2 y => +OK
		CS.GET {a}1 => ['x' # :2 :1]`)
}

func TestMaxAgeDoesNotReachBackPastTheConnection(t *testing.T) {
	f, began := newFake(), time.Now()
	c := f.connect(t)
	for _, read := range []string{"CS.GET a", "CS.MGET 2 a b", "CS.SCAN {a}", "CS.CHANGES TAG a AFTER 0"} {
		if c.do("%s MAXAGE 5000", read); f.lastAge() > time.Since(began) {
			t.Errorf("%s had age %v, on a connection younger than %v", read, f.lastAge(), time.Since(began))
		}
	}
}

// roundCounter is a copy that counts the instants for which it needs a round. It lets a
// test write once the first round has ended.
type roundCounter struct {
	*fakeCluster
	waits  bool
	mu     sync.Mutex
	rounds map[shard.Instant]bool
	// during, if set, makes each read of the first round, by calling read.
	during func(req *wire.Request, read func())
}

// TryRead answers, unless the test wants the reads to wait side by side.
func (r *roundCounter) TryRead(req *wire.Request, arrival shard.Instant, out *wire.Response, _ *state.Arena) bool {
	if r.waits {
		return false
	}
	*out = *r.Read(context.Background(), req, arrival)
	return true
}

func (r *roundCounter) Read(ctx context.Context, req *wire.Request, arrival shard.Instant) (out *wire.Response) {
	read := func() { out = r.fakeCluster.Read(ctx, req, arrival) }
	r.mu.Lock()
	if req.MaxAge == 0 {
		r.rounds[arrival] = true
	}
	during := r.during
	if req.MaxAge != 0 || len(r.rounds) > 1 || during == nil {
		during = func(*wire.Request, func()) { read() }
	}
	r.mu.Unlock()
	during(req, read)
	return out
}

// countRounds runs commands as one batch, however a socket would have split them.
func countRounds(t *testing.T, f *fakeCluster, waits bool, during func(*wire.Request, func()), commands ...string) (replies string, rounds int) {
	counter := &roundCounter{fakeCluster: f, waits: waits, rounds: map[shard.Instant]bool{}, during: during}
	s, _ := f.serve(t, Options{Local: counter})
	near, far := net.Pipe()
	c := newConn(s, far, 1)
	c.logOut()
	c.stream.buf = []byte(strings.Join(commands, "\r\n") + "\r\n")
	c.stream.received = offset(len(c.stream.buf))
	go func() {
		defer far.Close()
		c.runBatch()
		c.finishBatch()
	}()
	all, _ := io.ReadAll(near)
	return strings.Join(strings.Fields(string(all)), " "), len(counter.rounds)
}

func (f *fakeCluster) apply(op shard.Op) {
	id := op.Shard(testShards)
	name := fmt.Sprint(id, op, f.Applied(id))
	f.commit(&wire.Request{Shard: id, Write: shard.Write{ID: shard.NameRequest([]byte(name)), Ops: []shard.Op{op}}})
}

func TestAPipelineOfReadsWaitsForOneRound(t *testing.T) {
	f := newFake()
	var commands []string
	for i := range 200 {
		f.apply(put(fmt.Appendf(nil, "k%d", i), []byte("v"))[0])
		commands = append(commands, fmt.Sprintf("GET k%d", i), fmt.Sprintf("EXISTS absent%d", i), fmt.Sprintf("MGET k%d absent%d", i, i),
			fmt.Sprintf("CS.GET absent%d", i), fmt.Sprintf("CS.MGET 2 absent%d gone%[1]d", i))
	}
	commands = append(commands, slices.Repeat([]string{"GET k1", "GET k2", "GET absent"}, maxFlowRows)...)
	var writes *sync.Map
	otherWrites := func(req *wire.Request, read func()) {
		if _, done := writes.LoadOrStore(req.Shard, true); !done {
			f.apply(put(shard.KeyIn(req.Shard, testShards), nil)[0])
			f.apply(shard.Op{Kind: shard.OpDelete, Key: shard.KeyIn(req.Shard, testShards)})
		}
		read()
	}
	for _, waits := range []bool{false, true} {
		writes = new(sync.Map)
		if replies, rounds := countRounds(t, f, waits, otherWrites, commands...); rounds != 1 || strings.Count(replies, "v") != 400+2*maxFlowRows {
			t.Errorf("%d rounds gave %.200s", rounds, replies)
		}
	}
}

// The value is read first in time, and then it and the pointer are written, in that order.
func TestAReadThatWasOvertakenIsRepeated(t *testing.T) {
	pointer, value := []byte("{a}pointer"), []byte("{b}value")
	for name, c := range map[string]struct {
		change      shard.Op
		read, reply string
	}{
		"put":        {put(pointer, []byte("new"))[0], "GET {a}pointer", "$3 new"},
		"delete":     {shard.Op{Kind: shard.OpDelete, Key: pointer}, "GET {a}pointer", "$-1"},
		"delete tag": {shard.Op{Kind: shard.OpDeleteTag, Key: []byte("a")}, "EXISTS {a}pointer", ":0"},
	} {
		f := newFake()
		f.apply(put(pointer, []byte("old"))[0])
		f.apply(put(value, []byte("old"))[0])
		written := make(chan struct{})
		overtake := func(req *wire.Request, read func()) {
			if req.Shard == shard.Of(pointer, testShards) {
				<-written
				read()
				return
			}
			read()
			f.apply(put(value, []byte("new"))[0])
			f.apply(c.change)
			close(written)
		}
		if got, rounds := countRounds(t, f, true, overtake, c.read, "GET {b}value"); got != c.reply+" $3 new" || rounds != 2 {
			t.Errorf("%s: %d rounds gave %s", name, rounds, got)
		}

		// The node's own copy reads in turn, but its proof for the value's shard is still too old.
		f.apply(put(pointer, []byte("old"))[0])
		change := func(_ *wire.Request, read func()) { f.apply(c.change); read() }
		if got, rounds := countRounds(t, f, false, change, c.read, "GET {b}value"); got != c.reply+" $3 new" || rounds != 2 {
			t.Errorf("%s, on the own copy: %d rounds gave %s", name, rounds, got)
		}
	}
}

func keyIn(id shard.ID) []byte { return shard.KeyIn(id, testShards) }

func getIn(id shard.ID) string { return fmt.Sprintf("GET %s\r\n", keyIn(id)) }

// The first reply ends the first round. The reads of the busy key take two requests, of which the second begins
// another round. The key is then written, and only after that is the first request repeated.
func TestARepeatedReadIsNoNewerThanTheNextOfItsShard(t *testing.T) {
	const first, slow, busy shard.ID = 0, 1, 2
	const busyReads = maxFlowRows + 1
	f, answered, written := newFake(), make(chan struct{}), make(chan struct{})
	f.apply(put(keyIn(busy), []byte("old"))[0])
	var keysRead atomic.Int64
	_, addr := f.serve(t, Options{Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
		switch req.Shard {
		case first:
			f.apply(put(keyIn(first), []byte("recent"))[0])
		case slow:
			<-written
		case busy:
			<-answered
		}
		if read(); req.Shard == busy && keysRead.Add(int64(len(req.Keys))) == busyReads {
			f.apply(put(keyIn(busy), []byte("new"))[0])
			close(written)
		}
	}}})
	reader := dial(t, addr)
	reader.send(getIn(first) + getIn(slow) + strings.Repeat(getIn(busy), busyReads))
	reader.receiveMany(1)
	close(answered)
	shown := slices.Compact(reader.receiveMany(1 + busyReads)[1:])
	reader.expect("the busy key", strings.Join(shown, " "), "'new'")
}

// A shard's first request is to be repeated while its second is away. That one then finds no room for its answer.
func TestAReadThatLacksRoomStaysBehindARepeatedOne(t *testing.T) {
	const first, slow, busy shard.ID = 0, 1, 2
	large := fmt.Appendf(nil, "{%s}large", keyIn(busy))
	f, answered, away, repeated := newFake(), make(chan struct{}), make(chan struct{}), make(chan struct{})
	f.apply(put(large, make([]byte, shard.MaxValueBytes))[0])
	noteAway := sync.OnceFunc(func() { close(away) })
	var slowReads atomic.Int32
	_, addr := f.serve(t, Options{Memory: noLeases, SpoolDir: t.TempDir(), Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
		switch {
		case req.Shard == first:
			f.apply(put(keyIn(first), []byte("recent"))[0])
		case req.Shard == slow:
			if <-away; slowReads.Add(1) == 2 {
				close(repeated)
			}
		case slices.Equal(req.Keys[0], large):
			noteAway()
			<-repeated
		default:
			<-answered
		}
		read()
	}}})
	reader := dial(t, addr)
	reader.send(getIn(first) + getIn(slow) + strings.Repeat(getIn(busy), maxFlowRows) + fmt.Sprintf("STRLEN %s\r\n", large))
	reader.receiveMany(1)
	close(answered)
	shown := slices.Compact(reader.receiveMany(maxFlowRows + 2))
	reader.expect("the rest", strings.Join(shown, " "), fmt.Sprintf("$-1 :%d", shard.MaxValueBytes))
}

func TestAReadSharesNoRoundAcrossAnotherCommand(t *testing.T) {
	for _, between := range []string{"SET c 1", "DEL c d", "CS.GET c AFTER 0", "CS.MGET 2 c d AFTER 0", "PING", "READONLY\r\nGET c\r\nREADWRITE"} {
		if _, rounds := countRounds(t, newFake(), false, nil, "MGET a b", between, "MGET a b"); rounds != 2 {
			t.Errorf("the reads around %s had %d rounds", between, rounds)
		}
	}
}

func TestAPoolOverSeveralNodes(t *testing.T) {
	var pool []*client
	for _, addr := range startCluster(t) {
		pool = append(pool, dial(t, addr))
	}
	t.Run("reads its own writes", func(t *testing.T) {
		missed := 0
		for i := range 500 {
			pool[i%len(pool)].do("SET k%d %d", i%7, i)
			if pool[(i+1+i/5%4)%len(pool)].do("GET k%d", i%7) != fmt.Sprintf("'%d'", i) {
				missed++
			}
		}
		if missed > 0 {
			t.Errorf("%d of 500 reads missed the write before them", missed)
		}
	})
	t.Run("reads its own writes with positions", func(t *testing.T) {
		for i := range 500 {
			pool[0].do("CS.SET pooled %d", i)
			if got := pool[1+i%4].do("CS.GET pooled"); !strings.HasPrefix(got, fmt.Sprintf("['%d' ", i)) {
				t.Fatalf("after a write of %d, another node gave %s", i, got)
			}
		}
	})
	t.Run("reads a pipeline in order", func(t *testing.T) {
		const rounds = 150
		var writes strings.Builder
		for range rounds {
			writes.WriteString("INCR {a}\r\nINCR {b}\r\nINCR {c}\r\n")
		}
		pool[0].send(writes.String())
		for i, last := 0, 0; last < rounds && !t.Failed(); i++ {
			replies := pool[1+i%4].pipeline("GET {c}", "GET {b}", "GET {a}")
			counts := make([]int, len(replies))
			for i, reply := range replies {
				counts[i], _ = strconv.Atoi(strings.Trim(reply, "'"))
			}
			if !slices.IsSorted(counts) || counts[0] < last {
				t.Errorf("after %d, the counters that are raised last to first read %v", last, replies)
			}
			last = counts[0]
		}
	})
}
