package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

// denial is a refusal that clients report as NOAUTH.
func denial(reason string) error { return refusal("%v %s", wire.NoAuth, reason) }

// serverProtocol is what a server offers in the first message of a TLS handshake, long
// before its certificate is seen. It earns only a place ahead of the clients.
const serverProtocol = "cascade-server"

// paceHandshake makes a client that was not in the line wait its turn, without a slot that a peer
// may need. It ends a handshake whose dialler has given up, as all that queued during a pause have.
func (m *Mesh) paceHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	socket, hadTurn := hello.Conn.(*records).socket, hello.Conn.(*records).hadTurn
	if m.options.Handshakes != nil && !hadTurn && !slices.Contains(hello.SupportedProtos, serverProtocol) && !socket.ended() {
		m.door.lobby.Leave(socket.Conn, false)
		defer m.door.lobby.Enter(m.ctx, socket.Conn)
		if err := m.options.Handshakes.Wait(m.ctx, socket.ended); err != nil {
			return nil, err
		}
	}
	if socket.ended() {
		return nil, io.EOF
	}
	return nil, nil
}

// secureDialled puts TLS on a connection to a node, if there are credentials.
func secureDialled(tcp net.Conn, addr string, h Hello, credentials *auth.Credentials, inLine func(Notice)) (net.Conn, error) {
	if credentials == nil {
		return tcp, nil
	}
	judged, config := credentials.Current(), credentials.ResumingDialTLS()
	switch {
	case len(config.Certificates) > 0:
		config.NextProtos = []string{serverProtocol}
	case inLine != nil && h.Spare:
		config.NextProtos = []string{patientProtocol, spareProtocol}
	case inLine != nil:
		config.NextProtos = []string{patientProtocol}
	}
	c := newSecureConn(tcp, tls.Client, config)
	c.records.inLine = inLine
	err := c.handshake()
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		if alert.Err.Error() == alertFull.Error() {
			return nil, errFull
		}
		return nil, fmt.Errorf("%w (%w)", admit.ErrTooManyHandshakes, err)
	}
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		return nil, refusal("credentials were given, but no node that uses them listens there")
	}
	if foreign, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return nil, denial("these credentials do not trust the node, which may belong to another cluster: " + foreign.Err.Error())
	}
	if err != nil {
		return nil, err
	}
	state := c.session.ConnectionState()
	if auth.OfGateway(state.VerifiedChains[0]) && (h.Kind != KindClient || h.To != "") {
		return nil, refusal("this address is a gateway, not a node")
	}
	if err := auth.CheckGatewayAt(addr, state.VerifiedChains[0]); err != nil {
		return nil, denial(err.Error())
	}
	chain := state.PeerCertificates
	c.keepWhile(judged, credentials, h.Kind, func() bool { return credentials.VerifyDialled(chain) == nil })
	return c, nil
}

// secureAccepted returns the connection to answer on, even with an error.
func (m *Mesh) secureAccepted(tcp net.Conn, hadTurn bool) (net.Conn, error) {
	if m.tls == nil {
		return tcp, nil
	}
	c := newSecureConn(tcp, tls.Server, m.tls)
	c.records.hadTurn = hadTurn
	err := c.handshake()
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		err = denial("this node requires TLS and credentials; name their folder with --credentials or CASCADE_CREDENTIALS")
	}
	if err != nil {
		return tcp, err
	}
	return c, nil
}

// identify sets h.Rights, or refuses. A server's certificate allows everything,
// and a token only what a client does, whatever its hello claims.
func (m *Mesh) identify(nc net.Conn, h *Hello) error {
	token, client, credentials := h.Token, h.Kind.fromClient(), m.options.Credentials
	h.Token = ""
	if credentials == nil {
		h.Rights = auth.Admin.Rights()
		return nil
	}
	c := nc.(*secureConn)
	secured := c.session.ConnectionState()
	if secured.Version < tls.VersionTLS13 {
		return denial("only Redis clients may use a version of TLS below 1.3")
	}
	chain, judged := secured.PeerCertificates, credentials.Current()
	judge := func(distrust error) (*auth.Rights, error) {
		switch rights := credentials.RightsOf(token); {
		case distrust == nil:
			return auth.Admin.Rights(), nil
		case !client || token == "":
			return auth.None.Rights(), denial("this takes a certificate of the cluster's servers: " + distrust.Error())
		case rights.Access == auth.None:
			return auth.None.Rights(), denial("the token is not valid")
		default:
			return rights, nil
		}
	}
	distrust := credentials.VerifyServer(chain)
	if distrust != nil {
		h.Forwarder, h.Router = false, false
	}
	granted, err := judge(distrust)
	if h.Rights = granted; err == nil {
		c.keepWhile(judged, credentials, h.Kind, func() bool { now, _ := judge(credentials.VerifyServer(chain)); return now == granted })
	}
	return err
}

// keepWhile closes c when a change of the credentials withdraws what it was opened
// with. It gives no reason: requests in flight may have run, and a new dial is told.
// judged is the credentials' Current from before c was last judged.
func (c *secureConn) keepWhile(judged context.Context, credentials *auth.Credentials, kind Kind, valid func() bool) {
	stop := context.AfterFunc(judged, func() {
		if next := credentials.Current(); valid() {
			c.keepWhile(next, credentials, kind, valid)
		} else {
			c.withdraw(kind)
		}
	})
	context.AfterFunc(c.open, func() { stop() })
}

func (c *secureConn) withdraw(kind Kind) {
	defer c.Close()
	// A lane whose read fails says goodbye. A bare close would look like a death,
	// although the peer may well have a new certificate by now.
	if kind == KindPeer && c.SetReadDeadline(time.Now()) == nil {
		select {
		case <-time.After(closeLinger):
		case <-c.open.Done():
		}
	}
}
