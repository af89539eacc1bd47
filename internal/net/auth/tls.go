package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

// Role is a kind of server, and the name of its folder.
type Role string

// The roles.
const (
	Node    Role = "node"
	Control Role = "control"
	// Gateway has a certificate that serves only to accept connections. To the nodes it is a client with a token.
	Gateway Role = "gateway"
)

// ServerName is the name in every certificate of the role. Cascade checks this in
// place of a host's name, so that no list of hosts is needed.
func (r Role) ServerName() string { return string(r) + ".cascade.internal" }

// parseIdentity reads the key and certificate. Those of a node or a gateway are an issuer's,
// with which it signs a certificate for its own addresses.
func (e *edition) parseIdentity(role Role, hosts []string) error {
	identity, err := tls.X509KeyPair([]byte(e.files.identity), []byte(e.files.identity))
	if err == nil && identity.Leaf.IsCA {
		identity, err = issue(serverTemplate(Node, signable(identity.Leaf, hosts)), &identity)
	}
	if err != nil {
		return err
	}
	chain := make([]*x509.Certificate, len(identity.Certificate))
	for i, der := range identity.Certificate {
		if chain[i], err = x509.ParseCertificate(der); err != nil {
			return err
		}
	}
	e.identity, e.gateway = []tls.Certificate{identity}, OfGateway(chain)
	if end := identity.Leaf.NotAfter; time.Now().After(end) {
		return fmt.Errorf("it expired on %s; run \"cascade cert renew\", and copy the new one", end.Format(time.DateOnly))
	}
	if err := e.verifyFor(x509.ExtKeyUsageServerAuth, chain, time.Now()); err != nil {
		return fmt.Errorf("%s does not vouch for it: %w", TrustFile, err)
	}
	if role != "" && (e.gateway != (role == Gateway) || !e.gateway && identity.Leaf.VerifyHostname(role.ServerName()) != nil) {
		return fmt.Errorf("it is for another role; this command needs the folder %q", role)
	}
	return nil
}

// VerifyServer returns nil if chain, whose key the other end of a TLS connection
// has proved to hold, belongs to one of the cluster's servers.
func (c *Credentials) VerifyServer(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("no certificate was shown")
	}
	if err := c.current.Load().verify(chain, time.Now()); err != nil {
		return err
	}
	if chain[0].VerifyHostname(Control.ServerName()) == nil {
		return nil
	}
	return chain[0].VerifyHostname(Node.ServerName())
}

// OfGateway reports that a verified chain is a gateway's. That bears the nodes' name, so that clients need no
// setting, but its issuer may vouch for no caller.
func OfGateway(chain []*x509.Certificate) bool {
	return slices.ContainsFunc(chain, func(c *x509.Certificate) bool {
		return len(c.ExtKeyUsage) > 0 && !slices.Contains(c.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	})
}

// VerifyDialled returns nil if the chain of a node or gateway that was dialled is still trusted.
func (c *Credentials) VerifyDialled(chain []*x509.Certificate) error {
	return c.current.Load().verifyFor(x509.ExtKeyUsageServerAuth, chain, time.Now())
}

// IsServer reports whether the folder holds a node's or a control member's certificate.
func (c *Credentials) IsServer() bool { return len(c.current.Load().callerIdentity()) > 0 }

// IsGateway reports whether it holds a gateway's.
func (c *Credentials) IsGateway() bool { return c.current.Load().gateway }

func (e *edition) callerIdentity() []tls.Certificate {
	if e.gateway {
		return nil
	}
	return e.identity
}

// Token returns the token to present, which is empty for a server.
func (c *Credentials) Token() string {
	if c == nil {
		return ""
	}
	return c.current.Load().token
}

// DialTLS returns the settings for one connection to a server of this role. It
// rereads the folder, so a client needs no restart to use new files.
func (c *Credentials) DialTLS(to Role) *tls.Config {
	if c == nil {
		return nil
	}
	_ = c.reload() // The last good content stays in force.
	return c.current.Load().dialTLS(to)
}

func (e *edition) dialTLS(to Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: to.ServerName(), RootCAs: e.roots, Certificates: e.callerIdentity(),
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			for _, path := range state.VerifiedChains {
				if err := e.oldest.admits(path); err != nil {
					return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
				}
			}
			return nil
		},
	}
}

// AcceptTLS returns the settings for a node's listener. With askCertificate, the
// caller must give any certificate that it receives to VerifyServer.
func (c *Credentials) AcceptTLS(askCertificate bool) *tls.Config {
	config := &tls.Config{
		MinVersion:     tls.VersionTLS12, // For older Redis clients.
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current.Load().identity[0], nil },

		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	if askCertificate {
		config.ClientAuth = tls.RequestClientCert
	}
	return config
}

// StoreTLS returns the settings for a port of the control store. It lets in the servers of a role,
// and the control members.
func (c *Credentials) StoreTLS(from Role) *tls.Config {
	config := c.AcceptTLS(true)
	config.MinVersion, config.ClientAuth = tls.VersionTLS13, tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := c.current.Load().verify(state.PeerCertificates, time.Now()); err != nil || from == Node {
			return err
		}
		return state.PeerCertificates[0].VerifyHostname(Control.ServerName())
	}
	return config
}

// Listener puts TLS on a port for clients. One that does not start with TLS is
// sent plainReply, which should say so in the port's protocol. Each handshake first
// calls turn, which may wait or refuse.
func (c *Credentials) Listener(l net.Listener, plainReply string, turn func(*tls.ClientHelloInfo) error) net.Listener {
	if c == nil {
		return l
	}
	config := c.AcceptTLS(false)
	if c.role == Gateway { // A crowd of Go clients comes at once when another gateway dies.
		c.allowResuming(config)
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, turn(hello) }
	return listener{l, config, plainReply}
}

type listener struct {
	net.Listener
	config     *tls.Config
	plainReply string
}

func (l listener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return explainingConn{tls.Server(tcp, l.config), l.plainReply}, nil
}

type explainingConn struct {
	*tls.Conn
	plainReply string
}

// Session returns the connection that it wraps.
func (c explainingConn) Session() *tls.Conn { return c.Conn }

func (c explainingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = plain.Conn.Write([]byte(c.plainReply)) // The connection ends either way.
	}
	return n, err
}
