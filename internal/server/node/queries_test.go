package node

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	commands "github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// emptyStore gathers the effects of a command that adds to nothing.
type emptyStore struct {
	commands.Source
	effects []shard.Effect
}

func (*emptyStore) Row([]byte) shard.Row               { return shard.Row{} }
func (*emptyStore) Element(_, _ []byte) ([]byte, bool) { return nil, false }
func (s *emptyStore) Apply(e shard.Effect)             { s.effects = append(s.effects, e) }

// nodeWithSet has a fresh copy at position 1, with a set that outgrows a sparing arena.
func nodeWithSet(t *testing.T, key []byte) *node {
	store, err := state.Open(state.Options{Dir: t.TempDir(), Memory: state.MinMemory})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	members, log := make([]commands.Member, 1000), new(emptyStore)
	for i := range members {
		members[i].Name = fmt.Appendf(nil, "%0100d", i)
	}
	runner := commands.Runner{Visits: shard.MaxWriteVisits}
	if _, bad := runner.Change(log, key, commands.AddOp(key, shard.TypeSet, members).Value); bad != nil {
		t.Fatal(bad)
	}
	if err := store.Apply(0, []shard.Entry{shard.Draft{Effects: log.effects}.After(shard.Point{})}); err != nil {
		t.Fatal(err)
	}
	n := new(node)
	n.state = store
	n.reads.init(n, 1)
	n.reads.lazyFeed.mesh = new(link.Mesh)
	n.engine.clockChecks.wallLead.Store(int64(clock.WallLead()))
	n.reads.Readable(0, 1, freshness.Date{Anchor: clock.Now(), At: clock.Now().Add(time.Hour)})
	return n
}

func TestALongQueryHoldsUpNoOtherRead(t *testing.T) {
	key := []byte("set")
	n := nodeWithSet(t, key)
	call, _ := commands.Parse([][]byte{[]byte("smembers"), key})
	for name, begin := range map[string]func(*client, *wire.Request){
		"at once":      func(c *client, req *wire.Request) { _ = c.read(req, clock.Now()) },
		"after a wait": func(c *client, req *wire.Request) { c.readLater(req, clock.Now(), false) },
	} {
		here, there := net.Pipe()
		giveUp := time.AfterFunc(30*time.Second, func() { there.Close() })
		c, answers := &client{ctx: t.Context(), node: n, conn: link.NewConn(here)}, link.NewConn(there)
		c.readRoom.client = c
		want := func(call wire.CallID) {
			var answer wire.Response
			frame, err := answers.ReadFrame()
			if err == nil {
				_, err = answer.Decode(frame)
			}
			if err != nil || answer.Call != call || answer.Code == wire.Stale { // With no handshake, the set counts as too new for the client.
				t.Fatalf("%s: want the answer to call %d, got that to %d: %v, %v", name, call, answer.Call, &answer.Refusal, err)
			}
		}
		for range cap(n.reads.bulk) { // The query lasts until these are left.
			n.reads.bulk.enter()
		}
		go func() {
			sent := wire.Sent{Reading: clock.Now().Add(-time.Minute), Latest: clock.Now()}
			c.takeWorkspace()
			begin(c, &wire.Request{Call: 1, Verb: wire.Get, MaxAge: shard.MaxAge, Sent: sent, Keys: call.Keys, Queries: []shard.Command{call.Append(nil, shard.RESP2)}})
			begin(c, &wire.Request{Call: 2, Verb: wire.Get, MaxAge: shard.MaxAge, Sent: sent, Keys: call.Keys})
			_ = c.leaveWorkspace()
		}()
		want(2)
		for range cap(n.reads.bulk) {
			n.reads.bulk.leave()
		}
		want(1)
		giveUp.Stop()
		there.Close()
	}
}

func TestAWaitingQueryIsChargedForItsArguments(t *testing.T) {
	const size = 1 << 20
	if got := chargeFor(&wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}, Queries: []shard.Command{make([]byte, size)}}); got < size-placeBytes {
		t.Errorf("a query of %d bytes is charged %d", size, got)
	}
}
