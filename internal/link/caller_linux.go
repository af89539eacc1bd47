package link

import (
	"time"

	"golang.org/x/sys/unix"
)

func askKernel(fd int) Caller {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // It only saves time.
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Caller{}
	}
	return Caller{
		Gone: info.State != unix.BPF_TCP_ESTABLISHED,
		Trip: time.Duration(info.Rtt) * time.Microsecond,
	}
}
