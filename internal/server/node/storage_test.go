package node

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/cascade-kv/cascade/internal/storage/state"
)

func TestOnlyAPossibleLossErasesTheBoots(t *testing.T) {
	for err, want := range map[error]bool{
		&os.PathError{Op: "write", Err: syscall.ENOSPC}: true,
		&os.PathError{Op: "write", Err: syscall.EDQUOT}: true,
		&os.PathError{Op: "open", Err: syscall.EMFILE}:  true,
		&os.PathError{Op: "read", Err: syscall.EIO}:     true,
		&os.PathError{Op: "write", Err: syscall.EIO}:    false,
		syscall.EIO: false, // From a sync.
		fmt.Errorf("%w: %w", state.ErrDamaged, &os.PathError{Op: "open", Err: syscall.ENOENT}): false,
	} {
		if got := lostNothing(fmt.Errorf("wrapped: %w", err)); got != want {
			t.Errorf("lostNothing(%v) = %v", err, got)
		}
	}
}
