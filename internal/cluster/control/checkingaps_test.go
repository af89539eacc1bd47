package control

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// These tests show what a check-in does not cover. checkin_test.go has their helpers.

// logSwap hands a swap to the leader's etcd, as a member does once the swap's roll call has passed.
// It returns when the leader's log has the swap, and does not wait for a commit.
func (s *trio) logSwap(leader int, swap Swap) {
	key := []byte(configKey(swap.From.Shard))
	from := &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_VALUE, TargetUnion: &etcdserverpb.Compare_Value{Value: []byte(encodeConfig(swap.From))}}
	last, err := s.servers[leader].Load().Range(s.t.Context(), &etcdserverpb.RangeRequest{Key: []byte(restartKey), Serializable: true})
	must(s.t, err)
	var since datedRestart
	for _, kv := range last.Kvs {
		since.revision = kv.ModRevision
	}
	put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: []byte(swapPut(swap, since, nil).value())}}
	ctx, cancel := context.WithTimeout(s.t.Context(), callTimeout)
	defer cancel()
	request := &etcdserverpb.TxnRequest{Compare: []*etcdserverpb.Compare{from}, Success: []*etcdserverpb.RequestOp{{Request: put}}}
	if _, err := s.servers[leader].Load().Txn(ctx, request); err == nil {
		s.t.Fatal("a leader that is cut off has committed a swap")
	}
}

// The leader dies with a swap that only its log has. The others store a rival, and one of them is then restored.
// The old leader returns with that one. Its log is the longer, so its swap commits ahead of every restart.
func TestASwapThatWasOnlyLoggedCannotReplaceOneThatWasStored(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	c := s.dial(0)
	join(t, c, 0, 3)
	watch(t, c)(3)
	first := readAll(t, c, 1)
	s.awaitWhole()
	leader := s.leader()
	restored, current := (leader+1)%3, (leader+2)%3
	rollBack := s.snapshot(restored)
	if s.leader() != leader {
		t.Skip("another member has taken the lead")
	}
	s.cut([]int{leader}, []int{restored, current})
	s.logSwap(leader, successors(first, reversed(pair)...)[0])
	s.stop(leader)
	won, _ := s.awaitSwap(s.dialBound(current), first, pair)

	s.stop(restored, current)
	rollBack()
	s.start(leader, restored)
	if stored := readAll(t, s.dialBound(leader), 1)[0]; stored.Rivals(won) {
		t.Errorf("epoch %d was given out twice, and no node has been asked to vouch", won.Epoch)
	}
	if !s.lastRestart(leader).InQuestion() {
		t.Error("no restart is recorded afterwards")
	}
}
