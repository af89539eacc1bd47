package auth

import (
	"bytes"
	"crypto/tls"
	"os"
	"slices"

	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// gatewayToken names the token with which gateways call the nodes.
const gatewayToken = "cascade-gateway"

// hasGateways is false for a Master from before there were gateways, until it is renewed.
func (m Master) hasGateways() bool {
	_, err := os.Stat(m.Server(Gateway))
	return err == nil
}

// AddGateways makes the gateways' folder if it is missing, and changes no other key.
func (m Master) AddGateways() error {
	if m.hasGateways() {
		return nil
	}
	return m.editCertificates(m.renewGateways)
}

// renewGateways gives the gateways a new key, and a new token unless theirs is valid.
func (m Master) renewGateways(newest tls.Certificate) error {
	grants, err := m.Tokens()
	if err != nil {
		return err
	}
	if err := m.issueKey(Gateway, newest); err != nil {
		return err
	}
	path := m.path(string(Gateway), TokenFile)
	old, _ := textfile.Read(path) // If it fails, no grant matches.
	if !slices.ContainsFunc(grants, func(g Grant) bool { return g.hash == hashOf(string(bytes.TrimSpace(old))) }) {
		token := newToken()
		grants = append(slices.DeleteFunc(grants, func(g Grant) bool { return g.Name == gatewayToken }), Grant{Name: gatewayToken, Access: ReadWrite, hash: hashOf(token)})
		if err := writeSecret(path, []byte(token+"\n")); err != nil {
			return err
		}
	}
	return m.writeTokens(grants)
}
