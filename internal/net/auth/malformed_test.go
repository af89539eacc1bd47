package auth_test

import (
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

func malformedRequests(token string) []string {
	headers := " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n"
	requests := []string{
		"", "\x16\x03\x01\xff\xff", "\x16\x03\x01\x00\x04\x01\xff\xff\xff", "*1\r\n$4\r\nPING\r\n",
		http2.ClientPreface + "\xff\xff\xff\x01\x04\x00\x00\x00\x01", http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x00\x01\x01\x04\x00\x00\x00\x01\xff",
		"GET / HTTP/1.1\r\nHost: [\r\nAuthorization: Basic =\r\n\r\n", "GET /" + headers + "X: " + strings.Repeat("x", 2<<20) + "\r\n\r\n",
	}
	for _, path := range []string{
		"/", "/%", "//..//metrics", "/readyz?exclude=%00", "/raft", "/raft/snapshot", "/raft/stream/message/x", "/members/promote/x", "/leases",
		"/api/tree?shard=-1", "/api/tree?key=%22%5c",
	} {
		requests = append(requests, "GET "+path+headers+"\r\n", "POST "+path+headers+"Content-Length: 99\r\n\r\n\xff", "POST "+path+headers+"Transfer-Encoding: chunked\r\n\r\n-1\r\n")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, request := range requests[1:] {
		damaged := []byte(request)
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		requests = append(requests, string(damaged))
	}
	return requests
}

func TestMalformedInputHarmsNoHTTPOrControlPort(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	member, token := authtest.Load(t, c.Master.Server(auth.Control)), authtest.Load(t, c.AdminCredentials()).Token()
	for addr, role := range map[string]auth.Role{c.Nodes[0].HTTP: auth.Node, c.ControlAddrs[0]: auth.Control, peerAddr(c): auth.Control} {
		for _, request := range malformedRequests(token) {
			plain, err := net.Dial("tcp", addr)
			must(t, err)
			secure, err := tls.Dial("tcp", addr, member.DialTLS(role))
			must(t, err)
			for _, conn := range []net.Conn{plain, secure} {
				must(t, conn.SetDeadline(time.Now().Add(patience)))
				_, _ = io.WriteString(conn, request) // The server may hang up first.
				_ = conn.(interface{ CloseWrite() error }).CloseWrite()
				if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
					t.Fatalf("%s hangs on %.40q", addr, request)
				}
				conn.Close()
			}
		}
	}
	must(t, askStore(t, c, c.Credentials.Dir()))
	if response, _, err := fetch(t, member.DialTLS(auth.Node), "GET", c.Nodes[0].URL+"/healthz"); response.StatusCode != http.StatusOK {
		t.Errorf("a probe got %d and %v", response.StatusCode, err)
	}
}
