package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxAskers bounds the requests that wait on a copy. Each node has about one in flight.
const maxAskers = 256

// rounds carries requests for early rounds up the tree, and their answers down. However
// many reads wait below a link, it has one request in flight for a shard (F1).
type rounds struct {
	askers []asker // In order of arrival.
	// echo is the last request that was answered. It dates that node's proofs until a ping does better.
	echo     freshness.Exchange
	echoFrom shard.Member
}

// asker is a node that waits for a proof from after its request.
type asker struct {
	peer *peer.Peer
	echo wire.Echo
}

// echoes lets one echo serve all the requests that came in one frame, and are answered in one.
type echoes struct {
	sent   map[*peer.Peer]wire.Echo // The last to each, in the step of sentAt.
	sentAt shard.Instant

	heard     freshness.Exchange
	heardFrom shard.Member
}

func (e *echoes) send(a *asker, b *Branch) {
	if e.sent == nil {
		e.sent = map[*peer.Peer]wire.Echo{}
	}
	if e.sentAt != b.host.Now {
		e.sentAt = b.host.Now
		clear(e.sent)
	}
	if e.sent[a.peer] != a.echo {
		e.sent[a.peer] = a.echo
		a.peer.Send(wire.Live, b.copy.ID, &a.echo)
	}
}

// AskForProof sends a reader's demand for an early round toward the primary.
func (b *Branch) AskForProof() {
	var up *peer.Peer
	switch {
	case b.copy.IsMember():
		up = b.host.Peers.Get(b.copy.Config().Primary().Node)
	case b.parent != nil:
		up = b.parent.peer
	}
	if up != nil && up.ID != b.host.Self.Node {
		b.AskOf(up)
	}
	if b.standby.pulled {
		b.AskOf(b.standby.source.peer)
	}
}

// AskOf asks a node for a proof from after now.
func (b *Branch) AskOf(p *peer.Peer) {
	p.Send(wire.Control, b.copy.ID, &wire.WantRound{Sent: b.host.Now})
}

func (b *Branch) onWantRound(from *peer.Peer, m *wire.WantRound) {
	b.copy.Want(b.host.Now)
	if len(b.askers) == maxAskers {
		b.askers = slices.Delete(b.askers, 0, 1)
	}
	b.askers = append(b.askers, asker{from, wire.Echo{Asker: from.Boot, Sent: m.Sent, Read: b.host.Now}})
}

// answerAskers does not wait for a release. A child gets the entries that its proof needs first.
func (b *Branch) answerAskers() {
	proof, answered := b.copy.Proofs.Newest(), 0
	for ; answered < len(b.askers) && b.askers[answered].echo.Read <= proof.Date.Anchor; answered++ {
		a := &b.askers[answered]
		b.node.echoes.send(a, b)
		ch := b.childAt(a.peer)
		if ch != nil {
			ch.wants = a.echo.Read
			b.feed(ch)
		}
		if ch == nil || ch.wants != 0 {
			a.peer.SendProof(wire.Live, b.copy.ID, proof, 0, 0)
		}
	}
	b.askers = slices.Delete(b.askers, 0, answered)
}

func (b *Branch) onEcho(from *peer.Peer, m *wire.Echo) {
	if m.Asker == b.host.Self.Boot && m.Sent <= b.host.Now {
		b.node.echoes.heard, b.node.echoes.heardFrom = freshness.Exchange{Sent: m.Sent, Read: m.Read}, from.Member()
		b.takeEcho(from)
	}
}

// takeEcho takes the node's last echo if a peer sent it. An exchange is true whichever shard it was for.
func (b *Branch) takeEcho(from *peer.Peer) {
	if e := &b.node.echoes; e.heard.Sent > b.echo.Sent && e.heardFrom == from.Member() {
		b.echo, b.echoFrom = e.heard, e.heardFrom
	}
}

// Date turns the date of a peer's proof into ours (F4).
func (b *Branch) Date(from *peer.Peer, m *wire.DatedProof) freshness.Date {
	theirs := freshness.Date{Anchor: m.Anchor, At: m.Certain}
	date := from.Date(theirs)
	if e := &b.node.echoes; e.heard.Read <= theirs.Anchor {
		b.takeEcho(from)
	}
	if b.echo.Sent > date.Anchor && b.echoFrom == from.Member() && b.echo.Read <= theirs.Anchor {
		return b.echo.Date(theirs, b.host.Now)
	}
	return date
}
