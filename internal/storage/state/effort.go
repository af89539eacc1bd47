package state

// A scan's effort is counted in rows. It may read spareBlocks, and one more for each row of
// its page up to mostPageBlocks, before it counts as long.
const (
	rowsPerBlock   = 64
	spareBlocks    = 64
	mostPageBlocks = 512
)

// effort notices a scan that passes many deleted rows.
type effort struct {
	left  int
	brief bool             // A long scan gives up, and what it has read is void.
	busy  func(begun bool) // Otherwise it tells Options.Busy.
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

// end returns ErrOnDisk if the scan gave up. A nil effort read no file.
func (e *effort) end() error {
	switch {
	case e == nil || e.left >= 0:
	case e.brief:
		return ErrOnDisk
	default:
		e.busy(false)
	}
	return nil
}

// openRange begins to read the disk's part of a scan. The caller holds sh.mu.
func (s *Store) openRange(sh *shardState, sc *scanner) (*reading, error) {
	blocks := spareBlocks + min(sc.room.rows, mostPageBlocks)
	sc.effort = &effort{left: blocks * rowsPerBlock, brief: sc.arena.Brief || sc.arena.MemoryOnly, busy: s.opts.Busy}
	files, err := s.disk.read(sh.pinned, search{reverse: sc.reverse, mayWait: !sc.arena.MemoryOnly, effort: sc.effort})
	if err == nil {
		files.narrowTo(sc.tag)
		files.bounds = keySpan{sc.storedKey(sc.low), sc.storedKey(sc.high)}
	}
	return files, err
}
