package auth_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

func TestStrangersGiveWayOnTheRedisAndHTTPPorts(t *testing.T) {
	const limit = 16
	c := start(t, devcluster.Options{Secure: true})
	node := c.Nodes[3]
	node.Terminate()
	node.Argv = append(node.Argv, "--max-clients", fmt.Sprint(limit))
	must(t, node.Restart())
	devclustertest.WaitReady(t, c)
	config, token := stockTLS(t, c.ClientCredentials()), authtest.Load(t, c.ClientCredentials()).Token()

	for range limit {
		silent, err := net.Dial("tcp", node.RESP)
		must(t, err)
		defer silent.Close()
		idle, err := tls.Dial("tcp", strings.Trim(strings.TrimPrefix(node.URL, "https:"), "/"), config)
		must(t, err)
		defer idle.Close()
		_, err = fmt.Fprint(idle, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		must(t, err)
	}
	if err := dialRedis(t, node.RESP, config, token).Ping(t.Context()).Err(); err != nil {
		t.Errorf("a Redis client got %v", err)
	}
	if response, _, err := fetch(t, config, "GET", node.URL+"/healthz"); response.StatusCode != http.StatusOK {
		t.Errorf("a probe got %d and %v", response.StatusCode, err)
	}
}
