//go:build faults

package strain

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

var impatient = flag.Int("impatient", 0, "Redis clients that give up after 250 ms and connect again (default: skip that test)")

const shortPatience = 250 * time.Millisecond

// impatientCrowd sends one SET after another on each of its connections.
type impatientCrowd struct {
	t           *testing.T
	addr, token string

	answered, timedOut atomic.Int64
}

// useConnection returns when a request or the connecting has taken too long, or the server has hung up.
func (c *impatientCrowd) useConnection(ctx context.Context) {
	deadline := time.Now().Add(shortPatience)
	socket, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", c.addr)
	if err != nil {
		time.Sleep(time.Until(deadline))
		return
	}
	if c.token != "" {
		socket = tls.Client(socket, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
	}
	defer socket.Close()
	var request []byte
	reply, value := make([]byte, 256), strings.Repeat("v", 100)
	ask := func(words ...string) (got []byte, ok bool) {
		_ = socket.SetDeadline(time.Now().Add(shortPatience))
		request = respclient.AppendCommand(request[:0], words...)
		if _, err := socket.Write(request); err != nil {
			return nil, false
		}
		n, err := socket.Read(reply)
		return reply[:n], err == nil
	}
	if c.token != "" {
		if got, _ := ask("AUTH", c.token); string(got) != "+OK\r\n" {
			return
		}
	}
	for ctx.Err() == nil {
		switch got, ok := ask("SET", fmt.Sprint("k", rand.IntN(200_000)), value); {
		case !ok:
			c.timedOut.Add(1)
			return
		case string(got) == "+OK\r\n":
			c.answered.Add(1)
		case bytes.HasPrefix(got, []byte("-OVERLOADED max number")):
			return
		case !bytes.HasPrefix(got, []byte("-OVERLOADED")):
			c.t.Errorf("a SET got %q", got)
		}
	}
}

// measure logs what so many clients get, from their third second on.
func (c *impatientCrowd) measure(clients int) {
	const seconds = 8
	ctx, stop := context.WithCancel(c.t.Context())
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for ctx.Err() == nil {
				c.useConnection(ctx)
			}
		})
	}
	time.Sleep(2 * time.Second)
	answered, timedOut := c.answered.Load(), c.timedOut.Load()
	time.Sleep(seconds * time.Second)
	c.t.Logf("%d clients: %d answers and %d timeouts a second", clients, (c.answered.Load()-answered)/seconds, (c.timedOut.Load()-timedOut)/seconds)
	stop()
	all.Wait()
}

// It opens over 100,000 connections, and so runs only on request.
func TestImpatientRedisClients(t *testing.T) {
	if *impatient == 0 {
		t.Skip("it needs -impatient")
	}
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		for _, server := range []string{"gateway", "follower"} {
			t.Run(server+"/"+name, func(t *testing.T) {
				r := start(t, devcluster.Options{Nodes: 5, GatewaysPerRegion: 1, Secure: secure})
				credentials, err := auth.Load(r.ClientCredentials())
				r.must(err)
				c := &impatientCrowd{t: t, addr: r.Gateways[0].RESP, token: credentials.Token()}
				if server == "follower" {
					c.addr = r.Nodes[4].RESP
				}
				c.measure(*impatient / 20)
				c.measure(*impatient)
				r.wantNoFailover()
			})
		}
	}
}
