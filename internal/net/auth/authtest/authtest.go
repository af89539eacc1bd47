// Package authtest makes credentials for tests.
package authtest

import (
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// Init makes a new cluster's credentials in a temporary folder.
func Init(t testing.TB) auth.Master {
	t.Helper()
	master := auth.Master(filepath.Join(t.TempDir(), "credentials"))
	if err := master.Init(); err != nil {
		t.Fatal(err)
	}
	return master
}

// Load reads one party's folder.
func Load(t testing.TB, dir string) *auth.Credentials {
	t.Helper()
	credentials, err := auth.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}
