package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"slices"
	"time"
)

var bothEnds = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

func authorityTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Cascade authority " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityLife), IsCA: true, MaxPathLen: 1, KeyUsage: x509.KeyUsageCertSign,
	}
}

// identityTemplate is what goes into a role's IdentityFile. Nodes get an issuer
// that can sign for their hosts, but not for the control store. So do gateways, but theirs vouches for no caller.
func (l ledger) identityTemplate(role Role) *x509.Certificate {
	if role == Control {
		var names []string
		for _, g := range slices.Compact(slices.Concat([]generation{0}, l.Withdrawals, []generation{l.Generation}))[1:] {
			names = append(names, g.memberName())
		}
		member := serverTemplate(Control, names)
		member.Subject.SerialNumber = l.Generation.String()
		return member
	}
	issuer := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Cascade " + string(role) + "s", SerialNumber: l.Generation.String()},
		NotAfter: time.Now().Add(identityLife), IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		ExtKeyUsage: bothEnds, ExcludedDNSDomains: []string{Control.ServerName()}, PermittedDNSDomainsCritical: true,
	}
	if role == Gateway {
		issuer.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	}
	l.Reach.of(role).constrain(issuer)
	return issuer
}

func serverTemplate(role Role, hosts []string) *x509.Certificate {
	t := &x509.Certificate{
		Subject:  pkix.Name{CommonName: role.ServerName()},
		NotAfter: time.Now().Add(identityLife), KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: bothEnds, DNSNames: []string{role.ServerName()},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else if hostPattern.MatchString(host) {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

// issue makes a key and its certificate. Without an issuer it signs itself.
func issue(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-backdate), true
	if issuer.Leaf.NotAfter.Before(template.NotAfter) {
		template.NotAfter = issuer.Leaf.NotAfter
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	made := tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
	if issuer.Leaf.MaxPathLenZero { // The other end has the authority, but not the nodes' issuer.
		made.Certificate = append(made.Certificate, issuer.Certificate...)
	}
	made.Leaf, err = x509.ParseCertificate(der)
	return made, err
}

func encodeCertificate(c tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Leaf.Raw})
}

func encodeWithKey(c tls.Certificate) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
	return append(encodeCertificate(c), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), err
}
