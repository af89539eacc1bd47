package layouts

import (
	"encoding/json"
	"slices"
	"sync"
	"weak"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// KeptChanges is how many changes a client may miss and still not need a whole layout.
const KeptChanges = 512

// History is what a node or a gateway keeps so that a new layout costs it and its routers little.
// The zero value has no changes. It is safe for concurrent use.
type History struct {
	mu      sync.Mutex
	changes []placement.Change             // The latest, in order.
	encoded weak.Pointer[[]byte]           // It is as large as the layout, and seldom asked for.
	of      weak.Pointer[placement.Layout] // Which one is encoded.
}

// Note takes the next change. Call it before anybody is given the layout that it leads to.
func (l *History) Note(change placement.Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changes = append(l.changes[max(0, len(l.changes)+1-KeptChanges):], change)
}

// Encode returns the answer to wire.Describe.
func (l *History) Encode(layout *placement.Layout) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if kept := l.encoded.Value(); kept != nil && l.of.Value() == layout {
		return *kept, nil
	}
	encoded, err := json.Marshal(layout)
	if err == nil {
		l.encoded, l.of = weak.Make(&encoded), weak.Make(layout)
	}
	return encoded, err
}

// Revise answers wire.Revise for a server whose own layout has the version newest.
func (l *History) Revise(have, newest shard.LayoutVersion, out *wire.Response) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch i := slices.IndexFunc(l.changes, func(c placement.Change) bool { return c.From == have }); {
	case i >= 0:
		out.Document, err = json.Marshal(l.changes[i:])
	case have >= newest:
		out.Document = []byte("[]")
	default:
		out.Refusal = *wire.Refuse(wire.Trimmed, "the changes since layout %d are no longer kept", have)
	}
	return err
}
