package peer

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const patience = 500 * time.Millisecond

// end is one node of a pair. Its frames wait until the test passes them on.
type end struct {
	Local
	table  *Table
	other  *Peer
	frames [][]byte
}

func newEnd(self, other shard.NodeID, boot shard.BootID, now time.Duration) *end {
	e := &end{Local: Local{Self: shard.Member{Node: self, Boot: boot}, Now: shard.Instant(now), AwokeAt: shard.Instant(now)}}
	e.table = NewTable(&e.Local, e)
	e.other = e.table.Get(other)
	return e
}

func (e *end) Send(_ shard.NodeID, _ wire.Lane, frame []byte) {
	e.frames = append(e.frames, slices.Clone(frame))
}

func (*end) Backlog(shard.NodeID, wire.Lane) int { return 0 }

func (e *end) deliver(to *end) {
	e.table.Flush()
	for _, frame := range e.frames {
		d := wire.NewDecoder(frame)
		to.other.Heard(d.From)
		for _, m := d.Next(); m != nil; _, m = d.Next() {
			switch m := m.(type) {
			case *wire.Ping:
				to.other.OnPing(m)
			case *wire.Pong:
				to.other.OnPong(m)
			}
		}
	}
	e.frames = nil
}

type pair struct{ a, b *end }

func newPair() *pair { return &pair{newEnd("a", "b", 1, time.Hour), newEnd("b", "a", 2, 99*time.Hour)} }

func (p *pair) pass(d time.Duration) { p.a.Now, p.b.Now = p.a.Now.Add(d), p.b.Now.Add(d) }

// ping has a ping b, with this delay each way.
func (p *pair) ping(delay time.Duration) {
	p.a.other.Ping()
	p.pass(delay)
	p.a.deliver(p.b)
	p.pass(delay)
	p.b.deliver(p.a)
}

func expect(t *testing.T, holds bool, claim string) {
	t.Helper()
	if !holds {
		t.Errorf("expected that %s", claim)
	}
}

func TestAPingMeasuresTheLinkAndRelatesTheClocks(t *testing.T) {
	p := newPair()
	b := p.a.other
	expect(t, !b.Answers(time.Second) && b.Translate(p.b.Now) == 0, "nothing is known before a ping")
	p.ping(10 * time.Millisecond)
	p.ping(40 * time.Millisecond)
	expect(t, b.Answers(time.Second), "b answers")
	expect(t, b.RoundTrip() == 20*time.Millisecond && b.Allowance() > b.RoundTrip(), "a slow answer counts as jitter")
	age := p.a.Now.Sub(b.Translate(p.b.Now))
	expect(t, age >= 10*time.Millisecond && age < 11*time.Millisecond, "b's time comes out one delay too old")
}

func TestSilenceCountsFromTheFirstUnansweredPingOrFromWaking(t *testing.T) {
	p := newPair()
	b := p.a.other
	p.ping(time.Millisecond)
	p.pass(time.Second)
	expect(t, !b.Lost(patience), "a peer that was not asked is not lost")
	b.Ping()
	p.pass(patience)
	b.Ping()
	expect(t, !b.Lost(patience), "the link's allowance is added")
	p.pass(10 * time.Millisecond)
	expect(t, b.Lost(patience), "b is lost")
	p.b.other.Ping()
	p.b.deliver(p.a)
	expect(t, b.Lost(patience), "hearing b does not show that it hears us")
	p.a.AwokeAt = p.a.Now
	expect(t, !b.Lost(patience), "a node that was paused listens before it accuses")
}

func TestOnlyALaterPingClearsAClosedConnection(t *testing.T) {
	p := newPair()
	b := p.a.other
	b.Closed()
	expect(t, !b.Down(), "a peer that may still be starting is excused")
	p.ping(time.Millisecond)
	b.Ping()
	p.a.deliver(p.b)
	p.pass(time.Millisecond)
	b.Closed()
	p.b.deliver(p.a)
	expect(t, b.Down() && !b.Answers(time.Second), "an answer to an earlier ping clears nothing")
	p.ping(time.Millisecond)
	expect(t, !b.Down(), "b is up again")
}

func TestANewBootIsAStranger(t *testing.T) {
	p := newPair()
	b := p.a.other
	p.b.Leaving = true
	p.ping(time.Millisecond)
	expect(t, b.Leaving() && !b.Answers(time.Second), "b is leaving")
	since := p.a.Now
	p.b = newEnd("b", "a", 3, 200*time.Hour)
	p.b.other.Ping()
	p.b.deliver(p.a)
	expect(t, !b.Leaving() && b.Translate(p.b.Now) == 0, "the old boot's state and clock are dropped")
	expect(t, !b.Replaced(2, since), "a frame alone may be an old one")
	p.ping(time.Millisecond)
	expect(t, b.Replaced(2, since) && !b.Replaced(3, since), "boot 3 has replaced boot 2")
}

func TestAPongForAnEarlierBootIsIgnored(t *testing.T) {
	p := newPair()
	p.a.other.Ping()
	p.a.deliver(p.b)
	p.a = newEnd("a", "b", 4, 2*time.Hour)
	p.b.deliver(p.a)
	expect(t, !p.a.other.Answers(time.Second) && p.a.other.Translate(p.b.Now) == 0, "the pong proves nothing")
}

func TestAStepSendsOneFrameForEachLane(t *testing.T) {
	a := newPair().a
	for id := range shard.ID(100) {
		a.other.Ping()
		a.other.Send(wire.Live, id, &wire.WantRound{})
	}
	expect(t, len(a.frames) == 0 && a.other.Backlog(wire.Live) > 0, "messages wait for the flush")
	a.table.Flush()
	expect(t, len(a.frames) == 2 && len(a.frames[wire.Control]) < 20, "one ping and one frame of messages go out")
}

func TestOnlyARunOfLateAnswersMakesALinkSluggish(t *testing.T) {
	p := newPair()
	p.ping(time.Millisecond)
	p.ping(2 * time.Second)
	expect(t, !p.a.other.Sluggish(0) && !p.a.other.Prompt(), "one stall is no run")
	expect(t, p.a.other.Healing(), "its end is noticed")
	for range 30 { // Each answer takes a second, and they come 100 ms apart.
		p.pass(100 * time.Millisecond)
		p.a.other.OnPong(&wire.Pong{Asker: p.a.Self.Boot, Sent: p.a.Now.Add(-time.Second), Read: p.b.Now})
	}
	expect(t, p.a.other.Sluggish(0) && !p.a.other.Healing(), "a run of them is sluggish")
	expect(t, !p.a.other.Sluggish(p.a.Now.Add(-patience)), "only what came since a time counts")
	p.ping(time.Millisecond)
	expect(t, !p.a.other.Sluggish(0) && p.a.other.Prompt(), "one prompt answer ends it")
}

func TestAPeerIsNotLostOnOldEvidence(t *testing.T) {
	p := newPair()
	b := p.a.other
	p.ping(time.Millisecond)
	b.Ping()
	b.Closed()
	p.pass(time.Second)
	expect(t, b.Lost(patience), "b is lost")
	p.pass(time.Minute)
	expect(t, !b.Lost(patience), "a peer that nobody has asked since may be back")
	p.a.Paused += time.Minute
	expect(t, b.Lost(patience), "a late step of this node forgets nothing")
}

func TestAPeerIsNotLeavingOnOldEvidence(t *testing.T) {
	p := newPair()
	p.b.Leaving = true
	p.ping(time.Millisecond)
	expect(t, p.a.other.Leaving(), "b is leaving")
	p.pass(10 * time.Second)
	expect(t, !p.a.other.Leaving(), "it may have restarted since")
}

func TestJitterAndSlackTogetherKeepToTheBoundOfSlack(t *testing.T) {
	p := newPair()
	b := p.a.other
	p.ping(time.Millisecond)
	for range 10 {
		p.ping(200 * time.Millisecond)
	}
	b.Ping()
	p.pass(patience + b.RoundTrip() + maxSlack)
	b.Ping()
	expect(t, !b.Lost(patience), "b gets all of the slack")
	p.pass(time.Millisecond)
	expect(t, b.Lost(patience) && b.Failed(patience, p.a.AwokeAt), "b gets no more")
}

func TestALostPingDoesNotProlongTheSpellAfterAStop(t *testing.T) {
	for name, lost := range map[string]bool{"lost": true, "late": false} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			b, since := p.a.other, p.a.Now
			p.ping(time.Millisecond)
			p.a.table.Late(time.Second)
			b.Ping()
			if p.a.table.Flush(); lost {
				p.a.frames = nil
			}
			p.pass(10 * time.Second)
			p.ping(time.Millisecond)
			expect(t, b.SharesLoad(since) != lost, "only a late answer shows that the backlog lasts")
		})
	}
}

func TestABurstLeavesInFramesThatEachHopCanPassOn(t *testing.T) {
	const messages, messageBytes = 200, 4 << 10
	for lane, most := range map[wire.Lane]int{wire.Live: 64 << 10, wire.Bulk: wire.FullFrameBytes} {
		e := newEnd("a", "b", 1, time.Hour)
		for id := range shard.ID(messages) {
			e.other.Send(lane, id, &wire.Padding{Bytes: make([]byte, messageBytes)})
		}
		e.table.Flush()
		var due shard.ID
		for _, frame := range e.frames {
			if len(frame) > most {
				t.Fatalf("lane %d has a frame of %d bytes", lane, len(frame))
			}
			d := wire.NewDecoder(frame)
			for id, m := d.Next(); m != nil && id == due; id, m = d.Next() {
				due++
			}
		}
		if due != messages || lane == wire.Bulk && len(e.frames) != 1 {
			t.Errorf("lane %d brought %d messages in order, in %d frames", lane, due, len(e.frames))
		}
	}
}
