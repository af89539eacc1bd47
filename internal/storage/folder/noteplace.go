package folder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// noteSuffix names the format too. A program ignores the notes of any other.
const noteSuffix = ".note3"

// podGroupMode is what a kubelet makes of a private folder, each time that it sets up a volume for a pod's fsGroup.
const podGroupMode = os.ModeDir | os.ModeSetgid | 0o770

// sharedMemory has the notes of the runs that are given no other place. Only tests change it.
var sharedMemory = "/dev/shm"

// notePlace returns the folder of this user's notes. systemd sets the variable for a unit with a RuntimeDirectory.
func notePlace() string {
	runtimeDir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	return notePlaceIn(cmp.Or(runtimeDir, sharedMemory))
}

func notePlaceIn(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("cascade-%d", os.Geteuid()))
}

// openNotePlace opens such a folder, if it is in memory and only this user can reach into it.
func openNotePlace(path string) (*os.Root, error) {
	if err := checkInMemory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	widened := info.Mode() == podGroupMode
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || int(stat.Uid) != os.Geteuid() || !info.IsDir() || info.Mode().Perm()&0o077 != 0 && !widened {
		return nil, fmt.Errorf("%s is not a private folder of this user", path)
	}
	if widened {
		if err := os.Chmod(path, 0o700); err != nil {
			return nil, err
		}
	}
	return os.OpenRoot(path)
}

// claimNote opens and locks the folder's note, voids those of the node's other folders, and removes those that are of no more use.
// The head vouches for nothing if the note is new.
func (f *Folder) claimNote() (*os.File, noteHead, error) {
	own, err := File{Path: f.dir}.identify(f.fs)
	if err != nil || own.lasting == 0 {
		return nil, noteHead{}, cmp.Or(err, errors.New("the data folder has no identity"))
	}
	path, err := filepath.Abs(f.dir)
	if err != nil {
		return nil, noteHead{}, err
	}
	place, err := openNotePlace(notePlace())
	f.voidNotesElsewhere(own.lasting) // Even a run that keeps no note witnesses swaps.
	if err != nil {
		return nil, noteHead{}, err
	}
	defer place.Close()
	if err := f.voidOtherNotes(place, own.lasting); err != nil {
		return nil, noteHead{}, err
	}
	name := f.noteName(own.lasting)
	file, err := lockNote(place, name, os.O_CREATE)
	if err != nil {
		return nil, noteHead{}, err
	}
	_ = removeNotes(place, func(head noteHead, path string) bool { // What stays costs a page of memory.
		now, err := File{Path: path}.identify(vfs.Default)
		return head.Folder == own.lasting || errors.Is(err, os.ErrNotExist) || err == nil && now.lasting != head.Folder
	})
	head, _ := readNote(place, name)
	self, err := identityOf(int(file.Fd()), "")
	if head.Self != self.lasting {
		head = noteHead{Folder: own.lasting, Self: self.lasting}
	}
	if err == nil { // This takes the page, so that no later write can lack room.
		_, err = file.WriteAt([]byte(path), noteHeadBytes)
	}
	if err = cmp.Or(err, file.Truncate(int64(noteHeadBytes+len(path)))); err != nil {
		return nil, noteHead{}, errors.Join(err, file.Close())
	}
	return file, head, nil
}

// noteName names the note that this node keeps for a folder.
func (f *Folder) noteName(folder identity) string {
	return fmt.Sprintf("%016x%s", xxh3.Hash(fmt.Appendln(nil, f.Cluster(), f.label.Node, folder)), noteSuffix)
}

// voidOtherNotes ends the proof of the node's other folders, which will lack what this run witnesses.
// The control store's record of the run may go back (S10). Their notes still expose a log that has.
func (f *Folder) voidOtherNotes(place *os.Root, own identity) error {
	left := func(name string, head noteHead, _ string) bool {
		return head.Folder != own && name == f.noteName(head.Folder)
	}
	return changeIdleNotes(place, left, func(name string, file *os.File) error {
		head, _ := readNote(place, name)
		head.First = 0
		return (&note{file: file, noteHead: head}).save()
	})
}

// lockNote fails while a node runs with that note.
func lockNote(place *os.Root, name string, flags int) (*os.File, error) {
	file, err := place.OpenFile(name, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

// readNote returns a note's head and its folder's path, or zeros.
func readNote(place *os.Root, name string) (head noteHead, path string) {
	text, _ := place.ReadFile(name)
	if len(text) < noteHeadBytes {
		return noteHead{}, ""
	}
	_, _ = binary.Decode(text, binary.LittleEndian, &head) // It needs no more than noteHeadBytes.
	return head, string(text[noteHeadBytes:])
}

// changeIdleNotes changes the chosen notes of the nodes that do not run, each under its lock.
func changeIdleNotes(place *os.Root, chosen func(name string, head noteHead, path string) bool, change func(name string, file *os.File) error) error {
	entries, err := os.ReadDir(place.Name())
	for _, entry := range entries {
		name := entry.Name()
		if !strings.HasSuffix(name, noteSuffix) {
			continue
		}
		// One with no folder yet is just being made.
		if head, path := readNote(place, name); head.Folder == 0 || !chosen(name, head, path) {
			continue
		}
		if file, busy := lockNote(place, name, 0); busy == nil {
			err = errors.Join(err, change(name, file), file.Close())
		}
	}
	return err
}

// removeNotes removes the unwanted notes of the nodes that do not run.
func removeNotes(place *os.Root, unwanted func(head noteHead, path string) bool) error {
	return changeIdleNotes(place,
		func(_ string, head noteHead, path string) bool { return unwanted(head, path) },
		func(name string, _ *os.File) error { return place.Remove(name) })
}

// ForgetNote does to the note of a stopped node's folder what a loss of power does.
func ForgetNote(dir string) error {
	place, unusable := openNotePlace(notePlace())
	if unusable != nil {
		return nil //nolint:nilerr // No node can have kept a note there.
	}
	defer place.Close()
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	return removeNotes(place, func(_ noteHead, path string) bool { return path == dir })
}
