package node

import (
	"cmp"
	"fmt"
	"net"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
)

// listeners are the node's three ports.
type listeners struct{ peer, resp, http net.Listener }

func (l *listeners) open(o Options) (err error) {
	if l.peer, err = net.Listen("tcp", o.Listen); err != nil {
		return fmt.Errorf("cannot listen for nodes and Go clients: %w", err)
	}
	if l.resp, err = net.Listen("tcp", o.RESPListen); err != nil {
		return fmt.Errorf("cannot listen for Redis clients: %w", err)
	}
	if l.http, err = net.Listen("tcp", o.HTTPListen); err != nil {
		return fmt.Errorf("cannot listen for HTTP: %w", err)
	}
	return nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peer, l.resp, l.http} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// describe returns where others find the node.
func (l *listeners) describe(o Options) (placement.Node, error) {
	node := placement.Node{ID: o.ID, Region: o.Region, Zone: o.Zone, Host: o.Host}
	advertised, err := auth.ParseAdvertised(o.Advertise)
	if err != nil {
		return node, err
	}
	ip, own := net.ParseIP(advertised.Host), l.peer.Addr().(*net.TCPAddr).IP
	if ip != nil && advertised.Ports == nil && !own.IsUnspecified() && ip.IsLoopback() != own.IsLoopback() {
		return node, fmt.Errorf("--advertise %s does not lead to --listen %s, since only one of them is on loopback; if a proxy joins them, add its port to --advertise", ip, l.peer.Addr())
	}
	addrs := []*string{&node.Addr, &node.RESP, &node.HTTP}
	for i, listener := range []net.Listener{l.peer, l.resp, l.http} {
		host, port, _ := net.SplitHostPort(listener.Addr().String())
		if host = cmp.Or(advertised.Host, host); net.ParseIP(host).IsUnspecified() {
			return node, fmt.Errorf("%s is not an address that others can dial; name this machine with --advertise", listener.Addr())
		}
		if i < len(advertised.Ports) {
			port = advertised.Ports[i]
		}
		*addrs[i] = net.JoinHostPort(host, port)
	}
	return node, node.Check()
}

// settledSelf has the host that the planner gave the node's machine, which a rebuild of the control store must keep.
func (n *node) settledSelf() placement.Node {
	self := n.standing.self
	if layout := n.layout.Load(); layout != nil && n.Machine != "" {
		self.Host = cmp.Or(layout.HostOf(n.ID), self.Host)
	}
	return self
}
