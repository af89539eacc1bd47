package link

import (
	"net"

	"golang.org/x/sys/unix"
)

// macOS is for development on loopback, where TCP's defaults do.

func tuneLane(net.Conn) {}

func tuneForwarder(net.Conn) {}

func tuneFeed(net.Conn) {}

func delayAcks(uintptr) {}

func tuneLongLink(net.Conn) {}

func expectBursts(net.Conn) {}

// LimitUnsent does nothing, since the socket's buffer is small anyway.
func LimitUnsent(net.Conn, int) {}

func unacknowledged(fd uintptr) int {
	bytes, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
	return bytes
}
