package control

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestOnlySilentConnectionsToMembersAreEnded(t *testing.T) {
	t.Parallel()
	const limit = time.Second
	member, stranger := listen(t), listen(t)
	connect := func(l net.Listener) (dialled, accepted net.Conn) {
		dialled, err := net.Dial("tcp", l.Addr().String())
		must(t, err)
		accepted, err = l.Accept()
		must(t, err)
		t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
		must(t, dialled.SetDeadline(time.Now().Add(patience)))
		return dialled, accepted
	}
	pass := func(from, to net.Conn) error {
		_, sendErr := from.Write([]byte{0})
		_, err := to.Read(make([]byte, 1))
		return errors.Join(sendErr, err)
	}
	stalled, _ := connect(member)
	stream, streamEnd := connect(member)
	upload, uploadEnd := connect(member)
	idle, idleEnd := connect(stranger)
	time.Sleep(limit + limit/10)
	must(t, errors.Join(pass(streamEnd, stream), pass(upload, uploadEnd)))

	must(t, shutDownSilent(peerAddrs{"https://" + member.Addr().String()}.include, limit))
	if _, err := stalled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a stalled stream gave %v, want its end", err)
	}
	must(t, errors.Join(pass(streamEnd, stream), pass(upload, uploadEnd), pass(idleEnd, idle)))
}

func TestMembersAreMatchedByAddressOrElseByPort(t *testing.T) {
	peers := peerAddrs{"https://10.0.0.1:7001", "https://[fd00::1]:7001", "https://control-b:7003"}
	for remote, want := range map[string]bool{
		"10.0.0.1:7001": true, "[::ffff:10.0.0.1]:7001": true, "[fd00::1]:7001": true, "10.0.0.9:7003": true,
		"10.0.0.2:7001": false, "10.0.0.1:7000": false,
	} {
		if got := peers.include(netip.MustParseAddrPort(remote)); got != want {
			t.Errorf("%s: got %t, want %t", remote, got, want)
		}
	}
}
