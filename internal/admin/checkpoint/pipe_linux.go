package checkpoint

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// awaitEmpty returns once a pipe's reader has taken all that was written, and fails if it has gone.
func awaitEmpty(pipe *os.File) error {
	const pauseMillis = 2
	watched := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	for {
		unread, err := unix.IoctlGetInt(int(watched[0].Fd), unix.TIOCINQ)
		if err != nil {
			return err
		}
		if _, err := unix.Poll(watched, min(unread, pauseMillis)); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		if watched[0].Revents&unix.POLLERR != 0 {
			return unix.EPIPE
		}
		if unread == 0 {
			return nil
		}
	}
}
