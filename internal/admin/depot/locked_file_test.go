package depot

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALockEndsThoughItsDescriptorHasACopy(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		file, err := OpenLocked(dir, os.O_RDONLY, Alone)
		if err != nil {
			t.Fatal(err)
		}
		copied, err := unix.Dup(int(file.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(copied) })
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
