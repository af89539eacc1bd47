package link

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// unackedTimeout ends a lane's connection before TCP's retransmissions have
	// backed off to over a second apart, so a healed link is found by a new dial.
	unackedTimeout = 2 * time.Second
	// forwarderUnackedTimeout is longer, since a forwarder's link holds writes whose fate it would lose.
	forwarderUnackedTimeout = 4 * time.Second
	// unsentBytes keeps a slow peer's backlog where the protocol can see it,
	// rather than in megabytes of kernel buffer.
	unsentBytes = 256 << 10
	// unreadBytes does the same at the other end, where the kernel would let up to 32 MiB gather. Linux doubles it, and
	// by default allows only about 200 KiB. Even that carries 80 MB/s over a link whose round trip is shortLink.
	unreadBytes = 512 << 10
	shortLink   = 2500 * time.Microsecond

	// burstBytes is about what commits at once after a failover, at a few thousand writes a second.
	burstBytes = 2 << 20

	// renewEvery leaves room for one missed renewal in BBR's ten seconds.
	renewEvery = 4 * time.Second
)

func tuneLane(nc net.Conn) {
	setOptions(nc, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unackedTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// tuneFeed bounds what a near Live lane holds for a reader that lacks processor time. The sender then sees the
// backlog, and keeps back the shard that causes it. A longer link needs all the room that the kernel gives it.
func tuneFeed(nc net.Conn) {
	setOptions(nc, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && int64(info.Min_rtt) <= shortLink.Microseconds() {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, unreadBytes)
		}
	})
}

// tuneForwarder tells a broken network from a primary that is stopped or busy, whose machine still acknowledges.
func tuneForwarder(nc net.Conn) {
	setOptions(nc, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(forwarderUnackedTimeout.Milliseconds()))
	})
}

// tuneLongLink asks for BBR, which does not take a stray loss for congestion. On
// loopback the distance is emulated, and its pacing would only cost CPU.
func tuneLongLink(nc net.Conn) {
	if addr, ok := nc.RemoteAddr().(*net.TCPAddr); ok && !addr.IP.IsLoopback() {
		var err error
		if setOptions(nc, func(fd int) { err = setCongestion(fd, "bbr") }); err == nil {
			keepRenewing(nc)
		}
	}
}

// expectBursts lets a long link's receive window grow to burstBytes with whatever arrives. Linux would keep it at about
// what came in the last round trip, and at 64 KiB on a link that has only stood by. Asking for a low-water mark makes it
// raise the buffer. SO_RCVBUF would be cut to about 200 KiB, and would stop all further growth.
func expectBursts(nc net.Conn) {
	setOptions(nc, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, burstBytes)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// keepRenewing restarts BBR on a connection until it is closed. Every ten seconds BBR
// would cut its window to four packets for 200 ms or more, to drain a queue that
// a sender with nothing waiting has not built. A restart keeps the window, and puts
// that off. A connection that fills its path is left alone.
func keepRenewing(nc net.Conn) {
	// Whole intervals let all connections share one wake-up.
	time.AfterFunc(time.Until(time.Now().Truncate(renewEvery).Add(renewEvery)), func() {
		open := false
		if setOptions(nc, func(fd int) { open = true; renewBBR(fd) }); open {
			keepRenewing(nc)
		}
	})
}

// renewBBR goes by way of Reno, since asking for the current algorithm does nothing.
func renewBBR(fd int) {
	if unsent, err := unix.IoctlGetInt(fd, unix.SIOCOUTQNSD); err == nil && unsent < chunkBytes {
		_ = setCongestion(fd, "reno")
		_ = setCongestion(fd, "bbr")
	}
}

// unacknowledged returns the bytes that the kernel has taken, and the other machine has not.
func unacknowledged(fd uintptr) int {
	bytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	return bytes
}

// delayAcks makes the kernel acknowledge every second frame, and not each one.
func delayAcks(fd uintptr) { setOptionNow(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }

func setCongestion(fd int, name string) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// setOptions reports no error, since a connection works without any option.
func setOptions(nc net.Conn, set func(fd int)) {
	if tcp, ok := nc.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { set(int(fd)) })
		}
	}
}

// LimitUnsent makes a write wait while the kernel holds so many bytes that it has yet to send.
func LimitUnsent(nc net.Conn, bytes int) {
	withSocket(nc, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}
