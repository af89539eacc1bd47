package folder

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

var present = clock.Presence{WallLead: time.Hour, Resumes: 1}

func dirInMemory(t testing.TB) string {
	place, err := os.MkdirTemp("/dev/shm", "cascade-test") //nolint:usetesting // It must be in memory.
	if err != nil || checkInMemory(place) != nil {
		t.Skip("this machine has no shared memory")
	}
	t.Cleanup(func() { os.RemoveAll(place) })
	return place
}

// ownSharedMemory is what a test's later runs would see on another machine, or in another container.
func ownSharedMemory(t testing.TB) {
	was := sharedMemory
	sharedMemory = dirInMemory(t)
	t.Cleanup(func() { sharedMemory = was })
}

// ownNotePlace gives a test a place in memory for itself, and returns a data folder.
func ownNotePlace(t testing.TB) string {
	ownSharedMemory(t)
	t.Setenv("RUNTIME_DIRECTORY", dirInMemory(t))
	return filepath.Join(t.TempDir(), "node")
}

// startNoted does what a starting node does, whose log ends at a mark.
func startNoted(t *testing.T, dir string, end replica.Mark) (*Folder, shard.BootID) {
	t.Helper()
	f := open(t, dir, vfs.Default)
	must(t, f.Bind("c1"))
	must(t, errors.Join(f.OpenNote(end, present)))
	return f, boot(t, f)
}

// runUntil is a run that syncs its log from one mark to another, and is killed.
func runUntil(t *testing.T, dir string, from, to replica.Mark) shard.BootID {
	t.Helper()
	f, id := startNoted(t, dir, from)
	must(t, errors.Join(f.NoteSynced(to), f.Close()))
	return id
}

func notes(t *testing.T) []string {
	paths, err := filepath.Glob(filepath.Join(notePlace(), "*"))
	must(t, err)
	return paths
}

func TestANoteVouchesForEveryRunThatKeptIt(t *testing.T) {
	dir := ownNotePlace(t)
	first := runUntil(t, dir, 0, 100)
	for range 100 { // A loop of failed starts.
		runUntil(t, dir, 100, 100)
	}
	must(t, os.Rename(dir, dir+"2"))
	f, now := startNoted(t, dir+"2", 150)
	if !f.Whole(first) || !f.Whole(now) || f.Whole(0) || f.Whole(first+1) {
		t.Errorf("whole: first %t, now %t", f.Whole(first), f.Whole(now))
	}
}

func TestANoteExposesALogThatWentBack(t *testing.T) {
	dir := ownNotePlace(t)
	first := runUntil(t, dir, 0, 100)
	f, second := startNoted(t, dir, 99)
	if f.Whole(first) || f.Verified(first) || !errors.Is(f.Distrusted(), ErrWentBack) {
		t.Errorf("whole: %t, verified: %t, distrusted: %v", f.Whole(first), f.Verified(first), f.Distrusted())
	}
	must(t, f.Close())
	if f, _ = startNoted(t, dir, 99); f.Whole(first) || !f.Whole(second) {
		t.Errorf("a start later, whole: first %t, second %t", f.Whole(first), f.Whole(second))
	}
}

// The snapshot is from before the last reboot or the upgrade, so it has none of the note's boots.
func TestANoteExposesASnapshotThatIsOlderThanItself(t *testing.T) {
	dir := ownNotePlace(t)
	first := runUntil(t, dir, 0, 100)
	boots, err := os.ReadFile(filepath.Join(dir, bootsName))
	must(t, errors.Join(err, ForgetNote(dir)))
	runUntil(t, dir, 100, 200)
	must(t, os.WriteFile(filepath.Join(dir, bootsName), boots, 0o600))
	if f, _ := startNoted(t, dir, 100); f.Verified(first) || !errors.Is(f.Distrusted(), ErrWentBack) {
		t.Errorf("verified: %t, distrusted: %v", f.Verified(first), f.Distrusted())
	}
}

func TestTheNoteOfAFolderThatWasLeftStillExposesALogThatWentBack(t *testing.T) {
	dir := ownNotePlace(t)
	runUntil(t, dir, 0, 100)
	runUntil(t, dir+"-other", 0, 0)
	if f, _ := startNoted(t, dir, 99); !errors.Is(f.Distrusted(), ErrWentBack) {
		t.Errorf("distrusted: %v", f.Distrusted())
	}
}

func TestARunFromAnotherFolderVoidsANoteInAnotherPlace(t *testing.T) {
	for name, places := range map[string][2]string{
		"a unit, then by hand": {dirInMemory(t), ""},
		"by hand, then a unit": {"", dirInMemory(t)},
		"two units":            {dirInMemory(t), dirInMemory(t)},
	} {
		t.Run(name, func(t *testing.T) {
			dir := ownNotePlace(t)
			t.Setenv("RUNTIME_DIRECTORY", places[0])
			first := runUntil(t, dir, 0, 100)
			t.Setenv("RUNTIME_DIRECTORY", places[1])
			runUntil(t, dir+"-other", 0, 0)
			t.Setenv("RUNTIME_DIRECTORY", places[0])
			second := runUntil(t, dir, 100, 100)
			if f, _ := startNoted(t, dir, 100); f.Whole(first) || !f.Whole(second) {
				t.Errorf("whole: first %t, second %t", f.Whole(first), f.Whole(second))
			}
		})
	}
}

func TestARunThatKeepsNoNoteVoidsThoseOfOtherFolders(t *testing.T) {
	dir := ownNotePlace(t)
	first := runUntil(t, dir, 0, 100)
	t.Run("with no place", func(t *testing.T) {
		t.Setenv("RUNTIME_DIRECTORY", "/proc")
		f := open(t, dir+"-other", vfs.Default)
		must(t, f.Bind("c1"))
		_, err := f.OpenNote(0, present)
		must(t, err)
	})
	if f, _ := startNoted(t, dir, 100); f.Whole(first) {
		t.Error("the note still vouches for the boot")
	}
}

func TestAStartRemovesTheLinksToPlacesThatAreGone(t *testing.T) {
	dir := ownNotePlace(t)
	runUntil(t, dir, 0, 100)
	must(t, os.RemoveAll(notePlace()))
	t.Setenv("RUNTIME_DIRECTORY", "")
	runUntil(t, dir, 100, 100)
	if left := notes(t); len(left) != 1 {
		t.Errorf("the place holds %v", left)
	}
}

// The same goes for another user, whose places are private.
func TestARunInAnotherContainerVoidsANote(t *testing.T) {
	bug := knownbug.Limit(t, "followers-return-from-other-machines", "still vouches")
	dir := ownNotePlace(t)
	first := runUntil(t, dir, 0, 100)
	t.Run("in the other container", func(t *testing.T) { runUntil(t, ownNotePlace(t), 0, 0) })
	if f, _ := startNoted(t, dir, 100); f.Whole(first) {
		bug.Errorf("the note of the folder that was left still vouches for it")
	}
}

func TestANoteOutlastsTheRunsOfOtherNodesAndClusters(t *testing.T) {
	dir := ownNotePlace(t)
	first := runUntil(t, dir, 0, 100)
	for cluster, node := range map[shard.ClusterID]shard.NodeID{"c1": "another", "another": "n1"} {
		f, err := Open(dir+string(node), vfs.Default, node)
		must(t, err)
		must(t, errors.Join(f.Bind(cluster), errors.Join(f.OpenNote(0, present)), f.Close()))
	}
	if f, _ := startNoted(t, dir, 100); !f.Whole(first) {
		t.Error("the note no longer vouches for the boot")
	}
}

func TestANoteProvesNothingAcrossAGap(t *testing.T) {
	for name, gap := range map[string]func(t *testing.T, dir string){
		"a loss of power": func(t *testing.T, dir string) { must(t, ForgetNote(dir)) },
		"a run on another machine, or of an earlier release": func(t *testing.T, dir string) {
			f := open(t, dir, vfs.Default)
			boot(t, f)
			must(t, f.Close())
		},
		"a run from another folder": func(t *testing.T, dir string) { runUntil(t, dir+"-other", 0, 0) },
		"a copy of the note": func(t *testing.T, _ string) {
			path := notes(t)[0]
			text, err := os.ReadFile(path)
			must(t, errors.Join(err, os.WriteFile(path+".copy", text, 0o600), os.Rename(path+".copy", path)))
		},
		"a note that is cut short": func(t *testing.T, _ string) { must(t, os.Truncate(notes(t)[0], noteHeadBytes/2)) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := ownNotePlace(t)
			first := runUntil(t, dir, 0, 100)
			gap(t, dir)
			second := runUntil(t, dir, 200, 300)
			if f, _ := startNoted(t, dir, 300); f.Whole(first) || !f.Verified(first) || !f.Whole(second) {
				t.Errorf("first: whole %t, verified %t; second: whole %t", f.Whole(first), f.Verified(first), f.Whole(second))
			}
		})
	}
}

// A witness saves an intent without a write to its log, so the log's end cannot show that one is gone.
func TestANoteCoversTheIntents(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(f *Folder, older []byte) error
		whole bool
	}{
		"the last":             {func(*Folder, []byte) error { return nil }, true},
		"a kill before a save": {func(f *Folder, _ []byte) error { return f.noteSavingIntents([]byte("{}")) }, true},
		"a kill after a save": {func(f *Folder, _ []byte) error {
			return errors.Join(f.noteSavingIntents([]byte("{}")), f.save(intentsName, []byte("{}"), new([]byte)))
		}, true},
		"an older file":         {func(f *Folder, older []byte) error { return os.WriteFile(f.path(intentsName), older, 0o600) }, false},
		"from before the first": {func(f *Folder, _ []byte) error { return os.Remove(f.path(intentsName)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := ownNotePlace(t)
			f, first := startNoted(t, dir, 100)
			file := f.IntentFile(nil)
			must(t, file.Save(Intents{0: {Epoch: 1}}))
			older, err := os.ReadFile(f.path(intentsName))
			must(t, errors.Join(err, file.Save(Intents{0: {Epoch: 1, Nodes: []shard.NodeID{"n2"}}}), c.then(f, older), f.Close()))
			second := runUntil(t, dir, 100, 100)
			if f, _ = startNoted(t, dir, 100); f.Whole(first) != c.whole || !f.Verified(first) || !f.Whole(second) {
				t.Errorf("first: whole %t, verified %t; second: whole %t", f.Whole(first), f.Verified(first), f.Whole(second))
			}
		})
	}
}

func TestANoteProvesNothingOnAMachineThatWasAway(t *testing.T) {
	for noted, whole := range map[clock.Presence]bool{
		{WallLead: present.WallLead - time.Second, Resumes: 1}: true,
		{WallLead: present.WallLead - time.Minute, Resumes: 1}: false,
		{WallLead: present.WallLead}:                           false,
		{}:                                                     false,
	} {
		dir := ownNotePlace(t)
		f, first := startNoted(t, dir, 0)
		must(t, errors.Join(f.NotePresence(noted), f.Close()))
		if f, second := startNoted(t, dir, 0); f.Whole(first) != whole || !f.Verified(first) || !f.Whole(second) {
			t.Errorf("after %+v, whole: first %t, second %t", noted, f.Whole(first), f.Whole(second))
		}
	}
}

func TestErasedBootsAreNotWhole(t *testing.T) {
	dir := ownNotePlace(t)
	f, first := startNoted(t, dir, 0)
	must(t, f.EraseBoots())
	second := boot(t, f)
	must(t, f.Close())
	if f, _ = startNoted(t, dir, 0); f.Whole(first) || !f.Whole(second) {
		t.Errorf("whole: first %t, second %t", f.Whole(first), f.Whole(second))
	}
}

func TestANoteOutlastsAKubeletsChangeOfRights(t *testing.T) {
	dir := ownNotePlace(t)
	f, first := startNoted(t, dir, 0)
	must(t, errors.Join(f.Close(), os.Chmod(notePlace(), os.ModeSetgid|0o770)))
	if f, _ = startNoted(t, dir, 0); !f.Whole(first) {
		t.Error("the note no longer vouches for the boot")
	}
	if info, err := os.Stat(notePlace()); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the place is not private again: %v, %v", info, err)
	}
}

func TestAnUnsafePlaceGetsNoNote(t *testing.T) {
	for name, spoil := range map[string]func(t *testing.T){
		"missing":     func(t *testing.T) { t.Setenv("RUNTIME_DIRECTORY", filepath.Join(t.TempDir(), "none")) },
		"not a tmpfs": func(t *testing.T) { t.Setenv("RUNTIME_DIRECTORY", "/proc") },
		"open to all": func(t *testing.T) { must(t, errors.Join(os.Mkdir(notePlace(), 0o700), os.Chmod(notePlace(), 0o777))) },
		"a link":      func(t *testing.T) { must(t, os.Symlink(t.TempDir(), notePlace())) },
	} {
		t.Run(name, func(t *testing.T) {
			f := open(t, ownNotePlace(t), vfs.Default)
			spoil(t)
			missing, err := f.OpenNote(0, present)
			must(t, errors.Join(err, f.NoteSynced(1)))
			if id := boot(t, f); missing == nil || f.Whole(id) || len(notes(t)) > 0 {
				t.Errorf("missing: %v, whole: %t, notes: %v", missing, f.Whole(id), notes(t))
			}
		})
	}
}

func TestNotesArePrivateAndEndWithTheirFolders(t *testing.T) {
	dir := ownNotePlace(t)
	runUntil(t, dir+"-stopped", 0, 100)
	runUntil(t, dir+"-removed", 0, 100)
	startNoted(t, dir+"-running", 0)
	must(t, errors.Join(os.RemoveAll(dir+"-removed"), os.Rename(dir+"-running", dir+"-moved")))

	f := open(t, dir, vfs.Default)
	must(t, errors.Join(f.Bind("another cluster"), errors.Join(f.OpenNote(500, present)), f.Disown(), f.Close()))
	runUntil(t, dir, 0, 100)
	if len(notes(t)) != 3 {
		t.Errorf("want the notes of a stopped, a running and a new node, got %v", notes(t))
	}
	for _, path := range append(notes(t), notePlace()) {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	if f, _ := startNoted(t, dir+"-stopped", 99); !errors.Is(f.Distrusted(), ErrWentBack) {
		t.Error("a stopped node has lost its note")
	}
}

func BenchmarkNoteSynced(b *testing.B) {
	f, err := Open(ownNotePlace(b), vfs.Default, "n1")
	if err != nil {
		b.Fatal(err)
	}
	defer f.Close()
	err = errors.Join(f.OpenNote(0, present))
	for mark := replica.Mark(1); b.Loop() && err == nil; mark++ {
		err = f.NoteSynced(mark)
	}
	if err != nil {
		b.Fatal(err)
	}
}

// FuzzNote puts the bytes in the folder's own note, in another of this format, and in one of an earlier release.
func FuzzNote(f *testing.F) {
	for size := range noteHeadBytes + 2 {
		f.Add(bytes.Repeat([]byte{1}, size))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		ownNotePlace(t)
		dir := dirInMemory(t) // A disk's syncs would take most of the time.
		runUntil(t, dir, 0, 100)
		for _, path := range []string{notes(t)[0], filepath.Join(notePlace(), "a"+noteSuffix), filepath.Join(notePlace(), "a.note1")} {
			must(t, os.WriteFile(path, text, 0o600))
		}
		second := runUntil(t, dir, 100, 200)
		if folder, _ := startNoted(t, dir, 200); !folder.Whole(second) {
			t.Error("the note does not vouch for a later run")
		}
	})
}
