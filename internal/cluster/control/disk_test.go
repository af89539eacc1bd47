package control

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
)

// A link to itself stands for any file that the system cannot read for now.
func TestAMemberKeepsAFolderThatItCannotRead(t *testing.T) {
	for _, name := range []string{identityFile, "wal", "snap"} {
		m := Member{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		path := m.data(name)
		err := errors.Join(m.startAfresh(), os.Mkdir(m.data("wal"), 0o700), os.WriteFile(m.data("wal", "0.wal"), nil, 0o600),
			os.Rename(path, path+".real"), os.Symlink(path, path))
		if err != nil {
			t.Fatal(err)
		}
		config := embed.NewConfig()
		if err := m.enter(t.Context(), config, nil); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("%s: got %v, want the system's error", name, err)
		}
		if _, err := os.Stat(path + ".real"); err != nil {
			t.Errorf("%s: the data did not stay: %v", name, err)
		}
	}
}

// restoreChanged does as rsync: it replaces each file that differs from its backup, and no other.
func restoreChanged(backup, dir string) error {
	return fs.WalkDir(os.DirFS(backup), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return err
		}
		path := filepath.Join(dir, name)
		old, err := os.ReadFile(filepath.Join(backup, name))
		if now, _ := os.ReadFile(path); err != nil || bytes.Equal(old, now) {
			return err
		}
		return errors.Join(os.WriteFile(path+".new", old, 0o600), os.Rename(path+".new", path))
	})
}

func TestAMemberNoticesABackupThatIsRestoredOverItsFolder(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(backup, dir string) error{
		"cp -a": func(backup, dir string) error { return exec.Command("cp", "-a", backup+"/.", dir).Run() },
		"rsync": restoreChanged,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, c, stop := placed(t, 1)
			eventually(t, func() error { _, err := os.Stat(m.data(needsFile)); return err }) // The folder changes no more after that.
			stop()
			backup := filepath.Join(t.TempDir(), "backup")
			must(t, exec.Command("cp", "-a", m.Dir, backup).Run())
			stop = serve(t, m)
			readAll(t, c, 1)
			stop()
			// The member's last pulse may have the size of the backup's, and rsync would go by its time.
			must(t, os.WriteFile(filepath.Join(backup, dataDir, pulseFile), []byte("older"), 0o600))
			if trusted, err := m.trusted(); !trusted {
				t.Fatalf("a restart lost the folder: %v", err)
			}
			must(t, restore(backup, m.Dir))
			if trusted, err := m.trusted(); trusted || err != nil {
				t.Errorf("trusted: %t, error: %v", trusted, err)
			}
		})
	}
}

func TestThePulseChangesWhileAMemberRuns(t *testing.T) {
	t.Parallel()
	m, _, _ := placed(t, 1)
	first, err := os.Stat(m.data(pulseFile))
	must(t, err)
	eventually(t, func() error {
		now, err := os.Stat(m.data(pulseFile))
		if err == nil && (now.Size() == first.Size() || !os.SameFile(first, now)) {
			err = errors.New("it stands still, or is another file")
		}
		return err
	})
}
