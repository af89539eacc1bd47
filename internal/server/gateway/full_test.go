package gateway

import (
	"crypto/tls"
	"io"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/redis/go-redis/v9"
)

func TestAFullGatewayRefusesAGoClientWithoutAHandshake(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true})
	addr := start(t, Options{Seeds: cluster.Addrs(), Credentials: cluster.Master.Server(auth.Gateway), MaxClients: 1}).Addr
	credentials, err := auth.Load(cluster.ClientCredentials())
	if err != nil {
		t.Fatal(err)
	}
	config := credentials.ResumingDialTLS()
	if err := connect(t, redis.Options{Addr: addr, TLSConfig: config, Password: credentials.Token()}).Ping(t.Context()).Err(); err != nil {
		t.Fatal(err)
	}
	const full = "OVERLOADED max number of clients"
	if _, err := cascade.Dial(t.Context(), addr, cascade.Options{Credentials: cluster.ClientCredentials()}); err == nil || !strings.Contains(err.Error(), full) {
		t.Errorf("a Go client past the limit got %v", err)
	}
	redisClient, err := tls.Dial("tcp", addr, config)
	if err != nil {
		t.Fatal(err)
	}
	defer redisClient.Close()
	if reply, _ := io.ReadAll(redisClient); !strings.Contains(string(reply), full) {
		t.Errorf("a Redis client past the limit got %q", reply)
	}
	config = config.Clone()
	config.NextProtos = []string{"cascade-patient"} // As every Go client offers.
	if conn, err := tls.Dial("tcp", addr, config); err == nil {
		_ = conn.Close()
		t.Error("the gateway shook hands with a Go client that it had no room for")
	}
}
