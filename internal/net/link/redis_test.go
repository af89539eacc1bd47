package link

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

func TestOneReadTakesAllTheRecordsThatHaveArrived(t *testing.T) {
	const records = 40
	credentials := authtest.Load(t, authtest.Init(t).Server(auth.Node))
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	listener := BatchRecords(tcp, func(l net.Listener) net.Listener { return tls.NewListener(l, credentials.AcceptTLS(false)) })
	defer listener.Close()
	sent := make(chan error, 1)
	go func() {
		client, err := tls.Dial("tcp", tcp.Addr().String(), credentials.DialTLS(auth.Node))
		if err == nil {
			defer client.Close()
			_, err = client.Read(make([]byte, 1))
		}
		for i := 0; i < records && err == nil; i++ {
			_, err = client.Write([]byte("x"))
		}
		sent <- err
	}()
	server, err := listener.Accept()
	must(t, err)
	defer server.Close()
	_, err = server.Write([]byte("!"))
	must(t, err)
	must(t, <-sent)
	reads := 0
	for got := 0; got < records; reads++ {
		n, err := server.Read(make([]byte, 1024))
		must(t, err)
		got += n
	}
	if reads > records/4 { // Loopback may still be delivering the last few.
		t.Errorf("%d records took %d reads", records, reads)
	}
}

func TestOnlyRedisClientsMayUseTLS12(t *testing.T) {
	master, guests := authtest.Init(t), NewGuests(nil)
	node := newTestNet(t).start("a", "", with(t, master.Server(auth.Node)), func(o *Options) { o.Redis, o.Client = guests, func(*Conn, Hello) {} })
	credentials := authtest.Load(t, master.Client("read-only"))
	dial := func() net.Conn {
		config := credentials.DialTLS(auth.Node)
		config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		c, err := tls.Dial("tcp", node.addr, config)
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	_, err := dial().Write([]byte("*"))
	must(t, err)
	guest, err := guests.Accept()
	must(t, err)
	must(t, guest.Close())

	other := dial()
	must(t, writeGreeting(other, Hello{Kind: KindClient, Token: credentials.Token()}))
	if answer, _ := io.ReadAll(other); !strings.Contains(string(answer), "below 1.3") {
		t.Errorf("a Go client got %q", answer)
	}
}
