package control

import (
	"context"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// Raft takes it for granted that members at one revision hold the same keys. Each roll call checks that.

// tallyKey is the header in which a roll call names its store and revision, and a member answers with its tally.
const tallyKey = "cascade-tally"

var errDisputed = status.Error(codes.Unavailable, "the control members hold different keys, and no majority of them agrees; see their logs")

// askMember sends an empty transaction with a header to a client's only member, and returns the headers of the answer.
func (c *Client) askMember(ctx context.Context, key, question string) (answer metadata.MD, err error) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, key, question), callTimeout)
	defer cancel()
	c.pool.noteCall()
	_, err = etcdserverpb.NewKVClient(c.pool.current().conn).Txn(ctx, &etcdserverpb.TxnRequest{}, grpc.Header(&answer))
	return answer, err
}

// tellTally answers for the caller's revision, or for this member's if that is lower.
func (r *rollCall) tellTally(ctx context.Context) {
	var store types.ID
	var revision int64
	_, err := fmt.Sscan(strings.Join(metadata.ValueFromIncomingContext(ctx, tallyKey), ""), &store, &revision)
	if server := r.server.Load(); err == nil && server != nil && server.Cluster().ID() == store {
		own := r.ledger.asOf(revision)
		_ = grpc.SetHeader(ctx, metadata.Pairs(tallyKey, fmt.Sprint(own.Revision, own.Sum))) // It fails only if the caller has left.
	}
}

// poll is what the other voters have answered.
type poll struct {
	needed    int // So many make a majority with this member.
	agreeing  int // With those that cannot be compared: they run an earlier release, or the two have no tally of one revision.
	differing map[tally]int
}

func (p poll) passed() bool { return p.agreeing >= p.needed }

// outvoted reports that most members agree with each other, and not with this one.
func (p poll) outvoted() bool {
	for _, members := range p.differing {
		if members > p.needed {
			return true
		}
	}
	return false
}

// poll asks the other voters, until most members agree or all have answered or failed.
func (r *rollCall) poll(ctx context.Context, server *etcdserver.EtcdServer) poll {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others, needed := r.connect(server)
	question := fmt.Sprint(uint64(server.Cluster().ID()), r.ledger.latest().Revision)
	answers := make(chan *tally, len(others))
	for _, other := range others {
		go func() {
			var theirs *tally
			if header, err := other.askMember(ctx, tallyKey, question); err == nil {
				theirs = new(tally)
				_, _ = fmt.Sscan(strings.Join(header.Get(tallyKey), ""), &theirs.Revision, &theirs.Sum) // An earlier release tells none.
			}
			answers <- theirs
		}()
	}
	p := poll{needed: needed, differing: map[tally]int{}}
	for left := len(others); left > 0 && !p.passed(); left-- {
		if theirs := <-answers; theirs != nil {
			p.count(r.ledger.asOf(theirs.Revision), *theirs)
		}
	}
	return p
}

func (p *poll) count(own, theirs tally) {
	if own.Revision == theirs.Revision && own.Sum != theirs.Sum {
		p.differing[theirs]++
	} else {
		p.agreeing++
	}
}
