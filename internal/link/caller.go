package link

import (
	"net"
	"syscall"
	"time"
)

// Caller is what the kernel knows of the other end of a connection, whatever is still unread.
type Caller struct {
	Gone bool // It has closed or reset the connection.
	Trip time.Duration
}

// CallerOf returns the zero Caller where the kernel does not tell. It has what has come
// acknowledged at once, so that whatever the other end holds back for that follows within a trip.
func CallerOf(nc net.Conn) (caller Caller) {
	for {
		switch c := nc.(type) {
		case guest:
			nc = c.Conn
		case batching:
			nc = c.records.Conn
		case *secureConn:
			nc = c.Conn
		case *gate:
			nc = c.Conn
		case syscall.Conn:
			if raw, err := c.SyscallConn(); err == nil {
				_ = raw.Control(func(fd uintptr) { caller = askKernel(int(fd)) }) // If it is closed here, nobody asks.
			}
			return caller
		default:
			return Caller{}
		}
	}
}
