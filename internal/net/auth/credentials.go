package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// The files of one party's folder. Each is replaced on its own, so a key shares
// a file with its certificate.
const (
	TrustFile    = "ca.crt"       // The authorities to trust. Everyone has it.
	IdentityFile = "identity.pem" // A server's key and certificate.
	HashesFile   = "tokens"       // A node's or gateway's list of token hashes.
	TokenFile    = "token"        // A client's or gateway's secret.
)

// Credentials are one party's folder, as last read. They are safe for concurrent use.
type Credentials struct {
	dir   string
	role  Role     // Empty for a party that only dials.
	hosts []string // By which clients may reach this node.
	// advertised is the one of hosts that the server gives out, if it was told one.
	advertised string

	reloading sync.Mutex
	current   atomic.Pointer[edition]
}

// edition is what the folder held at one time.
type edition struct {
	files
	roots    *x509.CertPool
	oldest   generation        // Keys before it are withdrawn.
	identity []tls.Certificate // One, or none for a client.
	gateway  bool              // The identity is a gateway's.
	tokens   map[tokenHash]*Rights
	verified *verified // Replaced with the roots and the identity.

	replaced context.Context // Ends when there is a newer edition.
	replace  context.CancelFunc
}

type files struct{ trust, identity, hashes, token string }

// Load reads the folder of a party that only dials. An empty dir gives nil.
func Load(dir string) (*Credentials, error) { return load(dir, "", nil) }

// LoadServer reads the folder of a server that is about to listen on these
// addresses. An empty dir gives nil, and is refused unless all are on loopback.
// A node's certificate names the addresses, and also the host in advertise, for which see ParseAdvertised.
func LoadServer(dir string, role Role, advertise string, listen ...string) (*Credentials, error) {
	advertised, err := ParseAdvertised(advertise)
	if err != nil {
		return nil, err
	}
	if dir == "" {
		return nil, requireLoopback(role, listen)
	}
	host := strings.TrimSuffix(advertised.Host, ".")
	c, err := load(dir, role, hostsOf(host, listen))
	if err == nil {
		c.advertised = host
	}
	return c, err
}

func load(dir string, role Role, hosts []string) (*Credentials, error) {
	if dir == "" {
		return nil, nil
	}
	if strings.HasPrefix(dir, tokenPrefix) && len(dir) == tokenLength {
		return nil, errors.New("credentials are named by their folder, and this is a token")
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Credentials{dir: dir, role: role, hosts: hosts}
	if err := c.reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Dir returns the folder's absolute path.
func (c *Credentials) Dir() string {
	if c == nil {
		return ""
	}
	return c.dir
}

// reload adopts whatever has changed in the folder and can be used, and returns why the
// rest cannot. No file waits for an unrelated one, so that a revocation always counts.
func (c *Credentials) reload() error {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	old := c.current.Load()
	var e edition
	if old != nil {
		e = *old
	}
	found, err := readFiles(c.dir, e.files)
	if old == nil || found != old.files {
		err = cmp.Or(err, c.adopt(&e, found))
	}
	if err != nil {
		err = fmt.Errorf("credentials in %s: %w", c.dir, err)
	}
	if old == nil && err != nil || old != nil && e.files == old.files {
		return err
	}
	e.replaced, e.replace = context.WithCancel(context.Background())
	if c.current.Store(&e); old != nil {
		old.replace()
	}
	return err
}

// readFiles keeps the earlier content of a file that cannot be read.
func readFiles(dir string, f files) (_ files, failure error) {
	for name, content := range map[string]*string{TrustFile: &f.trust, IdentityFile: &f.identity, HashesFile: &f.hashes, TokenFile: &f.token} {
		data, err := textfile.Read(filepath.Join(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
			continue
		}
		*content = string(bytes.TrimSpace(data))
	}
	return f, failure
}

// adopt puts into e what can be used of the files that were found.
func (c *Credentials) adopt(e *edition, found files) error {
	err := c.adoptKeys(e, found.trust, found.identity, found.token)
	if err != nil && e.roots != nil {
		// Of two files that must agree, one may still agree with the other's last good content.
		_ = c.adoptKeys(e, found.trust, e.files.identity, e.token)
		_ = c.adoptKeys(e, e.trust, found.identity, found.token)
	}
	return cmp.Or(err, c.adoptTokens(e, found.hashes))
}

// adoptKeys takes what the party trusts and what it presents. After an error, e is unchanged.
func (c *Credentials) adoptKeys(e *edition, trust, identity, token string) error {
	next := *e
	next.trust, next.files.identity, next.token = trust, identity, token
	next.roots, next.identity, next.verified = x509.NewCertPool(), nil, new(verified)
	var err error
	switch next.oldest, err = oldestIn(trust); {
	case e.roots != nil && next.files == e.files:
		return nil
	case err != nil:
		return err
	case !next.roots.AppendCertsFromPEM([]byte(trust)):
		return fmt.Errorf("no usable %s; name one of the folders that \"cascade init\" lists", TrustFile)
	case c.role != "" && identity == "":
		return fmt.Errorf("no %s; this command needs the folder %q that \"cascade init\" makes", IdentityFile, c.role)
	case identity == "" && token == "":
		return fmt.Errorf("both %s and %s are missing or empty", TokenFile, IdentityFile)
	case identity != "":
		if err := next.parseIdentity(c.role, c.hosts); err != nil {
			return fmt.Errorf("%s: %w", IdentityFile, err)
		}
		if next.gateway && token == "" {
			return fmt.Errorf("%s is missing or empty", TokenFile)
		}
	}
	*e = next
	return nil
}

// adoptTokens takes the list of token hashes. After an error, e is unchanged.
func (c *Credentials) adoptTokens(e *edition, hashes string) error {
	if (c.role == Node || c.role == Gateway) && hashes == "" {
		return fmt.Errorf("no list of %s; this command needs the folder %q that \"cascade init\" makes", HashesFile, c.role)
	}
	grants, err := parseTokens(hashes)
	if err != nil {
		return err
	}
	e.hashes, e.tokens = hashes, rightsOf(grants, e.tokens)
	return nil
}

// Watch rereads the folder every second until ctx ends, and weighs the tokens' writes. While a file cannot be used,
// as in the middle of a copy, its last good content stays in force.
func (c *Credentials) Watch(ctx context.Context, log *slog.Logger) {
	if c == nil {
		return
	}
	ticker := time.NewTicker(reloadEvery)
	defer ticker.Stop()
	var said string
	var saidAt time.Time
	for seen := c.current.Load(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		weigh(seen.tokens)
		err := c.reload()
		if now := c.current.Load(); now != seen {
			seen, said = now, ""
			log.Info("adopted new credentials", "dir", c.dir, "tokens", len(now.tokens))
		}
		if err == nil {
			err = cmp.Or(seen.checkExpiry(), seen.checkNames(c.advertised))
		}
		if err != nil && (err.Error() != said || time.Since(saidAt) > nagEvery) {
			said, saidAt = err.Error(), time.Now()
			log.Warn("the credentials need attention; the last good ones stay in use", "error", err)
		}
	}
}

// Expiring returns when the party's certificate expires, or the zero time unless that is near.
func (c *Credentials) Expiring() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.current.Load().expiring()
}

func (e *edition) expiring() time.Time {
	for _, identity := range e.identity {
		if end := identity.Leaf.NotAfter; time.Until(end) < expiryNotice {
			return end
		}
	}
	return time.Time{}
}

func (e *edition) checkExpiry() error {
	if end := e.expiring(); !end.IsZero() {
		return fmt.Errorf("the certificate expires on %s; run \"cascade cert renew\"", end.Format(time.DateOnly))
	}
	return nil
}

func (e *edition) checkNames(host string) error {
	if host != "" && e.identity[0].Leaf.VerifyHostname(host) != nil {
		return fmt.Errorf("the key may not sign for %s, so Redis clients and browsers cannot connect by it; list it for \"cascade cert renew\"", host)
	}
	return nil
}

// Changed returns a channel that is closed when the credentials next change.
func (c *Credentials) Changed() <-chan struct{} {
	if c == nil {
		return nil
	}
	return c.current.Load().replaced.Done()
}

// Current returns a context that ends when the credentials next change.
func (c *Credentials) Current() context.Context { return c.current.Load().replaced }

// While returns once a change of the credentials has made valid false, or ctx ends.
func (c *Credentials) While(ctx context.Context, valid func() bool) {
	for changed := c.Changed(); valid(); changed = c.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// Trusted returns the trusted authorities, in PEM.
func (c *Credentials) Trusted() string {
	if c == nil {
		return ""
	}
	return c.current.Load().trust
}

// Identity returns a server's last good key and certificate, in PEM.
func (c *Credentials) Identity() string { return c.current.Load().files.identity }
