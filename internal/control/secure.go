package control

import (
	"context"
	"errors"
	"net"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cascade-kv/cascade/internal/auth"
)

// Where etcd keeps a certificate that it makes for itself, and how long that lasts.
const (
	selfSignedDir   = "fixtures"
	selfSignedYears = 100
)

var errTrustChanged = errors.New("the trusted authorities changed")

// protect sets who can use a member's ports. Its client port takes any server of
// the cluster, and its peer port only other members.
func protect(c *embed.Config, given *auth.Credentials) error {
	if given == nil {
		return keepBrowsersOut(c)
	}
	identity := filepath.Join(given.Dir(), auth.IdentityFile) // etcd reads it for each connection.
	c.ClientTLSInfo = transport.TLSInfo{
		CertFile: identity, KeyFile: identity, TrustedCAFile: filepath.Join(given.Dir(), auth.TrustFile),
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: auth.Control.ServerName(),
	}
	c.PeerTLSInfo = c.ClientTLSInfo
	c.PeerTLSInfo.AllowedHostnames = []string{auth.Control.ServerName()}
	c.TlsMinVersion = "TLS1.3"
	c.ListenClientUrls[0].Scheme = "https"
	return nil
}

// keepBrowsersOut protects a member that has no credentials. A page cannot speak
// gRPC without TLS, and the gateway is off, so the client port has only its
// metrics to guard. The peer port takes Raft messages by POST and never checks
// the Host header, so it gets a certificate that no browser accepts.
func keepBrowsersOut(c *embed.Config) error {
	// etcd writes that certificate before it binds, and a refused start should touch nothing.
	for _, addr := range []string{c.ListenClientUrls[0].Host, c.ListenPeerUrls[0].Host} {
		probe, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		_ = probe.Close()
	}
	c.HostWhitelist = map[string]struct{}{"localhost": {}, c.ListenClientUrls[0].Hostname(): {}}
	c.CORS = map[string]struct{}{"http://cascade.invalid": {}} // An empty set allows every origin.
	c.PeerAutoTLS, c.SelfSignedCertValidity = true, selfSignedYears
	return nil
}

// untilTrustChanges returns a context that ends with errTrustChanged. etcd reads
// the authorities only when it starts.
func untilTrustChanges(ctx context.Context, given *auth.Credentials) (context.Context, context.CancelCauseFunc) {
	ctx, stop := context.WithCancelCause(ctx)
	trusted := given.Trusted()
	go func() {
		given.While(ctx, func() bool { return given.Trusted() == trusted })
		stop(errTrustChanged)
	}()
	return ctx, stop
}

func transportFor(given *auth.Credentials) credentials.TransportCredentials {
	if given == nil {
		return insecure.NewCredentials()
	}
	return currentTLS{credentials.NewTLS(nil), given}
}

// currentTLS makes each connection with the credentials of that moment, and closes it
// once they no longer trust the member.
type currentTLS struct {
	credentials.TransportCredentials
	given *auth.Credentials
}

func (t currentTLS) ClientHandshake(ctx context.Context, _ string, tcp net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := credentials.NewTLS(t.given.DialTLS(auth.Control)).ClientHandshake(ctx, auth.Control.ServerName(), tcp)
	if err != nil {
		return nil, nil, err
	}
	chain := info.(credentials.TLSInfo).State.PeerCertificates
	open, closed := context.WithCancel(context.Background())
	go func() {
		t.given.While(open, func() bool { return t.given.VerifyServer(chain) == nil })
		_ = conn.Close()
	}()
	return watchedConn{conn, closed}, info, nil
}

// watchedConn tells of its Close.
type watchedConn struct {
	net.Conn
	closed func()
}

func (c watchedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

func (t currentTLS) Clone() credentials.TransportCredentials { return t }
