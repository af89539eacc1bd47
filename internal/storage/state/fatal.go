package state

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble ends the process when it cannot write its manifest, and panics when it
// cannot sync a folder after moving a marker. The node must instead hear of it
// and stop in order. So the goroutine that would do either is parked for good,
// and each call that could meet one goes through guard.

// halt fails the disk, and never returns.
func (d *disk) halt(err error) {
	_ = d.fail(fmt.Errorf("the state engine stopped: %w", err))
	d.wedge.Do(func() { close(d.wedged) })
	select {}
}

// guard makes a call into Pebble that might never return.
func (d *disk) guard(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-d.wedged:
		return d.err()
	}
}

type pebbleLogger struct{ disk *disk }

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Errorf(format string, args ...any) {
	slog.Warn("state engine: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			l.disk.halt(cause)
		}
	}
	l.disk.halt(fmt.Errorf(format, args...))
}

// dirGuardFS halts the disk when a folder cannot be synced.
type dirGuardFS struct {
	vfs.FS
	disk *disk
}

func (fs dirGuardFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDir{dir, fs.disk}, nil
}

func (fs dirGuardFS) Unwrap() vfs.FS { return fs.FS }

type guardedDir struct {
	vfs.File
	disk *disk
}

func (d guardedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.disk.halt(err)
	}
	return nil
}
