package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/zap/zapcore"

	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// In a member's folder.
const (
	dataDir      = "member"           // etcd's own.
	untrustedDir = "member.untrusted" // The last dataDir that was set aside. Nothing reads it.
	identityFile = "identity"         // In dataDir, like the next three.
	// These two show a restore over the folder, which keeps the identities of folders. `cp -a` replaces
	// the link. rsync replaces only what has changed, so the pulse changes while the member runs.
	linkFile  = "identity.link"
	pulseFile = "pulse"
	marksFile = "identity.marks" // Their identities. An earlier release's folder has none. See marksName.
)

func (m Member) data(names ...string) string {
	return filepath.Join(append([]string{m.Dir, dataDir}, names...)...)
}

func (m Member) hasData() (bool, error) {
	entries, err := os.ReadDir(m.data("wal"))
	if folder.IsDamage(err) {
		return false, nil
	}
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return filepath.Ext(e.Name()) == ".wal" }), err
}

func (m Member) folders() []folder.File {
	return []folder.File{{Path: m.Dir}, {Path: m.data()}, {Path: m.data("snap")}}
}

func (m Member) marks() []folder.File {
	return []folder.File{{Path: m.data(), Entry: linkFile}, {Path: m.data(), Entry: pulseFile}}
}

// record saves the identities of some files under a name.
func (m Member) record(name string, files []folder.File) error {
	identity, err := folder.Fingerprint(vfs.Default, files...)
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, m.data(name), identity)
}

func (m Member) unchanged(name string, files []folder.File) (bool, error) {
	recorded, err := os.ReadFile(m.data(name))
	if err != nil {
		return false, err
	}
	return folder.Unchanged(vfs.Default, recorded, files...)
}

// mark gives a trusted folder its marks, unless it has them, and keeps its pulse going until ctx ends.
func (m Member) mark(ctx context.Context) error {
	pulse, err := os.OpenFile(m.data(pulseFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = os.Stat(m.data(m.marksName())); errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(pulse.Sync(), m.marks()[0].Link(vfs.Default, identityFile)); err == nil {
			err = m.record(m.marksName(), m.marks())
		}
	}
	if err != nil {
		return errors.Join(err, pulse.Close())
	}
	go func() {
		defer pulse.Close()
		// Its size changes too, since rsync compares times only to the second.
		for beat := time.Now().UnixMicro(); ctx.Err() == nil; beat++ {
			_ = pulse.Truncate(beat % 256)
			_ = clock.Sleep(ctx, pulseEvery)
		}
	}()
	return nil
}

// trusted reports that the folder is the very one that this member last wrote.
// A copy may lack votes and entries that the member has acknowledged. A folder
// that cannot be read gives an error, since it may be sound.
func (m Member) trusted() (bool, error) {
	same, err := m.unchanged(identityFile, m.folders())
	if same {
		if same, err = m.unchanged(m.marksName(), m.marks()); errors.Is(err, fs.ErrNotExist) {
			same = true
		}
	}
	if !same {
		if folder.IsDamage(err) {
			err = nil
		}
		return false, err
	}
	hasData, err := m.hasData()
	return hasData && m.progress() > blank, err
}

// startAfresh sets any data aside, and leaves an empty folder that is trusted
// once etcd has written to it.
func (m Member) startAfresh() error {
	hasData, err := m.hasData()
	if err != nil {
		return err
	}
	if hasData {
		aside := filepath.Join(m.Dir, untrustedDir)
		m.Logger.Warn("the folder was copied, restored or left behind, so its data is not used", "kept_in", aside)
		if err := os.RemoveAll(aside); err != nil {
			return err
		}
		if err := os.Rename(m.data(), aside); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(m.data()); err != nil {
		return err
	}
	if err := os.MkdirAll(m.data("snap"), 0o700); err != nil {
		return err
	}
	return errors.Join(m.record(identityFile, m.folders()), durable.SyncDir(vfs.Default, m.Dir))
}

// distrust makes the next start set the data aside.
func (m Member) distrust() error {
	if err := os.Remove(m.data(identityFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(vfs.Default, m.data())
}

// diskWatch reads etcd's log for the two signs that a folder is old although its
// files kept their identity. Either would otherwise end every start. It also hears
// of calls from another store.
type diskWatch struct {
	zapcore.Core
	member Member
}

func (diskWatch) Enabled(level zapcore.Level) bool { return level >= zapcore.WarnLevel }

func (w diskWatch) With([]zapcore.Field) zapcore.Core { return w }

func (w diskWatch) Check(e zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	switch e.Message {
	case "data-dir used by this member must be removed":
		w.member.removed.Store(true)
	case "request cluster ID mismatch":
		signal(w.member.strangers)
	}
	return checked
}

// OnWrite takes the place of etcd's panics and exits. They come on goroutines of its own, which cannot go on.
func (w diskWatch) OnWrite(e *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		if err, _ := field.Interface.(error); noRoom(err) {
			w.member.startOver(err)
		}
	}
	w.member.Logger.Error(w.advise(e.Message, fields), "etcd", e.Message)
	_ = w.member.etcdLog().Sync()
	os.Exit(1)
}

// advise says what to do about one of etcd's panics. It gives up the folder only if that is at fault.
func (w diskWatch) advise(message string, fields []zapcore.Field) string {
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok && !folder.IsDamage(err) {
			return fmt.Sprintf("the system has failed this member (%v); put that right, and start it again with the same folder", err)
		}
	}
	advice := "the control store cannot go on with this member's folder; start it again with an empty one"
	if strings.Contains(message, "Was the raft log corrupted, truncated, or lost?") && w.member.distrust() == nil {
		advice = "this member's folder has gone back in time; start it again"
	}
	return advice + ", and it will catch up from the others; if most members were rolled back, " + rebuildAdvice
}
