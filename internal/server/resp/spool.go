package resp

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
)

const (
	// spoolChunkBytes is how much of a spool is in memory, and how much moves at a time.
	spoolChunkBytes = 8 << 10
	maxSpoolBytes   = 64 << 20
	// maxServerSpoolBytes bounds the files of all spools.
	maxServerSpoolBytes = 2 << 30
)

var errSpoolFull = errors.New("too many bytes wait for slow clients")

// spoolFolder is where a server's spools keep their files.
type spoolFolder struct {
	dir   string
	bytes atomic.Int64
}

// spool is a queue of bytes that wait for a slow client, or for its earlier commands.
// All but the newest few are in a ring file, which has no name and is never synced.
type spool struct {
	folder *spoolFolder
	file   *os.File
	// The file holds the bytes between these counts, which start over with each file.
	taken, stored int64
	newest        []byte
}

func (s *spool) size() int { return int(s.stored-s.taken) + len(s.newest) }

// failed reports that an add has failed, and its bytes are still in memory.
func (s *spool) failed() bool { return len(s.newest) > spoolChunkBytes }

// add always keeps p. After an error it is in memory, so the caller must add no more.
func (s *spool) add(p []byte) (err error) {
	if len(s.newest)+len(p) > spoolChunkBytes {
		if err = s.store(s.newest); err == nil {
			s.newest = s.newest[:0]
			if err = s.store(p); err == nil {
				return nil
			}
		}
	}
	s.newest = append(s.newest, p...)
	return err
}

// store writes all of p to the file, or nothing that counts.
func (s *spool) store(p []byte) (err error) {
	end := s.stored + int64(len(p))
	growth := min(end, maxSpoolBytes) - min(s.stored, maxSpoolBytes)
	if end-s.taken > maxSpoolBytes || s.folder.bytes.Load()+growth > maxServerSpoolBytes {
		return errSpoolFull
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.folder.dir, "spool-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // At worst an empty file is left.
	}
	if err := aroundRing(s.file.WriteAt, p, s.stored); err != nil {
		return err
	}
	s.stored = end
	s.folder.bytes.Add(growth)
	return nil
}

// take moves the oldest bytes to p.
func (s *spool) take(p []byte) (int, error) {
	n := min(len(p), int(s.stored-s.taken))
	if n > 0 {
		if err := aroundRing(s.file.ReadAt, p[:n], s.taken); err != nil {
			return 0, fmt.Errorf("read back a slow client's bytes: %w", err)
		}
		s.taken += int64(n)
	}
	more := copy(p[n:], s.newest)
	if s.newest = s.newest[more:]; s.size() == 0 {
		s.discard()
	}
	return n + more, nil
}

func aroundRing(transfer func([]byte, int64) (int, error), p []byte, count int64) error {
	at := count % maxSpoolBytes
	n, err := transfer(p[:min(int64(len(p)), maxSpoolBytes-at)], at)
	if err == nil && n < len(p) {
		_, err = transfer(p[n:], 0)
	}
	return err
}

// discard empties the spool, which can then be used again.
func (s *spool) discard() {
	if s.file != nil {
		_ = s.file.Close()
		s.folder.bytes.Add(-min(s.stored, maxSpoolBytes))
	}
	*s = spool{folder: s.folder}
}
