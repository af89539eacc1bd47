package gateway

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// keptAnswerBytes is the largest buffer that is used again.
const keptAnswerBytes = 256 << 10

var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

// answers gives each Go client one frame for all the answers of a round.
type answers struct {
	filled route.Answered[*outbox]
	rounds *rounds
}

func newAnswers() *answers {
	a := new(answers)
	a.rounds = newRounds(a.sendAll)
	return a
}

// outbox is one client's next frame.
type outbox struct {
	conn  *link.Conn
	level shard.Level // The newest that the client supports.
	mu    sync.Mutex
	frame *[]byte // Nil while it is empty.
}

// add never blocks. A flush must follow.
func (a *answers) add(o *outbox, response *wire.Response) {
	o.mu.Lock()
	if wire.NeedsOwnFrame(response.Entries) {
		o.send()
	}
	first := o.frame == nil
	if first {
		o.frame = spareFrames.Get().(*[]byte)
	}
	if *o.frame = response.Suit(o.level).Append(*o.frame); len(*o.frame) >= wire.FullFrameBytes {
		o.send()
	}
	o.mu.Unlock()
	if first {
		a.filled.Add(o)
	}
}

// flush sends the answers at the end of the round.
func (a *answers) flush() { a.rounds.open() }

func (a *answers) sendAll() {
	a.filled.Flush(func(o *outbox) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.send()
	})
}

func (o *outbox) send() {
	if o.frame == nil {
		return
	}
	if o.conn.Send(*o.frame) != nil {
		o.conn.Close() // The client would wait for answers that are lost.
	}
	if *o.frame = (*o.frame)[:0]; cap(*o.frame) <= keptAnswerBytes {
		spareFrames.Put(o.frame)
	}
	o.frame = nil
}
