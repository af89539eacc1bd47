package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// If most members go back in time beside one that does not, Raft assumes that their logs agree.
// A follower then stalls, or adds its leader's entries to another history. Each one that finds
// this out joins afresh. The nodes find out what was forgotten (S10). If those that leave are
// most of the members, the store stops, and they say how to rebuild it.

var errForgotten = errors.New("this member's history differs from the others', so some members have gone back in time")

// restartsCompared is about as many as etcd reads in one transaction. A follower may copy many restarts
// from its leader at once, and the one that tells their histories apart lies before all of those.
const restartsCompared = 120

// followersTurns is how many comparisons an outvoted member waits. Followers that have gone back agree with
// each other, but may have added a sound leader's entries to their own, so they must be the ones to leave.
const followersTurns = 3

const rebuildAdvice = "stop every member, empty every folder, start them with the shape flags, and run `cascade recover`"

// keepComparing returns errForgotten once this member must give up its history, or nil when ctx ends.
func keepComparing(ctx context.Context, server *etcdserver.EtcdServer, others *rollCall) error {
	for outvoted := 0; clock.Sleep(ctx, rollEvery) == nil; {
		if err := compareWithLeader(ctx, server, others); err != nil {
			return err
		}
		if outvoted++; !others.poll(ctx, server).outvoted() {
			outvoted = 0
		} else if outvoted > followersTurns {
			return errForgotten
		}
	}
	return nil
}

// compareWithLeader returns errForgotten if that is certain. A store that has gone back records
// its restart before it takes any other write, so the last restarts tell two histories apart.
func compareWithLeader(ctx context.Context, server *etcdserver.EtcdServer, others *rollCall) error {
	leader := others.leader(server)
	if leader == nil {
		return nil
	}
	own := whileOpen(ctx, server, func() []pastRestart { return lastRestarts(ctx, server) })
	if leader.contradicts(ctx, server.Cluster().ID(), own) {
		return errForgotten
	}
	return nil
}

// pastRestart is the last Restart as of one revision, and the revision that recorded it.
type pastRestart struct {
	restart   Restart
	at, since int64
}

func pastRestartOf(at int64, found *etcdserverpb.RangeResponse) pastRestart {
	if len(found.GetKvs()) == 0 {
		return pastRestart{at: at}
	}
	return pastRestart{Restart(found.Kvs[0].Value), at, found.Kvs[0].ModRevision}
}

// contradicts reports that the store certainly has another history than the member that made these reads.
func (c *Client) contradicts(ctx context.Context, store types.ID, theirs []pastRestart) bool {
	if len(theirs) == 0 {
		return false
	}
	var reads txn
	for _, past := range theirs {
		reads.then = append(reads.then, clientv3.OpGet(restartKey, clientv3.WithRev(past.at)))
	}
	reply, err := c.pool.commit(ctx, reads)
	if err != nil { // The store may not have come as far as those revisions.
		now, err := c.pool.commit(ctx, currentRead)
		return err == nil && types.ID(now.Header.ClusterId) == store && now.Header.Revision < theirs[0].at
	}
	return types.ID(reply.Header.ClusterId) == store && !slices.EqualFunc(theirs, reply.Responses, func(past pastRestart, own *etcdserverpb.ResponseOp) bool {
		return past == pastRestartOf(past.at, own.GetResponseRange())
	})
}

// explainStalls is for a leader whose followers take none of its entries, and which therefore answers
// no comparison. etcd's own hashes need no commit. Such a leader leaves, and the others elect one of theirs.
func (r *running) explainStalls(ctx context.Context, server *etcdserver.EtcdServer) error {
	for clock.Sleep(ctx, memberTimeout) == nil {
		if server.Leader() == 0 || !r.stalled(ctx, server) {
			continue
		}
		// etcd has only this text to tell a difference from a failure to compute the hash.
		if err := whileOpen(ctx, server, server.CorruptionChecker().InitialCheck); err == nil || !strings.Contains(err.Error(), "data inconsistency") {
			continue
		}
		if server.Leader() == server.MemberID() {
			return errForgotten
		}
		r.Logger.Error("the control members have different histories, and commit nothing; if that lasts, " + rebuildAdvice)
	}
	return nil
}

func (r *running) stalled(ctx context.Context, server *etcdserver.EtcdServer) bool {
	return !r.door.crossed() || !isCurrent(ctx, server)
}

// lastRestarts reads this member's own record of the last restart: as it is now, as it was just before that, and so on.
func lastRestarts(ctx context.Context, server *etcdserver.EtcdServer) (past []pastRestart) {
	for at := server.KV().Rev(); at > 0 && len(past) < restartsCompared; at = past[len(past)-1].since - 1 {
		found, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(restartKey), Revision: at, Serializable: true})
		if err != nil {
			break // It has been compacted.
		}
		past = append(past, pastRestartOf(at, found))
	}
	return past
}

// firstSnapshotAt is the entry at which etcd first gives Raft a snapshot.
const firstSnapshotAt = 101

// padLog brings a young store's log to its first snapshot, with entries that change nothing.
// A leader without one panics when a member claims to have more entries than it does.
func padLog(ctx context.Context, server *etcdserver.EtcdServer) {
	untilDone(ctx, server, memberTimeout, func(call context.Context) bool {
		var writes sync.WaitGroup
		for i := server.AppliedIndex(); i < firstSnapshotAt; i++ {
			writes.Go(func() {
				_, _ = server.DeleteRange(call, &etcdserverpb.DeleteRangeRequest{Key: []byte(invitePrefix)})
			})
		}
		writes.Wait()
		return server.AppliedIndex() >= firstSnapshotAt
	})
}
