package main

import (
	"path/filepath"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

func (s *site) valkeyMaster() auth.Master { return auth.Master(filepath.Join(s.dir, "credentials")) }

// makeValkeyCredentials gives Valkey's servers certificates of the kind that Cascade's have.
func (s *site) makeValkeyCredentials() error {
	if err := s.valkeyMaster().Init(); err != nil {
		return err
	}
	own, err := auth.Load(s.valkeyMaster().Server(auth.Control))
	if err == nil {
		s.valkeyTLS = own.DialTLS(auth.Control)
	}
	return err
}

func (s *site) valkeyTLSFlags(port string) []string {
	folder := s.valkeyMaster().Server(auth.Control)
	identity := filepath.Join(folder, auth.IdentityFile)
	return []string{
		"--tls-port", port, "--tls-cert-file", identity, "--tls-key-file", identity, "--tls-auth-clients", "no",
		"--tls-replication", "yes", "--tls-ca-cert-file", filepath.Join(folder, auth.TrustFile),
	}
}

// writePort returns where a Valkey server takes its load and its replicas. With TLS, its plain port is left for the checks.
func (s *site) writePort(i int) string {
	if s.secure {
		i += syncCopies + s.followers
	}
	return s.port(i)
}
