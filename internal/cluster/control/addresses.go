package control

import (
	"context"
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
	added bool // The store listed this member, and the operator did not.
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
func (p *pool) followMembers(ctx context.Context) {
	listedBy := map[string]types.ID{}
	saved := p.options.Learned
	for {
		var list memberList
		gone := func(e *endpoint) bool {
			return listedBy[e.addr()] != 0 && !slices.Contains(list.addrs, e.addr()) && e.conn.GetState() != connectivity.Ready
		}
		select {
		case <-ctx.Done():
			return
		case list.addrs = <-p.suggested:
			if slices.ContainsFunc(p.all(), gone) || len(list.addrs) > len(p.all()) {
				list.store = p.options.recognize(ctx, list.addrs)
			}
		case <-p.unsure:
			p.dropStrangers(ctx)
			list = p.listMembers(ctx)
			p.listed.Store(new(list.addrs))
		}
		knownStore := func(e *endpoint) bool { return listedBy[e.addr()] == list.store }
		if list.store == 0 || list.speaker == "" && !slices.ContainsFunc(p.all(), knownStore) {
			continue
		}
		for _, addr := range list.addrs {
			listedBy[addr] = list.store
		}
		for _, e := range p.all() {
			if free := slices.IndexFunc(list.addrs, p.lacks); free >= 0 && knownStore(e) && gone(e) {
				p.move(e, list.addrs[free])
			}
		}
		if p.options.OnLearned != nil {
			p.dropUnlisted(list)
			p.addListed(ctx, list)
			if now := p.learned(); !now.equal(saved) {
				p.options.OnLearned(now)
				saved = now
			}
		}
	}
}

func (p *pool) move(e *endpoint, to string) {
	if log := p.options.Logger; log != nil {
		log.Warn("a control member has a new address; put it in --control", "old", e.given, "new", to)
	}
	e.moved.Store(&to)
	e.dials.Store(0)
	e.redial()
}

func (p *pool) lacks(addr string) bool {
	return !slices.ContainsFunc(p.all(), func(e *endpoint) bool { return e.addr() == addr })
}

// memberList is what one member says of its store. An outside etcd's has no addresses.
type memberList struct {
	store   types.ID // Zero if nobody has answered.
	addrs   []string // Of the voters.
	speaker string   // The one of addrs that has answered, if the client asked it.
}

// listMembers returns the list of the first connected member to answer.
func (p *pool) listMembers(ctx context.Context) memberList {
	for _, e := range p.fromPreferred() {
		if e.conn.GetState() != connectivity.Ready {
			continue
		}
		if list := e.listMembers(ctx); list.store != 0 {
			return list
		}
	}
	return memberList{}
}

func (e *endpoint) listMembers(ctx context.Context) (list memberList) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var header metadata.MD
	reply, err := etcdserverpb.NewClusterClient(e.conn).MemberList(ctx, &etcdserverpb.MemberListRequest{}, grpc.Header(&header))
	if err != nil {
		return memberList{}
	}
	list.store = types.ID(reply.GetHeader().GetClusterId())
	for _, m := range reply.Members {
		if len(header.Get(embeddedKey)) == 0 || m.IsLearner || len(m.ClientURLs) == 0 {
			continue
		}
		addr := reachable(hostOf(m.ClientURLs), hostOf(m.PeerURLs))
		list.addrs = append(list.addrs, addr)
		if m.ID == reply.GetHeader().GetMemberId() {
			list.speaker = addr
		}
	}
	return list
}
