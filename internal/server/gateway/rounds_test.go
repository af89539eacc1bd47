package gateway

import (
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// strandedClient returns a gateway's end of a connection, and the client's. The gateway's only node never answers.
func strandedClient(t *testing.T) (*goClient, *link.Conn) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	home := placement.Home{Members: []shard.NodeID{"n0"}}
	router := route.New(&placement.Layout{
		Nodes: []placement.Node{{ID: "n0", Addr: silent.Addr().String()}}, Groups: []placement.Group{{Nodes: home.Members}}, Homes: []placement.Home{home, home},
	}, route.Options{})
	near, far := net.Pipe()
	t.Cleanup(func() {
		router.Close()
		_, _ = silent.Close(), far.Close()
	})
	g := &gateway{metrics: newMetrics(), answers: newAnswers()}
	c := &goClient{goClients: g.newGoClients(router, nil, nil), conn: link.NewConn(near), rights: g.access.callers.RightsOf("")}
	c.outbox.conn = c.conn
	return c, link.NewConn(far)
}

// frameOf numbers the requests from 1.
func frameOf(verbs ...wire.Verb) (frame []byte) {
	for i, verb := range verbs {
		req := request(verb, healthy)
		req.Call = wire.CallID(i + 1)
		frame = req.Append(frame)
	}
	return frame
}

func nextAnswers(t *testing.T, conn *link.Conn) (answers []wire.Response) {
	frame, err := conn.ReadFrame()
	for err == nil && len(frame) > 0 {
		answers = append(answers, wire.Response{})
		frame, err = answers[len(answers)-1].Decode(frame)
	}
	if err != nil {
		t.Fatal(err)
	}
	return answers
}

// lengthen opens a round that has lasted for some time, and that began with some strain.
func (r *rounds) lengthen(age, strain time.Duration) {
	began := clock.Now().Add(-age)
	r.began.Store(int64(began))
	r.rested.Store(int64(began.Add(strain)))
}

func TestAPauseRefusesNothingAndALastingOverloadDoes(t *testing.T) {
	c, client := strandedClient(t)
	rounds := c.answers.rounds
	// The first read of a turn goes on, and so does a feed. The gateway answers Revise itself.
	var strain time.Duration
	for _, want := range [][]wire.CallID{nil, {2, 4}} {
		rounds.lengthen(time.Minute, strain)
		if err := c.takeTurn(frameOf(wire.Get, wire.Get, wire.Listen, wire.Get, wire.Revise)); err != nil {
			t.Fatal(err)
		}
		ending := clock.Now()
		rounds.end()
		strain = rounds.strain(ending) // The next round follows at once, however long the test takes.
		var refused []wire.CallID
		for _, answer := range nextAnswers(t, client) {
			if answer.Refusal == route.GatewayBusy {
				refused = append(refused, answer.Call)
			} else if answer.Verb != wire.Revise || answer.Code != wire.OK {
				t.Errorf("call %d got %v", answer.Call, answer.Refusal)
			}
		}
		if !slices.Equal(refused, want) {
			t.Errorf("refused the calls %v, want %v", refused, want)
		}
	}
	if rounds.overloaded(clock.Now()) {
		t.Error("the gateway refuses with no round open")
	}
	rounds.lengthen(time.Minute, rounds.strain(clock.Now().Add(2*toleratedStrain)))
	if rounds.overloaded(clock.Now()) {
		t.Error("the gateway still refuses after a rest")
	}
}

func TestAnswersWaitForTheClientsThatAreInLine(t *testing.T) {
	finished := make(chan struct{}, 2)
	r := newRounds(func() { finished <- struct{}{} })
	for range cap(r.turns) {
		r.beginTurn()
	}
	served := make(chan struct{})
	go func() {
		r.beginTurn()
		close(served)
	}()
	eventually(t, "a client waited", func() bool { return r.waiting.Load() == 1 })
	r.open()
	r.open()
	if len(finished) > 0 {
		t.Error("the round ended before a client that waits had had its turn")
	}
	r.endTurn()
	r.endTurn()
	<-served
	<-finished
	if len(finished) > 0 {
		t.Error("one round ended twice")
	}
}

func TestQuestionsForAFreshLayoutShareOneCall(t *testing.T) {
	const questions = 4000
	c, client := strandedClient(t)
	before := runtime.NumGoroutine()
	if err := c.takeTurn(frameOf(slices.Repeat([]wire.Verb{wire.ReviseAfresh}, questions)...)); err != nil {
		t.Fatal(err)
	}
	if more := runtime.NumGoroutine() - before; more > questions/4 {
		t.Errorf("%d questions wait on %d goroutines", questions, more)
	}
	c.router.Close()
	for answered := 0; answered < questions; {
		for _, answer := range nextAnswers(t, client) {
			if answered++; answer.Code == wire.OK {
				t.Fatal("the gateway vouched for a layout although no node had answered")
			}
		}
	}
}
