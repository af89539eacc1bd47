package link

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they skip telling the scheduler, as poll.ReadNow does. Telling it would wake
// the runtime's monitor thread, which then looks at a mostly idle process every 20 µs for a while.

func askKernel(fd int) Caller {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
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
	on := int32(1)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, // It only saves time.
		uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
	return unreadIn(fd)
}

func unreadIn(fd int) int {
	var unread int32 // It stays zero if the call fails.
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCINQ, uintptr(unsafe.Pointer(&unread)))
	return int(unread)
}
