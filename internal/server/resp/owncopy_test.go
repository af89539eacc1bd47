package resp

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fakeCache has every key but those that end in "cold". It makes a call after each row that it has given.
type fakeCache struct {
	*fakeCluster
	after func()
	stale func(shard.ID) bool // May be nil.
}

func (c fakeCache) open() Cache { return c }

func (c fakeCache) Find(p *state.Probe) bool {
	c.locked(func() {
		key := p.Key
		p.Row, p.Position = c.rows[string(key)], shard.Position(len(c.logs[p.Shard]))
		p.Key = key
	})
	return !strings.HasSuffix(string(p.Key), "cold")
}

func (c fakeCache) Keep(*state.Probe) bool {
	c.after()
	return true
}

func (c fakeCache) Fresh(id shard.ID) bool               { return c.stale == nil || !c.stale(id) }
func (fakeCache) Unexpired(deadline shard.WallTime) bool { return deadline > clock.Wall() }

func (fakeCache) Begin(shard.Instant)               {}
func (fakeCache) Ask()                              {}
func (fakeCache) Warm([]state.Probe)                {}
func (fakeCache) FindAnswer(_, _ *state.Probe) bool { return false }
func (fakeCache) AskAhead([]state.Probe)            {}
func (fakeCache) Judge(time.Duration, wire.Sent)    {}
func (fakeCache) Retract(int)                       {}
func (fakeCache) End()                              {}

// All keys change after the cache has been read, and before the cold one is.
func TestACachedRowIsNotShownBehindANewerOne(t *testing.T) {
	for _, mode := range []string{"READONLY", "READWRITE"} {
		for _, script := range []string{
			"GET {a}1 => 'old'\nGET {a}cold => 'new'\nGET {a}1 => 'new'",
			"MGET {a}1 {a}cold => ['new' 'new']",
			"MGET {a}1 {a}cold {a}1 => ['new' 'new' 'new']",
		} {
			f := newFake()
			f.run("{a}1=old {a}cold=old")
			_, addr := f.serve(t, Options{NewCache: fakeCache{fakeCluster: f, after: sync.OnceFunc(func() { f.run("{a}1=new {a}cold=new") })}.open})
			dial(t, addr).playAtOnce(mode + " => +OK\n" + script)
		}
	}
}

func TestCachedRowsGoToTheirOwnKeys(t *testing.T) {
	f := newFake()
	var keys, values, gets []string
	for i := range 3*state.WarmProbes + 5 {
		key := fmt.Sprint("k", i, []string{"", "", "cold"}[i%3])
		f.run(fmt.Sprint(key, "=", i))
		keys, values, gets = append(keys, key), append(values, fmt.Sprintf("'%d'", i)), append(gets, fmt.Sprintf("GET %s => '%d'", key, i))
	}
	_, addr := f.serve(t, Options{NewCache: fakeCache{fakeCluster: f, after: func() {}}.open})
	for _, mode := range []string{"READONLY", "READWRITE"} {
		dial(t, addr).playAtOnce(fmt.Sprintf("%s => +OK\nGET none => $-1\nMGET %s => %s\n%s", mode, strings.Join(keys, " "), values, strings.Join(gets, "\n")))
	}
}

// tornCache gives a value that is being overwritten, as only Keep then tells.
type tornCache struct{ fakeCache }

func (c tornCache) Find(p *state.Probe) bool {
	found := c.fakeCache.Find(p)
	if strings.HasSuffix(string(p.Key), "torn") {
		p.Value = []byte("half of each")
	}
	return found
}

func (tornCache) Keep(p *state.Probe) bool { return !strings.HasSuffix(string(p.Key), "torn") }

func TestARowThatChangedUnderItsReplyIsReadAgain(t *testing.T) {
	f := newFake()
	f.run("a=1 torn=2")
	_, addr := f.serve(t, Options{NewCache: func() Cache { return tornCache{fakeCache{fakeCluster: f}} }})
	for _, mode := range []string{"READONLY", "READWRITE"} {
		dial(t, addr).playAtOnce(mode + " => +OK\nGET a => '1'\nGET torn => '2'\nSTRLEN torn => :1\nMGET torn a => ['2' '1']\nGET a => '1'")
	}
}

// provingCopy serves a linearizable read only from the proofs that were last awaited, and makes a call in each round.
type provingCopy struct {
	*fakeCluster
	proved  *sync.Map // Of Instants, by shard.
	inRound func()
}

func (c provingCopy) AwaitProofs(_ context.Context, ids []shard.ID, arrival shard.Instant) {
	c.inRound()
	for _, id := range ids {
		c.proved.Store(id, arrival)
	}
}

func (c provingCopy) TryRead(req *wire.Request, arrival shard.Instant, out *wire.Response, scratch *state.Arena) bool {
	proved, _ := c.proved.Load(req.Shard)
	return proved == arrival && c.fakeCluster.TryRead(req, arrival, out, scratch)
}

func TestScansShareARoundUntilOneShardHasMoved(t *testing.T) {
	for change, wantRounds := range map[string]int32{"": 1, "{a}other=1": 2} {
		f := newFake()
		f.run("{a}k=1 {b}k=2 {c}k=3")
		var rounds atomic.Int32
		_, addr := f.serve(t, Options{Local: provingCopy{f, new(sync.Map), func() {
			if rounds.Add(1) == 1 {
				f.run(change)
			}
		}}})
		c, tags := dial(t, addr), []string{"a", "b", "c"}
		var pipeline string
		for _, tag := range tags {
			pipeline += "*2\r\n$7\r\nCS.SCAN\r\n$4\r\n{" + tag + "}k\r\n"
		}
		c.send(pipeline)
		for i, tag := range tags {
			c.expect(tag, c.receive(), fmt.Sprintf("[['{%s}k' '%d'] ...", tag, i+1))
		}
		if rounds.Load() != wantRounds {
			t.Errorf("with %q in the first round, the scans took %d, want %d", change, rounds.Load(), wantRounds)
		}
	}
}
