package fault

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Pebble takes in a file by linking it.
func TestALinkTakesNoRoom(t *testing.T) {
	dir, data := t.TempDir(), make([]byte, 1<<20)
	rand.Read(data)
	first := filepath.Join(dir, "first")
	if err := errors.Join(os.WriteFile(first, data, 0o600), os.Link(first, filepath.Join(dir, "second"))); err != nil {
		t.Fatal(err)
	}
	if used := UsedBytes(dir); used >= 2*int64(len(data)) {
		t.Errorf("%d bytes take %d", len(data), used)
	}
}
