package link

import (
	"crypto/tls"
	"io"
	"net"
)

// A Go client that a full server turns away comes back within seconds, for as long as it runs. A crowd of those
// would take the server's time for handshakes, so they are refused at their first message, with an alert of TLS.

// alertFull is "access denied", which crypto/tls never sends by itself.
const alertFull tls.AlertError = 49

// fullRecord is a record of TLS: an alert, the version 1.2 that all records name, a length of two, "fatal" and alertFull.
var fullRecord = []byte{21, 3, 3, 0, 2, 2, byte(alertFull)}

var errFull = refusal("OVERLOADED max number of clients reached")

// TurnAwayEarly tells a Go client under TLS that the server is full, and reports whether nc is such a client's.
// It waits for the first bytes until nc's deadline, and the caller must close nc.
func TurnAwayEarly(nc net.Conn) bool {
	tcp := bare(nc)
	first, err := peek(tcp, make([]byte, patienceWithin))
	if err != nil || !offers(first, patientProtocol, patientField) || StartsGreeting(first) {
		return false
	}
	if _, err := tcp.Write(fullRecord); err == nil {
		_, _ = io.CopyN(io.Discard, tcp, refusalLingerBytes) // To close on unread bytes would send a reset, which may overtake the alert.
	}
	return true
}
