package resp

import (
	"crypto/tls"
	"net"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
)

const needsTLS = "-NOAUTH this node requires TLS and a token\r\n"

// Secure puts TLS on a listener for Serve, unless there are no credentials.
func Secure(listener net.Listener, credentials *auth.Credentials, handshakes *admit.Handshakes) net.Listener {
	if credentials == nil {
		return listener
	}
	turn := func(hello *tls.ClientHelloInfo) error {
		return handshakes.Wait(hello.Context(), func() bool { return link.CallerOf(hello.Conn).Gone })
	}
	secured := link.BatchRecords(listener, func(l net.Listener) net.Listener { return credentials.Listener(l, needsTLS, turn) })
	return secureListener{Listener: secured, tcp: listener, handshakes: handshakes}
}

type secureListener struct {
	net.Listener
	tcp        net.Listener
	handshakes *admit.Handshakes
}

// Authorizer returns the Options.Authorize of a server with these credentials. It is the only check of a
// Redis client's rights, since what is forwarded for it goes out under the server's own certificate.
func Authorizer(credentials *auth.Credentials) func(token string) *auth.Rights {
	if credentials == nil {
		return nil
	}
	return credentials.RightsOf
}
