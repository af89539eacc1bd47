package auth

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// ledger is what a Master remembers about the servers' keys. One that lacks the file has the zero value.
type ledger struct {
	Reach       Reach        `json:"hosts,omitzero"`
	Generation  generation   `json:"generation"`            // Of the newest keys.
	Withdrawals []generation `json:"withdrawals,omitempty"` // Each that has been the oldest good one. A server may still go by any.
}

func (l ledger) oldest() generation { return slices.Max(append([]generation{0}, l.Withdrawals...)) }

func (m Master) ledger() (l ledger, _ error) {
	path := m.path(authorityDir, ledgerFile)
	data, err := textfile.Read(path)
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return l, fmt.Errorf("read %s: %w", path, err)
	}
	return l, nil
}

func (m Master) writeLedger(l ledger) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return writeSecret(m.path(authorityDir, ledgerFile), append(data, '\n'))
}

// Renew gives the servers new keys for the same hosts, signed by the newest authority.
func (m Master) Renew() error { return m.RenewFor(Reach{}) }

// RenewFor is Renew for other hosts, if reach lists any.
func (m Master) RenewFor(reach Reach) error {
	if err := reach.check(); err != nil {
		return err
	}
	return m.editCertificates(func(newest tls.Certificate) error {
		l, err := m.ledger()
		if err != nil {
			return err
		}
		if l.Generation++; reach.Limited() {
			l.Reach = reach
		}
		return m.issueKeys(l, newest)
	})
}

// issueKeys saves the ledger first, so that a killed step's generation is never used again.
func (m Master) issueKeys(l ledger, newest tls.Certificate) error {
	if err := m.writeLedger(l); err != nil {
		return err
	}
	return errors.Join(m.issueKey(Node, newest), m.issueKey(Control, newest), m.renewGateways(newest))
}

func (m Master) issueKey(role Role, newest tls.Certificate) error {
	l, err := m.ledger()
	if err != nil {
		return err
	}
	return issueTo(m.path(string(role), IdentityFile), l.identityTemplate(role), &newest)
}

// Withdraw ends the trust in every server's key from before the last renewal.
func (m Master) Withdraw() error {
	return m.editCertificates(func(tls.Certificate) error {
		l, ledgerErr := m.ledger()
		identities, err := m.identities()
		if err := errors.Join(ledgerErr, err); err != nil {
			return err
		}
		for _, identity := range identities {
			if generationOf(identity) != l.Generation {
				return errors.New("the last renewal did not finish, or an older program made it; run \"cascade cert renew\" and copy the keys first")
			}
		}
		if l.Generation == l.oldest() {
			return errors.New("only the newest keys are good already; to withdraw those, run \"cascade cert renew\" and copy the keys first")
		}
		l.Withdrawals = append(l.Withdrawals, l.Generation)
		return m.writeLedger(l)
	})
}
