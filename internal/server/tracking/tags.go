package tracking

import "github.com/cascade-kv/cascade/internal/shard"

// tagIndex has the first of a feed's entries for each tag, so that the deletion of a tag costs only its own keys.
type tagIndex map[string]*entry

func (e *entry) tag() string { return string(shard.Tag([]byte(e.key))) }

func (x tagIndex) add(e *entry) {
	tag := e.tag()
	if tag == "" {
		return
	}
	e.next, x[tag] = x[tag], e
	if e.next != nil {
		e.next.previous = e
	}
}

func (x tagIndex) remove(e *entry) {
	switch {
	case e.previous != nil:
		e.previous.next = e.next
	case e.next != nil:
		x[e.tag()] = e.next
	default:
		delete(x, e.tag())
	}
	if e.next != nil {
		e.next.previous = e.previous
	}
	e.previous, e.next = nil, nil
}
