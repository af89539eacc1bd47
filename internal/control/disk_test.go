package control

import (
	"errors"
	"log/slog"
	"os"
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
