package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Format numbers the layout of the log's files and records.
const Format = 1

// CheckFormat refuses a log that has any file of a newer format, and changes nothing.
// It leaves every other fault to Open.
func CheckFormat(fs vfs.FS, dir string) error {
	names, _ := fs.List(dir)
	for _, name := range names {
		f, err := fs.Open(fs.PathJoin(dir, name))
		if err != nil {
			continue
		}
		_, err = readHeader(f, "")
		if f.Close(); errors.Is(err, ErrNewerFormat) {
			return fmt.Errorf("log %s: %w", dir, err)
		}
	}
	return nil
}
