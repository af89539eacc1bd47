package gateway

import (
	"encoding/json"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/layouts"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// toldLayouts answers Go clients' questions about the router's layout. Each answer is encoded once for all of them.
type toldLayouts struct {
	router  *route.Router
	history layouts.History

	mu      sync.Mutex
	newest  *placement.Layout      // That a client has been told of.
	outline func() ([]byte, error) // Of that one.
}

func newToldLayouts(router *route.Router) *toldLayouts {
	t := &toldLayouts{router: router}
	t.take(router.Layout())
	return t
}

func (t *toldLayouts) take(layout *placement.Layout) {
	t.newest = layout
	t.outline = sync.OnceValues(func() ([]byte, error) { return json.Marshal(layouts.OutlineOf(layout, t.router.Region())) })
}

// current returns the router's layout, once the change to it has been noted.
func (t *toldLayouts) current() (_ *placement.Layout, outline func() ([]byte, error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if layout := t.router.Layout(); layout != t.newest {
		t.history.Note(placement.Diff(t.newest, layout))
		t.take(layout)
	}
	return t.newest, t.outline
}

// answer is for Describe, and the verbs that revise a layout or an outline.
func (t *toldLayouts) answer(verb wire.Verb, have shard.LayoutVersion, out *wire.Response) (err error) {
	switch layout, outline := t.current(); {
	case verb == wire.Describe:
		out.Document, err = t.history.Encode(layout)
	case !verb.IsOutline():
		err = t.history.Revise(have, layout.Version, out)
	case have == 0 || have < layout.Version:
		out.Document, err = outline()
	}
	return err
}
