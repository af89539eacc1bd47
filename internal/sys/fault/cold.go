package fault

import (
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open applies Rules.ReadDelay to Pebble's tables. A file that is read in order
// is spared, since the kernel would read ahead of it.
func (d *disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	table := strings.HasSuffix(name, ".sst")
	if err == nil && !table && d.in.Rules().BadFile == d.PathBase(name) {
		return unreadableFile{badFile{f, d.in, name}}, nil
	}
	if err != nil || !table || slices.Contains(opts, vfs.SequentialReadsOption) {
		return f, err
	}
	return coldFile{badFile{f, d.in, name}, d.in}, nil
}

// ReadAt applies Rules.LogReadDelay. Only the log reads from the files that it writes.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(f.in.Rules().LogReadDelay)
	return f.File.ReadAt(p, offset)
}

type coldFile struct {
	vfs.File
	in *Injector
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(f.in.Rules().ReadDelay)
	return f.File.ReadAt(p, offset)
}

// Fd hides the descriptor while reads are delayed or fail, as it would be a way around the rule.
func (f coldFile) Fd() uintptr {
	if rules := f.in.Rules(); rules.ReadDelay > 0 || rules.BadFile != "" {
		return vfs.InvalidFd
	}
	return f.File.Fd()
}
