package link

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// A client cannot tell a node that makes it wait from one that is dead, so it dials others, and a crowd
// multiplies its own handshakes. A node therefore tells a client that it is in line, before any work
// of TLS is done. Nothing vouches for that, so a client may keep its place on such word, but not stop looking.

// Notice is a byte that a client gets while it waits in a node's line. It starts no TLS record, greeting or refusal.
type Notice byte

// The notices.
const (
	Closed Notice = iota // The node is starting or recovering, and lets hardly anybody in.
	Moving               // The node serves, and other clients are ahead.
	// again ends a wait without TLS. The client repeats its Hello, since it needs to know that the
	// node read its clock only just now.
	again
)

const (
	// patientProtocol is what a client that understands notices offers in the first message of a TLS
	// handshake. Without TLS its Hello has patientField. Either is within patienceWithin bytes.
	patientProtocol = "cascade-patient"
	patientField    = `"patient":true`
	// A client that has a place in another node's line also offers spareProtocol, or has spareField.
	spareProtocol  = "cascade-spare"
	spareField     = `"spare":true`
	patienceWithin = 512
	tlsHandshake   = "\x16"
)

// offers looks at a connection's first bytes. A Redis command may hold any text.
func offers(first []byte, protocol, field string) bool {
	return bytes.HasPrefix(first, []byte(tlsHandshake)) && bytes.Contains(first, []byte(protocol)) ||
		bytes.HasPrefix(first, []byte(magic)) && bytes.Contains(first, []byte(field))
}

// awaitTurn reads notices until something else comes, which it leaves unread, or the node asks for the Hello again.
func awaitTurn(tcp net.Conn, told func(Notice)) (askedAgain bool, err error) {
	for room := make([]byte, 1); ; told(Notice(room[0])) {
		if first, err := peek(tcp, room); err != nil || len(first) == 0 || Notice(first[0]) > again {
			return false, err
		}
		if _, err := tcp.Read(room); err != nil || Notice(room[0]) == again {
			return err == nil, err
		}
	}
}

// peek waits for bytes, and leaves them unread. It returns none if nc is no socket.
func peek(nc net.Conn, room []byte) (first []byte, err error) {
	socket, ok := nc.(syscall.Conn)
	if !ok {
		return nil, nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var n int
	if waitErr := raw.Read(func(fd uintptr) bool {
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			n, _, err = syscall.Recvfrom(int(fd), room, syscall.MSG_PEEK)
		}
		return !errors.Is(err, syscall.EAGAIN)
	}); waitErr != nil {
		return nil, waitErr
	}
	if err != nil {
		return nil, os.NewSyscallError("read", err)
	}
	if n == 0 {
		return nil, io.EOF
	}
	return room[:n], nil
}
