package device

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrBadSector reports a place that fails every read, on a device that serves others meanwhile.
var ErrBadSector = errors.New("the disk has a bad sector")

// A page is bad once it has failed so many more reads, each after a pause and a read that works.
const (
	proofReads = 3
	proofPause = 300 * time.Millisecond
)

// spoiled stands in for a bad page. Zeros would look like a write that never finished.
var spoiled = bytes.Repeat([]byte{0xba}, pageBytes)

// Sectors is a file system that tells a bad sector from a device that fails. It never writes.
type Sectors struct {
	vfs.FS
	// Spoil makes a bad sector read as wrong bytes, which the reader's checksums then take
	// for damage. Otherwise the read fails with ErrBadSector.
	Spoil atomic.Bool

	sound []string
	bad   sync.Map // Of filePage: those that need no second proof.
}

type filePage struct {
	name   string
	number int64
}

// CheckSectors wraps fs. The device counts as working while it can read one of the files named sound.
func CheckSectors(fs vfs.FS, sound ...string) *Sectors { return &Sectors{FS: fs, sound: sound} }

// BadFiles returns those in which a bad sector has been found.
func (s *Sectors) BadFiles() (names []string) {
	for page := range s.bad.Range {
		names = append(names, page.(filePage).name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Sectors) deviceWorks() bool {
	return slices.ContainsFunc(s.sound, func(name string) bool { return Reads(s.FS, name) })
}

// Open implements vfs.FS.
func (s *Sectors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.Open(name, opts...)
	return s.wrap(name, f, err)
}

// OpenReadWrite implements vfs.FS.
func (s *Sectors) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.OpenReadWrite(name, category, opts...)
	return s.wrap(name, f, err)
}

// Unwrap implements vfs.FS.
func (s *Sectors) Unwrap() vfs.FS { return s.FS }

func (s *Sectors) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &checkedFile{File: f, fs: s, name: name}, nil
}

// Reads reports whether the device reads the start of a file.
func Reads(fs vfs.FS, name string) bool {
	f, err := OpenUncached(fs, name)
	if err != nil {
		return false
	}
	_, err = f.ReadAt(make([]byte, 1), 0)
	return errors.Join(err, f.Close()) == nil
}

type checkedFile struct {
	vfs.File
	fs   *Sectors
	name string
	read int64 // By Read.
}

func (f *checkedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.read)
	if f.read += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	info, statErr := f.Stat()
	if statErr != nil {
		return n, err
	}
	for err = nil; n < len(p) && err == nil; {
		at, got := offset+int64(n), 0
		if at >= info.Size() { // Or a file that fails every read would have no end.
			return n, io.EOF
		}
		got, err = f.readInPage(p[n:min(len(p), n+int(min(pageBytes-at%pageBytes, info.Size()-at)))], at)
		n += got
	}
	return n, err
}

func (f *checkedFile) readInPage(p []byte, offset int64) (int, error) {
	page := filePage{f.name, offset / pageBytes}
	_, proved := f.fs.bad.Load(page)
	n, err := f.File.ReadAt(p, offset)
	reads, pause := proofReads, proofPause
	if _, follows := f.fs.bad.Load(filePage{f.name, page.number - 1}); follows {
		reads, pause = 1, 0 // The fault has been shown to last, and this only finds how far it reaches.
	}
	for try := 0; try < reads && !proved && errors.Is(err, syscall.EIO); try++ {
		if time.Sleep(pause); !f.fs.deviceWorks() {
			return n, err
		}
		n, err = f.File.ReadAt(p, offset)
	}
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	if f.fs.bad.Store(page, true); f.fs.Spoil.Load() {
		return copy(p, spoiled), nil
	}
	return n, fmt.Errorf("%w, at byte %d: %w", ErrBadSector, offset, err)
}
