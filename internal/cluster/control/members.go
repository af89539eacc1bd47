package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// invitePrefix holds the peer address of each member that may add itself, by name.
// An invitation lasts until the member votes, so joining survives a crash.
const invitePrefix = keyPrefix + "invited/"

var errNoQuorumLeft = errors.New("the control store would have no quorum")

// MemberState says how far a member has come.
type MemberState string

// The states, in order.
const (
	Invited  MemberState = "invited"     // It may join, and has not.
	Learning MemberState = "catching up" // It gets every change, and has no vote.
	Voting   MemberState = "voting"
)

// MemberInfo describes one member of the control store.
type MemberInfo struct {
	Name    string
	Peer    string // HOST:PORT for the other members.
	Listen  string // HOST:PORT for nodes, once it has started.
	State   MemberState
	Answers bool // Only Probe sets it.

	id      uint64 // Zero while it is only invited.
	askedAt string // The address at which it gave the list, if it did.
}

func hostOf(urls []string) string {
	if len(urls) == 0 {
		return ""
	}
	u, err := url.Parse(urls[0])
	if err != nil {
		return ""
	}
	return u.Host
}

// raft returns etcd's membership service on the endpoint that answered last.
func (c *Client) raft() etcdserverpb.ClusterClient {
	return etcdserverpb.NewClusterClient(c.pool.proven().conn)
}

// Members lists the store's members by name. It needs a quorum, but no cluster id.
func (c *Client) Members(ctx context.Context) ([]MemberInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	invited, err := c.pool.commit(ctx, txn{then: []clientv3.Op{clientv3.OpGet(invitePrefix, clientv3.WithPrefix())}})
	if err != nil {
		return nil, err
	}
	asked := c.pool.proven()
	list, err := etcdserverpb.NewClusterClient(asked.conn).MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	if err != nil {
		return nil, err
	}
	byPeer := map[string]MemberInfo{}
	for _, kv := range invited.Responses[0].GetResponseRange().GetKvs() {
		byPeer[string(kv.Value)] = MemberInfo{Name: strings.TrimPrefix(string(kv.Key), invitePrefix), Peer: string(kv.Value), State: Invited}
	}
	for _, m := range list.Members {
		peer := hostOf(m.PeerURLs)
		info := MemberInfo{Name: cmp.Or(m.Name, byPeer[peer].Name), Peer: peer, Listen: reachable(hostOf(m.ClientURLs), peer), State: Voting, id: m.ID}
		if m.IsLearner {
			info.State = Learning
		}
		if m.ID == list.GetHeader().GetMemberId() {
			info.askedAt = asked.addr()
		}
		byPeer[peer] = info
	}
	return slices.SortedFunc(maps.Values(byPeer), func(a, b MemberInfo) int { return cmp.Compare(a.Name, b.Name) }), nil
}

// Probe is Members, and also asks each one whether it runs.
func (c *Client) Probe(ctx context.Context) ([]MemberInfo, error) {
	members, err := c.Members(ctx)
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { members[i].Answers = c.answers(ctx, m) })
	}
	asking.Wait()
	return members, err
}

// dialMember returns a client that calls only one member.
func (c *Client) dialMember(m MemberInfo) (*Client, error) {
	return Dial(Options{Endpoints: []string{m.Listen}, Dialer: c.options.Dialer, Credentials: c.options.Credentials})
}

// listedBy returns the names and addresses that one member has, or nothing if it does not answer.
func (c *Client) listedBy(ctx context.Context, m MemberInfo) (listed []MemberInfo) {
	one, err := c.dialMember(m)
	if err != nil {
		return nil
	}
	defer one.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	list, _ := one.raft().MemberList(ctx, &etcdserverpb.MemberListRequest{})
	for _, other := range list.GetMembers() {
		listed = append(listed, MemberInfo{Name: other.Name, Peer: hostOf(other.PeerURLs), id: other.ID})
	}
	return listed
}

// answers asks a voter for a read, which one that is cut off or has a hung disk cannot serve.
func (c *Client) answers(ctx context.Context, m MemberInfo) bool {
	one, err := c.dialMember(m)
	if err != nil {
		return false // It has never started.
	}
	defer one.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	e := one.pool.current()
	if m.State != Voting {
		status, err := e.status(ctx)
		return err == nil && status.Header.MemberId == m.id
	}
	reply, err := e.commit(ctx, currentRead)
	return err == nil && reply.Header.MemberId == m.id
}

// Invite lets a member with an empty folder join. It changes no quorum.
func (c *Client) Invite(ctx context.Context, name, peerAddr string) error {
	peer, err := c.checkNewcomer(ctx, name, peerAddr)
	if err != nil {
		return err
	}
	return c.write(ctx, clientv3.OpPut(invitePrefix+name, peer))
}

// checkNewcomer returns a new member's peer address, unless that or its name belongs to a member that is not leaving.
func (c *Client) checkNewcomer(ctx context.Context, name, peerAddr string, leaving ...string) (string, error) {
	peer, err := urlOf(peerAddr)
	if err != nil || name == "" || strings.ContainsAny(name, "=,") {
		return "", fmt.Errorf("member %q is not NAME=HOST:PORT", name+"="+peerAddr)
	}
	members, err := c.Members(ctx)
	if err != nil {
		return "", err
	}
	for _, m := range members {
		if slices.Contains(leaving, m.Name) {
			continue
		}
		if (m.Name == name || m.Peer == peer[0].Host) && (m.Name != name || m.State != Invited) {
			return "", fmt.Errorf("there is already a member %s at %s; replace or remove it", m.Name, m.Peer)
		}
	}
	return peer[0].Host, nil
}

func (c *Client) write(ctx context.Context, op clientv3.Op) error {
	_, err := c.pool.commit(ctx, txn{then: []clientv3.Op{op}})
	return err
}

// Remove takes a member out for good, or withdraws its invitation. It refuses
// if the members that are left and running would be no quorum.
func (c *Client) Remove(ctx context.Context, name string) error {
	members, err := c.Members(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(members, func(m MemberInfo) bool { return m.Name == name })
	switch {
	case i < 0:
		return fmt.Errorf("there is no member %q", name)
	case !slices.ContainsFunc(members, func(m MemberInfo) bool { return m.Name != name && m.State == Voting }):
		return errors.New("the last member cannot be removed; add another first")
	}
	if err := c.write(ctx, clientv3.OpDelete(invitePrefix+name)); err != nil || members[i].id == 0 {
		return err
	}
	for began := time.Now(); ; {
		if members[i].State == Voting {
			// This follows the write, since a hung disk shows only once it has something to save.
			if err := c.checkQuorumWithout(ctx, name); err != nil {
				return err
			}
		}
		// etcd counts a member as running only once it has been connected for five seconds.
		err := c.expel(ctx, members[i].id)
		if !errors.Is(rpctypes.Error(err), rpctypes.ErrUnhealthy) {
			return err
		}
		if time.Since(began) > 2*etcdserver.HealthInterval || clock.Sleep(ctx, maxRetry) != nil {
			return fmt.Errorf("%w without %s, since the connections between the others keep breaking; check their logs and their network", errNoQuorumLeft, name)
		}
	}
}

// checkQuorumWithout asks the members themselves. etcd counts one that has gone silent as running for five seconds.
func (c *Client) checkQuorumWithout(ctx context.Context, name string) error {
	members, err := c.Probe(ctx)
	if err != nil {
		return err
	}
	rest := slices.DeleteFunc(members, func(m MemberInfo) bool { return m.Name == name || m.State != Voting })
	var silent []string
	for _, m := range rest {
		if !m.Answers {
			silent = append(silent, m.Name)
		}
	}
	if 2*len(silent) >= len(rest) {
		return fmt.Errorf("%w without %s, since there is no answer from %s; start or replace what is down first", errNoQuorumLeft, name, strings.Join(silent, ", "))
	}
	return nil
}

// Replace removes a member and invites another, which may have the same name.
func (c *Client) Replace(ctx context.Context, old, name, peerAddr string) error {
	if _, err := c.checkNewcomer(ctx, name, peerAddr, old); err != nil {
		return err
	}
	if err := c.Remove(ctx, old); err != nil {
		return err
	}
	// Removing the leader starts an election.
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	var err error
	retry(ctx, func() {
		if err = c.Invite(ctx, name, peerAddr); err == nil {
			cancel()
		}
	})
	if err != nil {
		return fmt.Errorf("%s was removed, but %s has yet to be added: %w", old, name, err)
	}
	return nil
}

func (c *Client) expel(ctx context.Context, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	_, err := c.raft().MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: id})
	return err
}
