package state

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACallThatOutlivesAHaltedStoreDoesNotPanic(t *testing.T) {
	s := openSound(t, vfs.NewMem())
	closed, recovered := make(chan struct{}), make(chan any)
	_ = s.disk.guard(func() error {
		defer func() { recovered <- recover() }()
		go s.disk.halt(syscall.ENOSPC)
		<-closed
		time.Sleep(50 * time.Millisecond) // Close does not wait for a halted store's own closing.
		it, _ := s.disk.db.NewIter(nil)
		return it.Close()
	})
	_ = s.Close()
	close(closed)
	if cause := <-recovered; cause != nil {
		t.Error(cause)
	}
}
