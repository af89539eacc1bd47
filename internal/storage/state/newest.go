package state

import "io"

// newestChunk is large enough that a device moves it at its full rate.
const newestChunk = 1 << 20

// CacheNewestFiles reads the files that were newest at Open, up to Options.Memory of them, and returns when that is done
// or the store has closed. After a loss of power every first read of a block would otherwise go to the device by
// itself, just when all clients return. Errors are left to the readers that meet them.
func (s *Store) CacheNewestFiles() {
	d, chunk := s.disk, make([]byte, newestChunk)
	for _, name := range d.newest {
		file, err := d.fs.Open(d.fs.PathJoin(d.dir, name))
		if err != nil {
			continue // It has been compacted.
		}
		for err == nil && d.err() == nil {
			_, err = io.ReadFull(file, chunk)
		}
		_ = file.Close()
	}
}
