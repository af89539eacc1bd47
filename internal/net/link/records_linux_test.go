package link

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

func noError(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// recordsPair returns the ends of a Redis connection with TLS, after the handshake.
func recordsPair(t *testing.T) (server net.Conn, secure *tls.Conn) {
	master := auth.Master(filepath.Join(t.TempDir(), "credentials"))
	noError(t, master.Init())
	credentials, err := auth.LoadServer(master.Server(auth.Gateway), auth.Gateway, "")
	noError(t, err)
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	noError(t, err)
	defer plain.Close()
	client, err := net.Dial("tcp", plain.Addr().String())
	noError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	server, err = BatchRecords(plain, func(l net.Listener) net.Listener {
		return credentials.Listener(l, "", func(*tls.ClientHelloInfo) error { return nil })
	}).Accept()
	noError(t, err)
	server = Adopt(server)
	t.Cleanup(func() { _ = server.Close() })

	secure = tls.Client(&withholding{Conn: client}, credentials.DialTLS(auth.Node))
	go secure.Write([]byte{0}) //nolint:errcheck // If it fails, so does the read.
	_, err = server.Read(make([]byte, 1))
	noError(t, err)
	return server, secure
}

func TestOneReadOfRecordsLeavesPartOfAFullSocketInTheKernel(t *testing.T) {
	const sent = batchedRecordBytes + 8<<10
	server, secure := recordsPair(t)
	_, err := secure.Write(make([]byte, sent))
	noError(t, err)
	noError(t, awaitShown("the input", func() bool { return Unread(server) >= sent }))
	if _, err = server.Read(make([]byte, 1)); err != nil || Unread(server) < sent-batchedRecordBytes {
		t.Errorf("%d bytes are left, with %v", Unread(server), err)
	}
}

// The client's acknowledgement of a reply is its last packet, and is not its hang-up.
func TestAnEndOfTLSThatIsReadLateIsAsOldAsItsBytes(t *testing.T) {
	server, secure := recordsPair(t)
	noError(t, secure.CloseWrite())
	time.Sleep(200 * time.Millisecond)
	_, err := server.Write([]byte("+"))
	noError(t, err)
	_, err = secure.Read(make([]byte, 1))
	noError(t, err)
	time.Sleep(60 * time.Millisecond) // The client's kernel holds its acknowledgement for 40 ms.
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v", err)
	}
	if caller := CallerOf(server); !caller.Gone || caller.Unheard < caller.Silent {
		t.Errorf("got %+v", caller)
	}
}

// withholding keeps back the last byte of what it is given.
type withholding struct {
	net.Conn
	on   bool
	last []byte
}

func (w *withholding) Write(p []byte) (int, error) {
	if !w.on {
		return w.Conn.Write(p)
	}
	w.last = []byte{p[len(p)-1]}
	_, err := w.Conn.Write(p[:len(p)-1])
	return len(p), err
}

func TestReadNowDoesNotWaitForTheRestOfARecord(t *testing.T) {
	server, secure := recordsPair(t)
	ready, buf := make(chan struct{}, 1), make([]byte, 64)
	readWhenReady := func() string {
		if Notify(server, func() { ready <- struct{}{} }) {
			<-ready
		}
		n, err := ReadNow(server, buf)
		noError(t, err)
		return string(buf[:n])
	}
	raw := secure.NetConn().(*withholding)
	raw.on = true
	_, err := secure.Write([]byte("PING"))
	noError(t, err)
	for range 2 {
		if n, err := ReadNow(server, buf); n != 0 || err != nil {
			t.Fatalf("part of a record gave %d bytes and %v", n, err)
		}
	}
	_, err = raw.Conn.Write(raw.last)
	noError(t, err)
	got := ""
	for got == "" {
		got = readWhenReady()
	}
	if got != "PING" {
		t.Errorf("the whole record gave %q", got)
	}
}
