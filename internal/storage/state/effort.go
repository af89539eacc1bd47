package state

import "errors"

// A scan's effort is counted in rows. It may read spareBlocks, and one more for each row of
// its page up to mostPageBlocks, before it counts as long.
const (
	rowsPerBlock   = 64
	spareBlocks    = 64
	mostPageBlocks = 512
)

// rowsIn returns how many rows a deleted one counts as. Only the key of a long member is more than one.
func rowsIn(key []byte) int {
	const bytesPerRow = 4 << 10
	return 1 + len(key)/bytesPerRow
}

// effort notices a scan that passes many deleted rows.
type effort struct {
	left  int
	brief bool             // A long scan gives up, and what it has read is void.
	busy  func(begun bool) // Otherwise it tells Options.Busy.

	passed  func(rows int) bool // See shard.Walk. It may be nil.
	stopped bool                // It has returned false.
}

// errStopped ends a scan whose caller wants no more of it.
var errStopped = errors.New("the scan has passed too many deleted rows")

// pass charges the caller for a deleted or hidden row, and reports whether the scan may go on. No lock may be held.
func (e *effort) pass(key []byte) bool {
	if e == nil || e.passed == nil {
		return true
	}
	e.stopped = e.stopped || !e.passed(rowsIn(key))
	return !e.stopped
}

// spend reports whether the scan may go on.
func (e *effort) spend(rows int) bool {
	if e.left >= 0 {
		if e.left -= rows; e.left < 0 && !e.brief {
			e.busy(true)
		}
	}
	return !e.gaveUp()
}

func (e *effort) gaveUp() bool { return e.brief && e.left < 0 }

// end returns errStopped, or ErrOnDisk if the scan gave up. A nil effort read no file.
func (e *effort) end() error {
	if e == nil {
		return nil
	}
	if e.left < 0 && !e.brief {
		e.busy(false)
	}
	switch {
	case e.stopped:
		return errStopped
	case e.gaveUp():
		return ErrOnDisk
	}
	return nil
}

// openRange begins to read the disk's part of a scan. The caller holds sh.mu.
func (s *Store) openRange(sh *shardState, sc *scanner) (*reading, error) {
	blocks := spareBlocks + min(sc.room.rows, mostPageBlocks)
	sc.effort = &effort{left: blocks * rowsPerBlock, brief: sc.arena.Brief || sc.arena.MemoryOnly, busy: s.opts.Busy, passed: sc.passed}
	files, err := s.disk.read(sh.pinned, search{reverse: sc.reverse, mayWait: !sc.arena.MemoryOnly, effort: sc.effort})
	if err == nil {
		files.narrowTo(sc.tag)
		files.bounds = keySpan{sc.storedKey(sc.low), sc.storedKey(sc.high)}
	}
	return files, err
}
