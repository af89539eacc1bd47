package link

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

func TestOneReadOfRecordsLeavesPartOfAFullSocketInTheKernel(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	master := auth.Master(filepath.Join(t.TempDir(), "credentials"))
	check(master.Init())
	credentials, err := auth.LoadServer(master.Server(auth.Gateway), auth.Gateway, "")
	check(err)
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer plain.Close()
	client, err := net.Dial("tcp", plain.Addr().String())
	check(err)
	defer client.Close()
	server, err := BatchRecords(plain, func(l net.Listener) net.Listener {
		return credentials.Listener(l, "", func(context.Context) error { return nil })
	}).Accept()
	check(err)
	server = Adopt(server)
	defer server.Close()

	const sent = batchedRecordBytes + 8<<10
	secure := tls.Client(client, credentials.DialTLS(auth.Node))
	go secure.Write([]byte{0}) //nolint:errcheck // If it fails, so does the read.
	_, err = server.Read(make([]byte, 1))
	check(err)
	_, err = secure.Write(make([]byte, sent))
	check(err)
	check(awaitShown("the input", func() bool { return Unread(server) >= sent }))
	if _, err = server.Read(make([]byte, 1)); err != nil || Unread(server) < sent-batchedRecordBytes {
		t.Errorf("%d bytes are left, with %v", Unread(server), err)
	}
}
