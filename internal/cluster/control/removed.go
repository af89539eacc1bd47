package control

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// removedFile is in the folder of a member that its store has removed, until it joins again. That
// store runs on, perhaps where none of --members is, so the member helps to found no other.
const removedFile = "removed"

var (
	errRemoved = errors.New("this member was removed from the control store")
	errOutcast = fmt.Errorf("%w, so it founds no new one; stop it, or empty its folder if the store must be rebuilt", errRemoved)
)

// leave makes the next start set the data aside.
func (m Member) leave(removed bool) error {
	if removed {
		if err := durable.WriteFile(vfs.Default, filepath.Join(m.Dir, removedFile), nil); err != nil {
			return err
		}
	}
	return m.distrust()
}

func (m Member) wasRemoved() (bool, error) {
	_, err := os.Stat(filepath.Join(m.Dir, removedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (m Member) forgetRemoval() error { return os.RemoveAll(filepath.Join(m.Dir, removedFile)) }
