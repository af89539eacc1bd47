package control

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/resolve"
)

// CheckOwnName fails if the member that gave a list runs, but not where its name in --members leads. Others cannot call it then.
// If no name leads to its member, the caller is only outside their network.
func (c *Client) CheckOwnName(ctx context.Context, members []MemberInfo) error {
	for _, m := range members {
		if m.askedAt == "" || !resolve.IsName(m.Peer) || c.reachesByName(ctx, m) {
			continue
		}
		if slices.ContainsFunc(members, func(other MemberInfo) bool { return other != m && c.reachesByName(ctx, other) }) {
			return fmt.Errorf("%s answers at %s, but not at %s; if it has moved, wait for the name service before you stop another member", m.Name, m.askedAt, m.Peer)
		}
	}
	return nil
}

// reachesByName tries both of a member's ports, since either may be on another network.
func (c *Client) reachesByName(ctx context.Context, m MemberInfo) bool {
	host, _, _ := net.SplitHostPort(m.Peer)
	_, port, _ := net.SplitHostPort(m.Listen)
	if m.Listen = net.JoinHostPort(host, port); m.Listen == m.askedAt || c.answers(ctx, m) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := resolve.System.Dial(ctx, new(net.Dialer), m.Peer)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}
