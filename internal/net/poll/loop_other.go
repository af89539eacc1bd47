//go:build !linux

package poll

import "net"

// Adopt returns nil, since this system has no loop.
func Adopt(*net.TCPConn, Pace) *Socket { return nil }

func (s *Socket) free() {}

func lookAgain() {}

// Sweep has no sockets to look at.
func Sweep() {}
