package link

import (
	"net"
	"syscall"
	"time"
)

// Caller is what the kernel knows of the other end of a connection, whatever is still unread.
type Caller struct {
	Gone  bool          // It has closed or reset the connection, or a read has met its end of TLS.
	Reset bool          // It can no longer read either.
	Trip  time.Duration // The quickest so far. An average would count delayed acknowledgements.
	// Unanswered is the time since it was last sent anything, or else since it connected.
	Unanswered time.Duration
	Silent     time.Duration // Since its last bytes came.
	Unheard    time.Duration // Since its last packet of any kind came. A hang-up is at least that old.
	Full       bool          // It has yet to make room for what it was sent.
	Received   uint64        // Bytes that have come, read or not.
}

// WatchID is what the user of a Watcher calls a connection.
type WatchID int64

// Sign is what a Watcher looks for.
type Sign uint8

const (
	// HangUp is that the other end has closed the connection.
	HangUp Sign = iota
	// Input is that more has come since the last report, and some is still unread.
	Input
)

// CallerOf returns the zero Caller where the kernel does not tell.
func CallerOf(nc net.Conn) (caller Caller) {
	withSocket(nc, func(fd int) { caller = askKernel(fd) })
	if !caller.Gone && endedTLS(nc) { // Its last bytes are its hang-up, however late they were read.
		caller.Gone, caller.Unheard = true, caller.Silent
	}
	return caller
}

func endedTLS(nc net.Conn) bool {
	switch c := nc.(type) {
	case *guest:
		return endedTLS(c.Conn)
	case *faultyConn:
		return endedTLS(c.Conn)
	case batching:
		return c.records.ended.Load()
	case *secureConn:
		return c.records.ended.Load()
	}
	return false
}

// ClosedHere reports that this end has closed a socket. The kernel then tells nothing of its caller.
func ClosedHere(nc net.Conn) bool {
	_, closed := bare(nc).(syscall.Conn)
	withSocket(nc, func(int) { closed = false })
	return closed
}

// Silence returns the time since the last bytes came, or zero where the kernel does not tell.
func (c *Conn) Silence() time.Duration { return CallerOf(c.socket.Conn).Silent }

// Prompt has what has come acknowledged at once, so that whatever the other end holds back
// for that follows within a trip. It returns how many bytes wait in the kernel.
func Prompt(nc net.Conn) (unread int) {
	withSocket(nc, func(fd int) { unread = promptKernel(fd) })
	return unread
}

// Unread returns how many bytes wait in the kernel.
func Unread(nc net.Conn) (unread int) {
	withSocket(nc, func(fd int) { unread = unreadIn(fd) })
	return unread
}

// withSocket does nothing unless there is an open socket under nc.
func withSocket(nc net.Conn, use func(fd int)) {
	if c, ok := bare(nc).(syscall.Conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

// bare returns the connection under this package's layers.
func bare(nc net.Conn) net.Conn {
	for {
		switch c := nc.(type) {
		case *guest:
			nc = c.Conn
		case batching:
			nc = c.records.Conn
		case *records:
			nc = c.Conn
		case *secureConn:
			nc = c.Conn
		case *faultyConn:
			nc = c.Conn
		default:
			return nc
		}
	}
}
