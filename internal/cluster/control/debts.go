package control

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A member that checks in without a commit may have forgotten entries, and its list of voters may be of any age.
// So those that have promised it (checkin.go) need not be among the voters of today. It therefore also draws a debt.
// No member takes a Raft message before it knows all the debts that the sender knew (debtgate.go), and none
// takes a swap until its history has paid each one that it knows. A debt is paid with a new Restart (S10).
//
// journal/debts-travel-with-raft.md has the argument.

// paidPrefix has an empty key for each debt that this history has paid. It needs shard.Level5.
const paidPrefix = keyPrefix + "paid/"

var errNewDebt = status.Error(codes.Unavailable, "a control member has just restarted")

// debt names one start of a member that may have forgotten entries.
type debt string

func (d debt) key() []byte { return []byte(paidPrefix + d) }

// debts are those that this run of a member knows. It keeps the paid ones too, since another member's history may lack the payment.
type debts struct {
	// own is named at the start of the run, and counts once it is drawn, or another member has promised to pay it.
	own debt

	mu    sync.Mutex
	known map[debt]bool
}

func newDebts() *debts { return &debts{own: debt(rand.Text()), known: map[debt]bool{}} }

// draw makes this run's own debt count.
func (d *debts) draw() { d.learn([]debt{d.own}) }

func (d *debts) learn(more []debt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, one := range more {
		d.known[one] = true
	}
}

func (d *debts) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.known)
}

func (d *debts) all() []debt {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.known))
}

// unpaid goes by the entries that this member has applied. A history below shard.Level5 keeps no payments.
func (d *debts) unpaid(ctx context.Context, server *etcdserver.EtcdServer) (unpaid []debt, keepsPayments bool, _ error) {
	known := d.all()
	if len(known) == 0 {
		return nil, false, nil
	}
	get := func(key []byte) *etcdserverpb.RequestOp {
		return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: key, Serializable: true}}}
	}
	gets := []*etcdserverpb.RequestOp{get([]byte(needsKey))}
	for _, one := range known {
		gets = append(gets, get(one.key()))
	}
	found := whileOpen(ctx, server, func() *etcdserverpb.TxnResponse {
		found, _ := server.Txn(ctx, &etcdserverpb.TxnRequest{Success: gets})
		return found
	})
	if found == nil {
		return nil, false, errNoRoll
	}
	if needsOf(valueOf(found.Responses[0])) < shard.Level5 {
		return nil, false, nil
	}
	for i, one := range known {
		if entryOf(found.Responses[1+i]) == nil {
			unpaid = append(unpaid, one)
		}
	}
	return unpaid, true, nil
}

// pay returns nil once this member's history has paid all debts. Members that pay at once record one Restart between them.
func (d *debts) pay(ctx context.Context, server *etcdserver.EtcdServer) error {
	for {
		unpaid, _, err := d.unpaid(ctx, server)
		if err != nil || len(unpaid) == 0 {
			return err
		}
		payment := newRestart(unpaid)
		payment.Compare = []*etcdserverpb.Compare{{Key: unpaid[0].key(), Target: etcdserverpb.Compare_CREATE}}
		if _, err := server.Txn(ctx, payment); err != nil {
			return err
		}
	}
}

// whilePaid pays all debts, and then serves a call. It withholds the answer if the member has learnt of a debt meanwhile,
// since that answer may be from a history which lacks an entry, and has no restart yet to hide its tentative configs (S20).
func (d *debts) whilePaid(ctx context.Context, server *etcdserver.EtcdServer, serve func() (any, error)) (any, error) {
	known := d.count()
	if err := d.pay(ctx, server); err != nil {
		return nil, err
	}
	answer, err := serve()
	if err == nil && d.count() > known {
		return nil, errNewDebt
	}
	return answer, err
}

// recordRestart returns nil once this member's history has a Restart from after each debt that it knows. Every node must
// vouch again for each one, so members that start together share it. Below shard.Level5 each has to record its own.
func (d *debts) recordRestart(ctx context.Context, server *etcdserver.EtcdServer) error {
	_, keepsPayments, err := d.unpaid(ctx, server)
	switch {
	case err != nil:
	case keepsPayments:
		err = d.pay(ctx, server)
	default:
		_, err = server.Txn(ctx, newRestart(nil))
	}
	return err
}

// newRestart gives each try its own name, so that a late one brings no old vouches back.
func newRestart(paid []debt) *etcdserverpb.TxnRequest {
	put := func(key []byte, value string) *etcdserverpb.RequestOp {
		return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: []byte(value)}}}
	}
	puts := []*etcdserverpb.RequestOp{put([]byte(restartKey), rand.Text())}
	for _, one := range paid {
		puts = append(puts, put(one.key(), ""))
	}
	return &etcdserverpb.TxnRequest{Success: puts}
}

// keepPaying spares a failover the wait for vouches, after a debtor has died or the level has risen. It returns when ctx ends.
func (d *debts) keepPaying(ctx context.Context, server *etcdserver.EtcdServer, door threshold) {
	for clock.Sleep(ctx, rollEvery) == nil {
		if door.crossed() {
			_ = d.pay(ctx, server) // The next turn repeats a failure, and so does a swap.
		}
	}
}
