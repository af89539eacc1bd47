package state

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

const filledRows = 60

func filledValue(i int) string { return strings.Repeat(fmt.Sprint(i), 100) }

// filled returns a closed store in which shard 0 has had two flushes.
func filled(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	s := openSound(t, fs)
	for i := range filledRows {
		if write(t, s, 0, put(fmt.Sprint(i), filledValue(i))); i == filledRows/2 {
			check(t, s.Flush())
		}
	}
	check(t, s.Close())
	return fs
}

func clone(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

// checkFilled returns the first error of reading all rows. A wrong one is fatal.
func checkFilled(t *testing.T, s *Store) error {
	t.Helper()
	for i := range filledRows {
		row, err := s.Lookup(0, fmt.Append(nil, i))
		if err != nil {
			return err
		}
		if string(row.Value) != filledValue(i) {
			t.Fatalf("wrong answer: %s", describe(row))
		}
	}
	return nil
}

func files(t *testing.T, fs vfs.FS, part string) []string {
	names, err := fs.List(testDir)
	check(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part) })
}

func readFile(t *testing.T, fs vfs.FS, name string) []byte {
	f, err := fs.Open(fs.PathJoin(testDir, name))
	check(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	check(t, err)
	return data
}

func writeFile(t *testing.T, fs vfs.FS, name string, data []byte) {
	f, err := fs.Create(fs.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write(slices.Clone(data))
	check(t, errors.Join(err, f.Close()))
}

// openDamaged demands all the data, or none of it and a word beforehand.
func openDamaged(t *testing.T, fs vfs.FS, damage string) (repaired bool) {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: testDir, Memory: MinMemory, BeforeRepair: func(reason error) error {
		repaired = errors.Is(reason, ErrDamaged)
		return nil
	}})
	if err != nil {
		t.Errorf("%s: %v", damage, err)
		return false
	}
	defer s.Close()
	if want := map[bool]shard.Position{false: filledRows}[repaired]; s.Position(0) != want {
		t.Fatalf("%s: at %d, repaired %v", damage, s.Position(0), repaired)
	}
	if !repaired {
		check(t, checkFilled(t, s))
	}
	write(t, s, 0, put("k", "v"))
	check(t, s.Flush())
	return repaired
}

func TestDamageAtOpenIsRepairedOrHarmless(t *testing.T) {
	t.Parallel()
	sound := filled(t)
	for _, name := range files(t, sound, "") {
		data, fs := readFile(t, sound, name), clone(sound)
		check(t, fs.RemoveAll(fs.PathJoin(testDir, name)))
		vital := strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, "MANIFEST") || strings.HasPrefix(name, sealPrefix)
		if !openDamaged(t, fs, "removed "+name) && vital {
			t.Errorf("the loss of %s went unnoticed", name)
		}
		// The end of a file, where its indexes and footer are, is tried densely.
		for back := 1; back <= len(data); back += 1 + back/12 {
			at := len(data) - back
			fs = clone(sound)
			writeFile(t, fs, name, data[:at])
			openDamaged(t, fs, fmt.Sprintf("cut %s at %d", name, at))
			fs = clone(sound)
			data[at] ^= 4
			writeFile(t, fs, name, data)
			data[at] ^= 4
			openDamaged(t, fs, fmt.Sprintf("flipped %s at %d of %d", name, at, len(data)))
		}
	}
}

func TestNothingIsDiscardedUnlessBeforeRepairSucceeds(t *testing.T) {
	fs := filled(t)
	name := files(t, fs, ".sst")[0]
	data := readFile(t, fs, name)
	writeFile(t, fs, name, data[:10])
	refusal := errors.New("the boots could not be erased")
	if _, err := Open(Options{FS: fs, Dir: testDir, BeforeRepair: func(error) error { return refusal }}); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	writeFile(t, fs, name, data)
	if openDamaged(t, fs, "restored") {
		t.Fatal("something was discarded")
	}
}

func TestNewerFormatIsLeftAlone(t *testing.T) {
	for _, marker := range []string{sealPrefix + "999999.v2-7", "marker.format-version.999999.099"} {
		fs := filled(t)
		writeFile(t, fs, marker, nil)
		if _, err := Open(Options{FS: fs, Dir: testDir}); err == nil || !strings.Contains(err.Error(), "format") {
			t.Fatalf("%s: %v", marker, err)
		}
		if len(files(t, fs, ".sst")) != 2 {
			t.Fatalf("%s: data was removed", marker)
		}
	}
}

// failingFrom fails the nth operation on a file system, and all that follow.
func failingFrom(fs vfs.FS, n int64, cause error) (vfs.FS, *atomic.Int64) {
	var left atomic.Int64
	left.Store(n)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if left.Add(-1) < 0 {
			return cause
		}
		return nil
	})), &left
}

// Each operation of an open, a flush and an install fails in turn, and then the
// power does. That is never damage, and loses nothing that was called durable.
func TestDeviceErrorsAreReportedAndLoseNothing(t *testing.T) {
	t.Parallel()
	sound, donor := filled(t), openForTest(t)
	write(t, donor, 1, put("a", "new"), put("b", "new"))
	snap, err := donor.Snapshot(1)
	check(t, err)
	for n := int64(0); ; n++ {
		mem := clone(sound)
		fs, left := failingFrom(mem, n, syscall.ENOSPC)
		failed := make(chan error, 1)
		s, err := Open(Options{
			FS: fs, Dir: testDir, Memory: MinMemory, Failed: func(err error) { failed <- err },
			BeforeRepair: func(reason error) error { t.Errorf("operation %d: repair for %v", n, reason); return reason },
		})
		var durable shard.Position
		installed, staged := false, false
		if err == nil {
			if err = errors.Join(tryWrite(s, 0, put("k", "v")), s.Flush()); err == nil {
				in := s.BeginInstall(1, snap.Point, snap.Time)
				chunk, _, readErr := snap.Read(nil, nil, 1000)
				err = errors.Join(readErr, in.Add(chunk), in.Commit())
				in.Close()
				staged = true
			}
			// A snapshot that finds no room is dropped, and the store carries on.
			stopped := err != nil && (!staged || s.disk.err() != nil)
			if durable, installed = s.Durable(0), err == nil; errors.Is(err, ErrDamaged) || stopped && errors.Is(<-failed, ErrDamaged) {
				t.Errorf("operation %d: %v", n, err)
			}
		}
		after, reachedEnd := openSound(t, clone(mem)), left.Load() >= 0
		check(t, checkFilled(t, after))
		rows, position, err := after.Get(1, [][]byte{[]byte("a"), []byte("b")}, nil, &Arena{})
		check(t, errors.Join(err, after.Close()))
		if after.Position(0) < durable || (installed && position != 1) || rows[0].Version != position || rows[1].Version != position {
			t.Fatalf("operation %d: at %d, durable at %d; installed %v: %s", n, after.Position(0), durable, installed, describe(rows...))
		}
		if s != nil {
			_ = s.Close() // It must return, whatever it says.
		}
		if reachedEnd {
			return
		}
	}
}

func TestDamageAtRunTimeIsReported(t *testing.T) {
	fs, failed := filled(t), make(chan error, 1)
	s, err := Open(Options{FS: fs, Dir: testDir, Failed: func(err error) { failed <- err }})
	check(t, err)
	defer s.Close()
	for _, name := range files(t, fs, ".sst") {
		f, err := fs.OpenReadWrite(fs.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = f.WriteAt([]byte("rot"), 200)
		check(t, errors.Join(err, f.Close()))
	}
	if err := checkFilled(t, s); !errors.Is(err, ErrDamaged) {
		t.Fatalf("read: %v", err)
	}
	if err := <-failed; !errors.Is(err, ErrDamaged) || !errors.Is(tryWrite(s, 0), ErrDamaged) {
		t.Fatalf("failed with %v, or still applies", err)
	}
}

func TestDamageThatOpenSkipsIsFoundInTheBackground(t *testing.T) {
	t.Parallel() // It waits out scrubDelay.
	const count = 2
	for damaged := range count {
		t.Run(fmt.Sprint("file", damaged), func(t *testing.T) {
			t.Parallel()
			fs := largeFiles(t, count)
			name := files(t, fs, ".sst")[damaged]
			data := readFile(t, fs, name)
			data[len(data)/2] ^= 1
			writeFile(t, fs, name, data)
			checkFoundInTheBackground(t, fs)
		})
	}
}

// largeFiles writes one entry for each file. A flush between smaller ones could leave
// a tiny file, whose middle is an index that Open does check.
func largeFiles(t *testing.T, count int) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	s := openSound(t, fs)
	for file := range count {
		var rows []shard.Effect
		for i := range 500 {
			rows = append(rows, put(fmt.Sprint(file, ":", i), filledValue(i)))
		}
		write(t, s, 0, rows...)
		check(t, s.Flush())
	}
	check(t, s.Close())
	if names := files(t, fs, ".sst"); len(names) != count {
		t.Fatalf("got the files %v, want %d", names, count)
	}
	return fs
}

func checkFoundInTheBackground(t *testing.T, fs vfs.FS) {
	repaired, failed := false, make(chan error, 1)
	opts := Options{
		FS: fs, Dir: testDir, VerifyBytes: 1, Failed: func(err error) { failed <- err },
		BeforeRepair: func(error) error { repaired = true; return nil },
	}
	s, err := Open(opts)
	if check(t, err); repaired {
		t.Fatal("Open read more than it was allowed to")
	}
	if err := <-failed; !errors.Is(err, ErrDamaged) {
		t.Fatalf("failed with %v", err)
	}
	_ = s.Close() // It reports the damage again.
	opts.VerifyBytes = VerifyAll
	s, err = Open(opts)
	check(t, err)
	if check(t, s.Close()); !repaired {
		t.Fatal("the next Open did not repair it")
	}
}

func TestUnfinishedInstallLeavesNothing(t *testing.T) {
	fs := filled(t)
	s := openSound(t, fs)
	defer s.Close()
	snap, err := s.Snapshot(0)
	check(t, err)
	write(t, s, 0, put("k", "v"))
	in := stageSnapshot(t, snap, s, 0)
	check(t, s.Flush())
	crashed := clone(fs)
	in.Close()
	if len(files(t, crashed, stagingPrefix)) != 1 || len(files(t, fs, stagingPrefix)) != 0 {
		t.Fatal("want a staged file after the crash, and none after Close")
	}
	after := openSound(t, crashed)
	defer after.Close()
	if left := files(t, crashed, stagingPrefix); len(left) > 0 || after.Position(0) != filledRows+1 {
		t.Fatalf("at %d, with %v", after.Position(0), left)
	}
}
