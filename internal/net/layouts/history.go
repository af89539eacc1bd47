package layouts

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// KeptChanges is how many changes a client may miss and still not need a whole layout.
	KeptChanges = 512
	// keepEncodedFor lets a crowd share one encoding of the layout. That is as large as the layout, and otherwise seldom asked for.
	keepEncodedFor = 5 * time.Second
)

// History is what a node or a gateway keeps so that a new layout costs it and its routers little. However many
// ask, it encodes each change once. The zero value has no changes. It is safe for concurrent use.
type History struct {
	mu      sync.Mutex
	changes []encodedChange // The latest, in order.

	encoding sync.Mutex // Apart from mu, so that questions for changes never wait for a whole layout.
	encoded  []byte
	of       *placement.Layout // Which one is encoded, or nil.
}

type encodedChange struct {
	from   shard.LayoutVersion
	encode func() ([]byte, error) // It does the work at its first call.
}

// Note takes the next change. Call it before anybody is given the layout that it leads to.
func (l *History) Note(change placement.Change) {
	next := encodedChange{change.From, sync.OnceValues(func() ([]byte, error) { return json.Marshal(change) })}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changes = append(l.changes[max(0, len(l.changes)+1-KeptChanges):], next)
}

// Encode returns the answer to wire.Describe, which the caller must not change.
func (l *History) Encode(layout *placement.Layout) ([]byte, error) {
	l.encoding.Lock()
	defer l.encoding.Unlock()
	if l.of == layout {
		return l.encoded, nil
	}
	encoded, err := json.Marshal(layout)
	if err != nil {
		return nil, err
	}
	l.encoded, l.of = encoded, layout
	time.AfterFunc(keepEncodedFor, func() {
		l.encoding.Lock()
		defer l.encoding.Unlock()
		if l.of == layout {
			l.encoded, l.of = nil, nil
		}
	})
	return encoded, nil
}

// Revise answers wire.Revise for a server whose own layout has the version newest.
func (l *History) Revise(have, newest shard.LayoutVersion, out *wire.Response) (err error) {
	switch missed := l.since(have); {
	case len(missed) > 0:
		out.Document, err = join(missed)
	case have >= newest:
		out.Document = []byte("[]")
	default:
		out.Refusal = *wire.Refuse(wire.Trimmed, "the changes since layout %d are no longer kept", have)
	}
	return err
}

// since returns the changes that follow a version. Note only appends, so they stay as they are.
func (l *History) since(have shard.LayoutVersion) []encodedChange {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.changes, func(c encodedChange) bool { return c.from == have }); i >= 0 {
		return l.changes[i:]
	}
	return nil
}

// join returns the changes as a JSON array.
func join(changes []encodedChange) (_ []byte, err error) {
	parts := make([][]byte, len(changes))
	for i, change := range changes {
		if parts[i], err = change.encode(); err != nil {
			return nil, err
		}
	}
	return slices.Concat([]byte("["), bytes.Join(parts, []byte(",")), []byte("]")), nil
}
