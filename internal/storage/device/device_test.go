package device

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func randomFile(t *testing.T, size int) (name string, data []byte) {
	name, data = filepath.Join(t.TempDir(), "file"), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	check(t, os.WriteFile(name, data, 0o600))
	return name, data
}

func TestAnUncachedFileReadsLikeAnyOther(t *testing.T) {
	name, data := randomFile(t, 3*maxBufferBytes+77)
	f, err := OpenUncached(vfs.Default, name)
	check(t, err)
	defer f.Close()
	r, offset := rand.New(rand.NewPCG(1, 1)), int64(0)
	for range 500 {
		if r.IntN(4) == 0 {
			offset = r.Int64N(int64(len(data)) + pageBytes)
		}
		size := 1 + r.IntN(1<<r.IntN(20))
		got, want := make([]byte, size), make([]byte, size)
		n, err := f.ReadAt(got, offset)
		wantN, wantErr := bytes.NewReader(data).ReadAt(want, offset)
		if n != wantN || !errors.Is(err, wantErr) || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes at %d: got %d and %v, want %d and %v", size, offset, n, err, wantN, wantErr)
		}
		offset += int64(n)
	}
}

func TestOnlyALastingFailureOfOnePlaceIsABadSector(t *testing.T) {
	sound, _ := randomFile(t, 10)
	name, data := randomFile(t, 3*pageBytes)
	for _, c := range []struct {
		name        string
		failures    int
		wholeDevice bool
		spoil       bool
		want        []byte
		bad         bool
	}{
		{name: "passing", failures: proofReads + 1, spoil: true, want: data},
		{name: "the whole device", failures: 100, wholeDevice: true, spoil: true},
		{name: "reported", failures: 100, bad: true},
		{name: "spoiled", failures: 100, spoil: true, want: append(bytes.Clone(spoiled), data[pageBytes:]...)},
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := CheckSectors(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && (c.wholeDevice || op.Path == name && op.Offset < pageBytes) && c.failures > 0 {
					c.failures--
					return syscall.EIO
				}
				return nil
			})), sound)
			fs.Spoil.Store(c.spoil)
			f, err := fs.Open(name)
			check(t, err)
			defer f.Close()
			got, err := io.ReadAll(f)
			if !bytes.Equal(got, c.want) || errors.Is(err, syscall.EIO) != (c.want == nil) || errors.Is(err, ErrBadSector) != c.bad {
				t.Errorf("%s: got %d bytes and %v", c.name, len(got), err)
			}
		})
	}
}

func TestALongBadStretchIsProvedOnce(t *testing.T) {
	const pages = 2048
	sound, _ := randomFile(t, 10)
	name, _ := randomFile(t, pages*pageBytes)
	for _, soundReads := range []int{math.MaxInt, pages / 2} { // With the second, the whole device fails midway.
		synctest.Test(t, func(t *testing.T) {
			left, began := soundReads, time.Now()
			fs := CheckSectors(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileReadAt {
					return nil
				} else if op.Path == sound && left > 0 {
					left--
					return nil
				}
				return syscall.EIO
			})), sound)
			fs.Spoil.Store(true)
			f, err := fs.Open(name)
			check(t, err)
			defer f.Close()
			_, err = f.ReadAt(make([]byte, pages*pageBytes), 0)
			if took := time.Since(began); took != proofReads*proofPause || (err == nil) != (left > 0) {
				t.Errorf("with %d sound reads, it took %v and gave %v", soundReads, took, err)
			}
		})
	}
}

func TestAFileThatFailsEveryReadKeepsItsLength(t *testing.T) {
	sound, bad := filepath.Join(t.TempDir(), "sound"), filepath.Join(t.TempDir(), "bad")
	if err := errors.Join(os.WriteFile(sound, []byte("x"), 0o600), os.WriteFile(bad, []byte("short"), 0o600)); err != nil {
		t.Fatal(err)
	}
	fs := CheckSectors(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == bad {
			return syscall.EIO
		}
		return nil
	})), bad, sound)
	fs.Spoil.Store(true)
	f, err := fs.Open(bad)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if n, _ := f.Read(make([]byte, 3*pageBytes)); n != len("short") {
		t.Errorf("read %d bytes", n)
	}
}
