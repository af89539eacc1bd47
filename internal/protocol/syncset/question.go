package syncset

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// question is something that a copy asks of other nodes until they answer: a claim, an inquiry or a canvass.
// Each node is asked at once. Repeats wait for this node's next beat, so all its shards share them.
type question struct {
	askedAt map[shard.NodeID]shard.Instant // When each was first asked.
	beat    shard.Instant                  // Of the last repeats.
}

// beat is when a node's copies repeat their questions.
type beat struct {
	at    shard.Instant
	count int
}

func (b *beat) tick(now shard.Instant) {
	if now.Sub(b.at) >= resendEvery-Tick/2 {
		b.at, b.count = now, b.count+1
	}
}

// onBeat reports that this step is one in which to repeat questions.
func (s *Set) onBeat() bool { return s.node.beat.at == s.host.Now }

// ask puts a question to those of some nodes that it is still open for.
func (s *Set) ask(q *question, nodes []shard.NodeID, open func(shard.NodeID) bool, m wire.Message) {
	now := s.host.Now
	repeats := s.onBeat() && q.beat != now
	if repeats {
		q.beat = now
	}
	if q.askedAt == nil {
		q.askedAt = make(map[shard.NodeID]shard.Instant, len(nodes))
	}
	for _, node := range nodes {
		switch first, asked := q.askedAt[node]; {
		case asked && (!repeats || now.Sub(first) < resendEvery/2), node == s.host.Self.Node, !open(node):
		case asked:
			s.host.Peers.Get(node).AskAgain(s.copy.ID, m, first, resendEvery)
		default:
			q.askedAt[node] = now
			s.host.Peers.Get(node).Ask(s.copy.ID, m)
		}
	}
}

// due reports that the question is new, or has yet to be repeated on this beat.
func (q *question) due(s *Set) bool { return q.askedAt == nil || s.onBeat() && q.beat != s.host.Now }
