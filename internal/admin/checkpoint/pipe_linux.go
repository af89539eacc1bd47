package checkpoint

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// awaitEmpty returns once the reader of a pipe or a socket has taken all that was written, and fails if it has gone.
func awaitEmpty(pipe *os.File, kind fs.FileMode) error {
	const pauseMillis = 2
	var countUnread uint = unix.TIOCINQ
	if kind&fs.ModeSocket != 0 {
		countUnread = unix.SIOCOUTQ // Over TCP, this counts only what the other machine has yet to get.
	}
	watched := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	for {
		unread, err := unix.IoctlGetInt(int(watched[0].Fd), countUnread)
		if err != nil {
			return err
		}
		if _, err := unix.Poll(watched, min(unread, pauseMillis)); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		if watched[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0 { // A reader that closes its socket empties it too.
			return unix.EPIPE
		}
		if unread == 0 {
			return nil
		}
	}
}
