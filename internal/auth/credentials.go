// Package auth decides who may do what. Every party, server or client, is given
// one folder of credentials; docs/security.md describes them.
//
// A nil *Credentials stands for an open cluster on loopback: no TLS, and everyone
// may do everything.
package auth

import (
	"bytes"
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

	"github.com/cascade-kv/cascade/internal/textfile"
)

// The files of one party's folder. Each is replaced on its own, so a key shares
// a file with its certificate.
const (
	TrustFile    = "ca.crt"       // The authorities to trust. Everyone has it.
	IdentityFile = "identity.pem" // A node's or control member's key and certificate.
	HashesFile   = "tokens"       // A node's list of token hashes.
	TokenFile    = "token"        // A client's secret.
)

const (
	reloadEvery = time.Second
	// expiryNotice is how long before its certificate expires a server starts to warn.
	expiryNotice = 30 * 24 * time.Hour
	nagEvery     = time.Hour
)

// Credentials are one party's folder, as last read. They are safe for concurrent use.
type Credentials struct {
	dir   string
	role  Role     // Empty for a party that only dials.
	hosts []string // By which clients may reach this node.

	reloading sync.Mutex
	current   atomic.Pointer[edition]
}

// edition is what the folder held at one time.
type edition struct {
	files
	roots    *x509.CertPool
	identity []tls.Certificate // One, or none for a client.
	tokens   map[tokenHash]Access

	replaced context.Context // Ends when there is a newer edition.
	replace  context.CancelFunc
}

type files struct{ trust, identity, hashes, token string }

// Load reads the folder of a party that only dials. An empty dir gives nil.
func Load(dir string) (*Credentials, error) { return load(dir, "", nil) }

// LoadServer reads the folder of a server that is about to listen on these
// addresses. An empty dir gives nil, and is refused unless all are on loopback.
// A node's certificate names the addresses, and also advertise unless it is empty.
func LoadServer(dir string, role Role, advertise string, listen ...string) (*Credentials, error) {
	if dir == "" {
		return nil, requireLoopback(role, listen)
	}
	return load(dir, role, hostsOf(advertise, listen))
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

// reload adopts the folder's content if it has changed and can be used.
func (c *Credentials) reload() error {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	old := c.current.Load()
	found, err := readFiles(c.dir)
	if err == nil && old != nil && found == old.files {
		return nil
	}
	e := &edition{files: found}
	if err == nil {
		err = c.parse(e)
	}
	if err != nil {
		return fmt.Errorf("credentials in %s: %w", c.dir, err)
	}
	e.replaced, e.replace = context.WithCancel(context.Background())
	if c.current.Store(e); old != nil {
		old.replace()
	}
	return nil
}

func readFiles(dir string) (f files, err error) {
	for name, content := range map[string]*string{TrustFile: &f.trust, IdentityFile: &f.identity, HashesFile: &f.hashes, TokenFile: &f.token} {
		data, err := textfile.Read(filepath.Join(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return f, err
		}
		*content = string(bytes.TrimSpace(data))
	}
	return f, nil
}

func (c *Credentials) parse(e *edition) (err error) {
	e.roots = x509.NewCertPool()
	switch {
	case !e.roots.AppendCertsFromPEM([]byte(e.trust)):
		return fmt.Errorf("no usable %s; name one of the folders that \"cascade init\" lists", TrustFile)
	case c.role != "" && e.files.identity == "":
		return fmt.Errorf("no %s; this command needs the folder %q that \"cascade init\" makes", IdentityFile, c.role)
	case c.role == Node && e.hashes == "":
		return fmt.Errorf("no list of %s; this command needs the folder %q that \"cascade init\" makes", HashesFile, c.role)
	case e.files.identity == "" && e.token == "":
		return fmt.Errorf("both %s and %s are missing or empty", TokenFile, IdentityFile)
	}
	if e.files.identity != "" {
		if err := e.parseIdentity(c.role, c.hosts); err != nil {
			return fmt.Errorf("%s: %w", IdentityFile, err)
		}
	}
	tokens, err := parseTokens(e.hashes)
	e.tokens = make(map[tokenHash]Access, len(tokens))
	for _, t := range tokens {
		e.tokens[t.hash] = t.Access
	}
	return err
}

// Watch rereads the folder every second until ctx ends. While it cannot be used,
// as in the middle of a copy, the last good content stays in force.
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
		err := c.reload()
		if now := c.current.Load(); now != seen {
			seen, said = now, ""
			log.Info("adopted new credentials", "dir", c.dir, "tokens", len(now.tokens))
		}
		if err == nil {
			err = seen.checkExpiry()
		}
		if err != nil && (err.Error() != said || time.Since(saidAt) > nagEvery) {
			said, saidAt = err.Error(), time.Now()
			log.Warn("the credentials need attention; the last good ones stay in use", "error", err)
		}
	}
}

func (e *edition) checkExpiry() error {
	for _, identity := range e.identity {
		if end := identity.Leaf.NotAfter; time.Until(end) < expiryNotice {
			return fmt.Errorf("the certificate expires on %s; run \"cascade cert renew\"", end.Format(time.DateOnly))
		}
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

// Trusted returns the trusted authorities, in a form that is only for comparing.
func (c *Credentials) Trusted() string {
	if c == nil {
		return ""
	}
	return c.current.Load().trust
}
