package control

import (
	"net/netip"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shutDownSilent ends each of the process's TCP connections to a chosen address that has
// carried no data, either way, for longer than limit. Its owner reads an end of file.
func shutDownSilent(chosen func(remote netip.AddrPort) bool, limit time.Duration) error {
	dir, err := os.Open("/proc/self/fd")
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	silent := func(fd int) bool { return chosen(remoteOf(fd)) && silenceOf(fd) > limit }
	for _, name := range names {
		fd, _ := strconv.Atoi(name) // The folder has only numbers.
		if !silent(fd) {
			continue
		}
		// The owner may close its descriptor at any time, and the number then goes to another file.
		held, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			continue
		}
		if silent(held) {
			_ = unix.Shutdown(held, unix.SHUT_RDWR) // It fails only if the connection has ended.
		}
		_ = unix.Close(held)
	}
	return err
}

// remoteOf returns the zero address for anything but a connected IP socket.
func remoteOf(fd int) netip.AddrPort {
	switch remote, _ := unix.Getpeername(fd); remote := remote.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(remote.Addr), uint16(remote.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(remote.Addr), uint16(remote.Port))
	}
	return netip.AddrPort{}
}

func silenceOf(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond
}
