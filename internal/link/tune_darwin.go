package link

import "net"

// macOS is for development on loopback, where TCP's defaults do.

func tuneLane(net.Conn) {}

func delayAcks(uintptr) {}

func tuneLongLink(net.Conn) {}
