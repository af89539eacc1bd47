package control

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Where etcd keeps a certificate that it makes for itself, and how long that lasts.
const (
	selfSignedDir   = "fixtures"
	selfSignedYears = 100
)

var errTrustChanged = errors.New("the trusted authorities changed")

// protect sets how etcd calls the other members; startEtcd guards the ports. Call release once etcd has stopped.
//
// etcd takes credentials only as files, and reads the identity for each connection. So it gets
// copies of the last good content, and never the operator's own files.
func (m Member) protect(ctx context.Context, c *embed.Config, given *auth.Credentials) (release func(), err error) {
	if given == nil {
		return func() {}, keepBrowsersOut(c)
	}
	trust, err := newPrivateFile(usableAuthorities(given.Trusted()))
	if err != nil {
		return nil, err
	}
	changed := given.Changed()
	identity, err := newPrivateFile(given.Identity())
	if err != nil {
		trust.close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var copying sync.WaitGroup
	copying.Go(func() { m.copyIdentity(ctx, given, changed, identity) })
	c.PeerTLSInfo = transport.TLSInfo{
		CertFile: identity.path, KeyFile: identity.path, TrustedCAFile: trust.path, ServerName: given.MemberName(),
	}
	c.TlsMinVersion = "TLS1.3"
	c.ListenClientUrls[0].Scheme = "https"
	return func() { cancel(); copying.Wait(); identity.close(); trust.close() }, nil
}

// copyIdentity keeps a copy up to date until ctx ends.
func (m Member) copyIdentity(ctx context.Context, given *auth.Credentials, changed <-chan struct{}, to privateFile) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		next := given.Changed()
		if err := to.replace(given.Identity()); err == nil {
			changed = next
		} else {
			m.Logger.Warn("cannot adopt the new certificate yet", "error", err)
			_ = clock.Sleep(ctx, explainEvery)
		}
	}
}

// usableAuthorities drops the blocks that Cascade skips, and that etcd would refuse to start with.
func usableAuthorities(trust string) (usable string) {
	for block, rest := pem.Decode([]byte(trust)); block != nil; block, rest = pem.Decode(rest) {
		if one := pem.EncodeToMemory(block); x509.NewCertPool().AppendCertsFromPEM(one) {
			usable += string(one)
		}
	}
	return usable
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
	// etcd does not sync that certificate, and makes another only if it is missing. Nobody checks it.
	made := filepath.Join(c.Dir, selfSignedDir, "peer")
	if _, err := tls.LoadX509KeyPair(filepath.Join(made, "cert.pem"), filepath.Join(made, "key.pem")); err != nil {
		return os.RemoveAll(made)
	}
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
