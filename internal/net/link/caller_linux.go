package link

import (
	"time"

	"golang.org/x/sys/unix"
)

func askKernel(fd int) Caller {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Caller{}
	}
	return Caller{
		Gone:       info.State != unix.BPF_TCP_ESTABLISHED,
		Reset:      info.State == unix.BPF_TCP_CLOSE,
		Silent:     time.Duration(info.Last_data_recv) * time.Millisecond,
		Unheard:    time.Duration(info.Last_ack_recv) * time.Millisecond,
		Full:       info.Notsent_bytes > 0,
		Received:   info.Bytes_received,
		Trip:       time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, // Min_rtt is all ones before any sample.
		Unanswered: time.Duration(info.Last_data_sent) * time.Millisecond,
	}
}

func promptKernel(fd int) int {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // It only saves time.
	return unreadIn(fd)
}

func unreadIn(fd int) int {
	unread, _ := unix.IoctlGetUint32(fd, unix.SIOCINQ) // Zero if it fails.
	return int(unread)
}
