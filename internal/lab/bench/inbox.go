package bench

import (
	"fmt"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// message is what is known of one row of an inbox. A row is put once, and
// deleted at most once.
type message struct {
	seeded   bool           // Stored before the load began.
	deleting bool           // A delete was sent.
	put      shard.Position // Zero until acknowledged.
	deleted  shard.Position // Likewise.
}

func (m message) stored() bool { return m.seeded || m.put != 0 }

// dueAt reports whether the row must exist at a position.
func (m message) dueAt(at shard.Position) bool {
	return m.stored() && m.put <= at && (!m.deleting || m.deleted > at)
}

// inbox follows one user's rows, which are numbered from zero.
type inbox struct {
	mu   sync.Mutex
	rows []message
}

// listed is one row of a page.
type listed struct {
	number  int
	version shard.Position
	bare    bool // The page gave no version.
}

// add numbers a new row.
func (b *inbox) add(m message) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rows = append(b.rows, m)
	return len(b.rows) - 1
}

// claim chooses a row to delete: the first that is stored, after skipping some
// of the newest. Pages then cover deleted rows.
func (b *inbox) claim(skip int) (number int, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := len(b.rows) - 1 - skip; i >= 0; i-- {
		if m := &b.rows[i]; m.stored() && !m.deleting {
			m.deleting = true
			return i, true
		}
	}
	return 0, false
}

// acked records the position of a row's put, or the second time of its delete.
func (b *inbox) acked(number int, at shard.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if m := &b.rows[number]; m.deleting {
		m.deleted = at
	} else {
		m.put = at
	}
}

// check compares a page, newest first, with the writes acknowledged so far. A
// page that is not full claims that there are no older rows.
func (b *inbox) check(page []listed, full bool, at shard.Position) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := len(b.rows) - 1; i >= 0 && (len(page) > 0 || !full); i-- {
		m := b.rows[i]
		if len(page) == 0 || page[0].number != i {
			if m.dueAt(at) {
				return fmt.Errorf("row %d is missing or out of order", i)
			}
			continue
		}
		switch version := page[0].version; {
		case m.put > at:
			return fmt.Errorf("row %d has the wrong version, since it was put at %d", i, m.put)
		case !page[0].bare && (version == 0 || version > at || (m.put != 0 && version != m.put)):
			return fmt.Errorf("row %d has the wrong version %d", i, version)
		case m.deleted != 0 && m.deleted <= at:
			return fmt.Errorf("row %d was deleted at %d", i, m.deleted)
		}
		page = page[1:]
	}
	if len(page) > 0 {
		return fmt.Errorf("row %d was never written, or is out of order", page[0].number)
	}
	return nil
}
