package migrate

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

const chunkBytes = 256 << 10

// namelessFile returns a file that no crash leaves behind.
func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "cascade-import-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a folder with room for the source's snapshot", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// spool is a pipe through a file, so its writer never waits for its reader.
type spool struct {
	file  *os.File
	grown chan struct{}
	done  <-chan struct{} // Ends a Read.

	mu         sync.Mutex
	start, end int64
}

func (s *spool) add(p []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.start == s.end {
		s.start, s.end = 0, 0
	}
	n, err := s.file.WriteAt(p, s.end)
	s.end += int64(n)
	select {
	case s.grown <- struct{}{}:
	default:
	}
	return err
}

func (s *spool) Read(p []byte) (int, error) {
	for {
		s.mu.Lock()
		n, err := s.file.ReadAt(p[:min(int64(len(p)), s.end-s.start)], s.start)
		s.start += int64(n)
		if s.mu.Unlock(); n > 0 || err != nil {
			return n, err
		}
		select {
		case <-s.grown:
		case <-s.done:
			return 0, io.EOF
		}
	}
}
