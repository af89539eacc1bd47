package control

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
)

// whereabouts are the address that an endpoint was given, and the one to which its member has moved, if any.
type whereabouts struct {
	given string
	moved atomic.Pointer[string]
	dials atomic.Int64 // Since the last move or connection.
}

func (w *whereabouts) addr() string {
	if moved := w.moved.Load(); moved != nil {
		return *moved
	}
	return w.given
}

// nextDial gives every second turn to the given address, where the store may have been rebuilt.
func (w *whereabouts) nextDial() string {
	if w.dials.Add(1)%2 == 0 {
		return w.given
	}
	return w.addr()
}

// settle keeps the address of the last dial, which has succeeded.
func (w *whereabouts) settle() {
	if dials := w.dials.Swap(0); dials > 0 && dials%2 == 0 {
		w.moved.Store(nil)
	}
}

// markMemberList tells a client that the addresses are the members' own. Those of an outside etcd could be a load balancer's.
func markMemberList(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if info.FullMethod == etcdserverpb.Cluster_MemberList_FullMethodName {
		_ = grpc.SetHeader(ctx, metadata.Pairs(embeddedKey, "yes")) // It fails only if the caller has left.
	}
	return serve(ctx, request)
}

// MemberAddrs returns the members' addresses as one of them has just listed them, or nil if the client is cut off. It sends nothing.
func (c *Client) MemberAddrs() []string {
	_, cut := c.Unreached()
	if listed := c.pool.listed.Load(); listed != nil && !cut {
		return *listed
	}
	return nil
}

// Suggest takes the MemberAddrs of another node, which is the only way to learn that all members have moved at once.
func (c *Client) Suggest(addrs []string) {
	select {
	case c.pool.suggested <- addrs:
	default:
	}
}

// recognizer returns etcd's id of the store at addrs, or zero unless the client could use that store as it stands.
type recognizer func(ctx context.Context, addrs []string) types.ID

// recognize asks over a connection of its own, and accuses nobody: a wrong store says nothing about the client's own.
func (c *Client) recognize(ctx context.Context, addrs []string) types.ID {
	there, err := Dial(Options{Endpoints: addrs, Dialer: c.options.Dialer, Credentials: c.options.Credentials, extraTime: connectTimeout})
	if err != nil {
		return 0
	}
	defer there.Close()
	reply, err := there.pool.commit(ctx, txn{when: c.witness.recall().conditionsIn(*c.cluster.Load()), then: currentRead.then})
	if err != nil || !reply.Succeeded {
		return 0
	}
	return types.ID(reply.Header.ClusterId)
}

// followMembers looks at the list of members whenever p.unsure says so, until ctx ends. It replaces only an
// address that the same store has listed, so a client that knows the members under other ones keeps those, and none changes stores.
func (p *pool) followMembers(ctx context.Context, recognize recognizer, log *slog.Logger) {
	listedBy := map[string]types.ID{}
	for {
		var listed []string
		var store types.ID
		gone := func(e *endpoint) bool {
			return listedBy[e.addr()] != 0 && !slices.Contains(listed, e.addr()) && e.conn.GetState() != connectivity.Ready
		}
		select {
		case <-ctx.Done():
			return
		case listed = <-p.suggested:
			if slices.ContainsFunc(p.endpoints, gone) {
				store = recognize(ctx, listed)
			}
		case <-p.unsure:
			listed, store = p.listedAddrs(ctx)
			p.listed.Store(&listed)
		}
		if store == 0 {
			continue
		}
		for _, addr := range listed {
			listedBy[addr] = store
		}
		for _, e := range p.endpoints {
			free := slices.IndexFunc(listed, p.lacks)
			if free < 0 || listedBy[e.addr()] != store || !gone(e) {
				continue
			}
			if log != nil {
				log.Warn("a control member has a new address; put it in --control before the next start", "old", e.given, "new", listed[free])
			}
			e.moved.Store(&listed[free])
			e.dials.Store(0)
			e.redial()
		}
	}
}

func (p *pool) lacks(addr string) bool {
	return !slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return e.addr() == addr })
}

// listedAddrs returns the voters' addresses, as the first connected member to answer has them, and etcd's id of its store.
func (p *pool) listedAddrs(ctx context.Context) (addrs []string, store types.ID) {
	for _, e := range p.fromPreferred() {
		if e.conn.GetState() != connectivity.Ready {
			continue
		}
		var header metadata.MD
		call, cancel := context.WithTimeout(ctx, callTimeout)
		list, err := etcdserverpb.NewClusterClient(e.conn).MemberList(call, &etcdserverpb.MemberListRequest{}, grpc.Header(&header))
		if cancel(); err != nil {
			continue
		}
		for _, m := range list.Members {
			if len(header.Get(embeddedKey)) > 0 && !m.IsLearner && len(m.ClientURLs) > 0 {
				addrs = append(addrs, reachable(hostOf(m.ClientURLs), hostOf(m.PeerURLs)))
			}
		}
		return addrs, types.ID(list.GetHeader().GetClusterId())
	}
	return nil, 0
}
