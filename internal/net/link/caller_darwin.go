package link

import (
	"time"

	"golang.org/x/sys/unix"
)

// These are from netinet/tcp_fsm.h.
const tcpClosed, tcpEstablished = 0, 4

// askKernel leaves out the times since the last bytes, which macOS does not tell.
func askKernel(fd int) Caller {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil { // A connection that was reset has lost its state, and its peer.
		_, err = unix.Getpeername(fd)
		return Caller{Gone: err != nil, Reset: err != nil}
	}
	return Caller{
		Gone:     info.State != tcpEstablished,
		Reset:    info.State == tcpClosed,
		Full:     info.Snd_sbbytes > info.Snd_wnd,
		Received: info.Rxbytes,
		Trip:     time.Duration(info.Srtt) * time.Millisecond,
	}
}

func promptKernel(fd int) int { return unreadIn(fd) }

func unreadIn(fd int) int {
	unread, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NREAD) // Zero if it fails.
	return unread
}
