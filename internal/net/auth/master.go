package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// DefaultDir is where "cascade init" puts a Master.
const DefaultDir = "cascade-credentials"

// The parts of a Master that no server or client is given.
const (
	authorityDir = "authority"
	newestFile   = "newest.pem"   // The authority that signs, with its key.
	previousFile = "previous.crt" // While it is being replaced, the one before.
	ledgerFile   = "ledger.json"
	clientsDir   = "clients"
)

const privateDir = 0o700

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// Master is the folder from which a cluster's credentials are handed out. It
// holds the authority's key, and a folder for each party.
type Master string

// Server returns the folder of the servers of a role.
func (m Master) Server(role Role) string { return m.path(string(role)) }

// Client returns the folder of the token with this name. Init names one token
// after each level of Access.
func (m Master) Client(name string) string { return m.path(clientsDir, name) }

func (m Master) path(parts ...string) string {
	return filepath.Join(append([]string{string(m)}, parts...)...)
}

// Init makes a new cluster's credentials, all or nothing. It returns an error that
// is fs.ErrExist if the folder holds anything.
func (m Master) Init() error { return m.InitFor(Reach{}) }

// InitFor is Init with keys that sign only for some hosts.
func (m Master) InitFor(reach Reach) error {
	if err := reach.check(); err != nil {
		return err
	}
	dir := filepath.Clean(string(m))
	if entries, err := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and credentials are never overwritten: %w", dir, fs.ErrExist)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(dir), privateDir); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".cascade-init-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := Master(draft).fill(reach); err != nil {
		return err
	}
	if err := syscall.Rename(draft, dir); err != nil { // It replaces only an empty folder.
		return fmt.Errorf("cannot make %s; name a new folder inside it: %w", dir, err)
	}
	return syncDir(filepath.Dir(dir))
}

func (m Master) fill(reach Reach) error {
	if err := issueTo(m.path(authorityDir, newestFile), authorityTemplate(), nil); err != nil {
		return err
	}
	if err := writeSecret(m.path(string(Node), HashesFile), formatTokens(nil)); err != nil {
		return err
	}
	for access := ReadOnly; access <= Admin; access++ {
		if err := m.AddToken(access.String(), access, Terms{}); err != nil {
			return err
		}
	}
	err := m.editCertificates(func(newest tls.Certificate) error { return m.issueKeys(ledger{Reach: reach}, newest) })
	return errors.Join(err, syncDir(m.path(clientsDir)), syncDir(string(m)))
}

// edit runs change with the newest authority, while no other edit runs.
func (m Master) edit(change func(newest tls.Certificate) error) error {
	lock, err := os.Open(m.path(authorityDir))
	if err != nil {
		return fmt.Errorf("%s was not made by \"cascade init\": %w", m, err)
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	newest, err := m.newest()
	if err != nil {
		return err
	}
	return change(newest)
}

// editCertificates is edit for a step that builds on the last, and brings every folder's TrustFile up to date.
// A token's edit touches no other client's folder, so none can hold it up.
func (m Master) editCertificates(change func(newest tls.Certificate) error) error {
	return m.edit(func(newest tls.Certificate) error {
		if err := m.repair(newest); err != nil {
			return err
		}
		if err := change(newest); err != nil {
			return err
		}
		return m.spreadTrust()
	})
}

// repair follows an edit that may have been killed. It undoes a replacement that made no new
// authority, and finishes one that did not reach the trust files.
func (m Master) repair(newest tls.Certificate) error {
	path := m.path(authorityDir, previousFile)
	if previous, _ := os.ReadFile(path); bytes.Equal(previous, encodeCertificate(newest)) {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return m.spreadTrust()
}

func (m Master) newest() (tls.Certificate, error) {
	return loadPair(m.path(authorityDir, newestFile))
}

func loadPair(path string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return pair, fmt.Errorf("read %s: %w", path, err)
	}
	return pair, nil
}

func (m Master) spreadTrust() error {
	grants, err := m.Tokens()
	if err != nil {
		return err
	}
	dirs := []string{m.Server(Node), m.Server(Control)}
	if m.hasGateways() {
		dirs = append(dirs, m.Server(Gateway))
	}
	for _, g := range grants {
		// A client's folder may have been moved away, to keep its token off this machine.
		if _, err := os.Stat(m.Client(g.Name)); err == nil && namePattern.MatchString(g.Name) {
			dirs = append(dirs, m.Client(g.Name))
		}
	}
	return m.writeTrust(dirs...)
}

func (m Master) writeTrust(dirs ...string) error {
	newest, err := m.newest()
	if err != nil {
		return err
	}
	previous, err := os.ReadFile(m.path(authorityDir, previousFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l, err := m.ledger()
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		if err := writeSecret(filepath.Join(dir, TrustFile), slices.Concat(l.oldest().withdrawal(), encodeCertificate(newest), previous)); err != nil {
			return err
		}
	}
	return nil
}

// Tokens lists the tokens that nodes accept.
func (m Master) Tokens() ([]Grant, error) {
	text, err := textfile.Read(m.path(string(Node), HashesFile))
	if err != nil {
		return nil, fmt.Errorf("%s was not made by \"cascade init\": %w", m, err)
	}
	return parseTokens(string(text))
}

// editTokens gives change the list, and the index of name in it or -1.
func (m Master) editTokens(name string, change func(grants []Grant, at int) ([]Grant, error)) error {
	if !namePattern.MatchString(name) {
		return errors.New("a token's name has up to 64 small letters, digits, dots, dashes and underscores, and starts with a letter or digit")
	}
	return m.edit(func(tls.Certificate) error {
		grants, err := m.Tokens()
		if err != nil {
			return err
		}
		if grants, err = change(grants, slices.IndexFunc(grants, func(g Grant) bool { return g.Name == name })); err != nil {
			return err
		}
		return m.writeTokens(grants)
	})
}

func (m Master) writeTokens(grants []Grant) error {
	if m.hasGateways() { // First, since an edit can be repeated until the nodes' list shows it.
		if err := writeSecret(m.path(string(Gateway), HashesFile), formatTokens(grants)); err != nil {
			return err
		}
	}
	return writeSecret(m.path(string(Node), HashesFile), formatTokens(grants))
}

// AddToken makes a token, in the folder that Client returns.
func (m Master) AddToken(name string, access Access, terms Terms) error {
	terms.OwnIDs = terms.Within != nil
	if err := terms.check(access); err != nil {
		return err
	}
	return m.editTokens(name, func(grants []Grant, at int) ([]Grant, error) {
		if at >= 0 {
			return nil, fmt.Errorf("there is a token named %s already", name)
		}
		if err := m.writeTrust(m.Client(name)); err != nil {
			return nil, err
		}
		token := newToken()
		return append(grants, Grant{name, access, terms, hashOf(token)}), writeSecret(filepath.Join(m.Client(name), TokenFile), []byte(token+"\n"))
	})
}

// RevokeToken takes a token off the nodes' list, and deletes its folder.
func (m Master) RevokeToken(name string) error {
	err := m.editTokens(name, func(grants []Grant, at int) ([]Grant, error) {
		if at < 0 {
			return nil, fmt.Errorf("there is no token named %s", name)
		}
		return slices.Delete(grants, at, at+1), nil
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(m.Client(name))
}

// AddAuthority makes a new authority, which everyone trusts beside the old one.
func (m Master) AddAuthority() error {
	return m.editCertificates(func(newest tls.Certificate) error {
		previous := m.path(authorityDir, previousFile)
		if _, err := os.Stat(previous); err == nil {
			return errors.New("an authority is being replaced already; finish with \"cascade cert renew\" and \"cascade cert retire\"")
		}
		if err := writeSecret(previous, encodeCertificate(newest)); err != nil {
			return err
		}
		return issueTo(m.path(authorityDir, newestFile), authorityTemplate(), nil)
	})
}

// RetireAuthority ends the trust in the old authority and all that it signed.
func (m Master) RetireAuthority() error {
	return m.editCertificates(func(newest tls.Certificate) error {
		identities, err := m.identities()
		if err != nil {
			return err
		}
		for _, identity := range identities {
			if identity.CheckSignatureFrom(newest.Leaf) != nil {
				return errors.New("the servers' certificates are still the old authority's; run \"cascade cert renew\" and copy them first")
			}
		}
		err = os.Remove(m.path(authorityDir, previousFile))
		if errors.Is(err, fs.ErrNotExist) {
			return errors.New("there is no old authority; \"cascade cert new-authority\" starts a replacement")
		}
		return err
	})
}

// identities returns the certificate in each role's folder.
func (m Master) identities() (all []*x509.Certificate, _ error) {
	for _, role := range []Role{Node, Control, Gateway} {
		if role == Gateway && !m.hasGateways() {
			continue
		}
		identity, err := loadPair(m.path(string(role), IdentityFile))
		if err != nil {
			return nil, err
		}
		all = append(all, identity.Leaf)
	}
	return all, nil
}

func issueTo(path string, template *x509.Certificate, issuer *tls.Certificate) error {
	made, err := issue(template, issuer)
	if err != nil {
		return err
	}
	encoded, err := encodeWithKey(made)
	if err != nil {
		return err
	}
	return writeSecret(path, encoded)
}

// writeSecret replaces a file atomically and durably. Only its owner can read it.
func writeSecret(path string, data []byte) error {
	if old, err := os.ReadFile(path); err == nil && slices.Equal(old, data) {
		return nil
	}
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, privateDir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), path), syncDir(dir))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
