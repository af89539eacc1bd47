package auth_test

import (
	"io"
	"net/http"
	"os/exec"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

func TestTheArchiversPortIsGuardedLikeAnyOther(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	args := []string{"backup", t.TempDir(), "--follow", "--addr", c.Addr(), "--credentials", c.Master.Client("admin"), "--http"}
	expect(t, "a port beyond loopback", run(t, append(args, "0.0.0.0:0")...), "name that folder with --http-credentials")

	addr := devclustertest.FreeAddr(t)
	archiver := exec.CommandContext(t.Context(), devclustertest.Binary(t), append(args, addr, "--http-credentials", c.Master.Server(auth.Gateway))...)
	archiver.Stdout, archiver.Stderr = io.Discard, t.Output()
	must(t, archiver.Start())
	t.Cleanup(func() { _ = archiver.Wait() })
	config, token := stockTLS(t, c.ClientCredentials()), authtest.Load(t, c.Master.Client("read-only")).Token()
	eventually(t, "a probe needs no token", func() bool {
		response, _, _ := fetch(t, config, "GET", "https://"+addr+"/healthz")
		return response.StatusCode == http.StatusOK
	})
	for token, want := range map[string]int{"": http.StatusUnauthorized, token: http.StatusOK} {
		if response, _, err := fetch(t, config, "GET", "https://"+addr+"/metrics", "Authorization", "Bearer "+token); response.StatusCode != want {
			t.Errorf("the metrics gave %d and %v, want %d", response.StatusCode, err, want)
		}
	}
}
