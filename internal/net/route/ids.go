package route

import (
	"crypto/rand"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// IDs names the writes of one sender, and tells each shard which of them have ended (W2). It is safe for concurrent use.
// The ids of a shard count upward, since a primary remembers those in a tenth of the memory that random ones take.
type IDs struct {
	sender shard.Sender
	shards []serials
	level  func() shard.Level
}

// serials are those of one shard. It counts the open writes in two generations, and needs no list of them.
// The price is that a write may be reported one generation after it has ended.
type serials struct {
	mu sync.Mutex
	// ended <= olderEnd <= last. No write up to ended is open.
	ended, olderEnd, last shard.Serial
	// The open writes up to olderEnd, and those after it.
	older, newer int32
}

// NewIDs returns a sender that no other shares ids with. level returns the cluster's, as far as it is known.
func NewIDs(shards int, level func() shard.Level) *IDs {
	const bitsForAShard = 48
	var random shard.RequestID
	_, _ = rand.Read(random[:]) // Never fails.
	ids := &IDs{sender: random.Sender(), shards: make([]serials, shards), level: level}
	for i := range ids.shards {
		first := random.Serial()/2 + shard.Serial(i)<<bitsForAShard // The sum cannot overflow.
		ids.shards[i] = serials{ended: first, olderEnd: first, last: first}
	}
	return ids
}

// Open gives a write to a shard its ID and its Answered. The caller must call Close once it needs the outcome no more.
func (ids *IDs) Open(id shard.ID, w *shard.Write) {
	s := &ids.shards[id]
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.older == 0 && s.ended < s.last {
		s.ended, s.olderEnd = s.olderEnd, s.last
		s.older, s.newer = s.newer, 0
	}
	s.last++
	s.newer++
	w.ID = shard.CountedID(ids.sender, s.last)
	if ids.level() >= shard.Level5 {
		w.Answered = shard.Answered(s.last - s.ended)
	}
}

// Close lets the shard drop a write's outcome. A repeat of the write is still never applied twice.
func (ids *IDs) Close(id shard.ID, request shard.RequestID) {
	s := &ids.shards[id]
	s.mu.Lock()
	defer s.mu.Unlock()
	if request.Serial() <= s.olderEnd {
		s.older--
	} else {
		s.newer--
	}
}
