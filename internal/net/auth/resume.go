package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// A resumed session skips the signatures and certificates. It still makes a new key exchange, and its
// client still shows a token. What it takes on trust is kept in the edition or sealed with keys made from
// that, so nothing outlives a change of the trusted authorities or of the nodes' issuer.

// verified is what an edition need not check again.
type verified struct {
	session lastSession
	until   sync.Map // A good certificateUse, and the time.Time at which its chain expires.
	tickets atomic.Pointer[dailyKeys]
}

// dailyKeys are the ticketKeys of one day.
type dailyKeys struct {
	day  int64
	keys *tls.Config
}

// lastSession is a tls.ClientSessionCache. All nodes have one name, so any node's ticket serves for the others.
type lastSession struct {
	atomic.Pointer[tls.ClientSessionState]
}

func (l *lastSession) Get(string) (*tls.ClientSessionState, bool) {
	session := l.Load()
	return session, session != nil
}

// Put keeps the session after a handshake that has failed, as many do in the outage before it is needed.
func (l *lastSession) Put(_ string, session *tls.ClientSessionState) {
	if session != nil {
		l.Store(session)
	}
}

// ResumingDialTLS is DialTLS for a node's wire port, with the last session if there is one.
func (c *Credentials) ResumingDialTLS() *tls.Config {
	_ = c.reload() // The last good content stays in force.
	e := c.current.Load()
	config := e.dialTLS(Node)
	config.ClientSessionCache = &e.verified.session
	return config
}

// ResumingAcceptTLS is AcceptTLS for a node's wire port. It asks for a certificate, and gives a
// resumed session the one that began it.
func (c *Credentials) ResumingAcceptTLS() *tls.Config {
	config := c.AcceptTLS(true)
	c.allowResuming(config)
	return config
}

func (c *Credentials) allowResuming(config *tls.Config) {
	config.SessionTicketsDisabled = false
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if state.Version < tls.VersionTLS13 { // Its ticket would give away the connection's own keys.
			return []byte{}, nil
		}
		return c.current.Load().ticketKeys(time.Now()).EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return c.current.Load().ticketKeys(time.Now()).DecryptTicket(ticket, state)
	}
}

// ticketKeys are the same on every node and after a restart, since all share the issuer's key. Gateways share another.
func (e *edition) ticketKeys(now time.Time) *tls.Config {
	today := now.Unix() / int64(ticketDay.Seconds())
	if last := e.verified.tickets.Load(); last != nil && last.day == today {
		return last.keys
	}
	keyOf := func(day int64) [sha256.Size]byte {
		key, err := hkdf.Key(sha256.New, []byte(e.files.identity), []byte(e.trust), fmt.Sprint("cascade tickets ", day), sha256.Size)
		if err != nil {
			panic(err) // The length is the only thing that it could refuse.
		}
		return [sha256.Size]byte(key)
	}
	keys := new(tls.Config)
	keys.SetSessionTicketKeys([][sha256.Size]byte{keyOf(today), keyOf(today - 1)})
	e.verified.tickets.Store(&dailyKeys{today, keys})
	return keys
}

// verify checks that a trusted authority vouches for a chain. A peer shows the same one on each of
// its connections, so a good one is remembered until any of its certificates expires.
func (e *edition) verify(chain []*x509.Certificate, now time.Time) error {
	return e.verifyFor(x509.ExtKeyUsageClientAuth, chain, now)
}

// certificateUse is a certificate's hash, and the end of a connection at which it was shown.
type certificateUse struct {
	hash  [sha256.Size]byte
	usage x509.ExtKeyUsage
}

func (e *edition) verifyFor(usage x509.ExtKeyUsage, chain []*x509.Certificate, now time.Time) error {
	leaf := certificateUse{sha256.Sum256(chain[0].Raw), usage}
	if until, known := e.verified.until.Load(leaf); known && now.Before(until.(time.Time)) {
		return nil
	}
	o := x509.VerifyOptions{Roots: e.roots, Intermediates: x509.NewCertPool(), CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, issuer := range chain[1:] {
		o.Intermediates.AddCert(issuer)
	}
	paths, err := chain[0].Verify(o)
	if err == nil {
		err = e.oldest.admits(paths[0])
	}
	if err != nil {
		return err
	}
	until := chain[0].NotAfter
	for _, certificate := range paths[0] {
		if certificate.NotAfter.Before(until) {
			until = certificate.NotAfter
		}
	}
	e.verified.until.Store(leaf, until)
	return nil
}
