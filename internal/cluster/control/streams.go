package control

import (
	"context"
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// timeOutStreams ends this member's silent connections to the others, until ctx ends.
//
// A member dials each other one, and then only reads Raft's messages from that stream.
// etcd sends a heartbeat on it three times in each ConnReadTimeout, but never applies
// that timeout: it sets http.Transport.Dial, which is ignored beside DialContext. So a
// stream that a cut has stalled would wait for TCP's next retransmission, which can take
// minutes. etcd gives no access to the transport, so this works on the sockets.
func (m Member) timeOutStreams(ctx context.Context, server *etcdserver.EtcdServer) {
	const looksPerTimeout = 10
	for clock.Sleep(ctx, rafthttp.ConnReadTimeout/looksPerTimeout) == nil {
		var peers peerAddrs
		for _, member := range server.Cluster().Members() {
			if member.ID != server.MemberID() {
				peers = append(peers, member.PeerURLs...)
			}
		}
		if len(peers) == 0 {
			continue
		}
		if err := shutDownSilent(peers.include, rafthttp.ConnReadTimeout); err != nil {
			m.Logger.Warn("cannot look for stalled connections to the other members", "error", err)
		}
	}
}

// peerAddrs are the URLs of members' peer ports.
type peerAddrs []string

// include matches a host name by its port alone. A lookup may hang during a cut, and
// whoever loses a silent connection by mistake dials again.
func (p peerAddrs) include(remote netip.AddrPort) bool {
	return slices.ContainsFunc(p, func(peer string) bool {
		u, err := url.Parse(peer)
		if err != nil || u.Port() != strconv.Itoa(int(remote.Port())) {
			return false
		}
		ip, err := netip.ParseAddr(u.Hostname())
		return err != nil || ip.WithZone("").Unmap() == remote.Addr().Unmap()
	})
}
