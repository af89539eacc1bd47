package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// flips are changes of one bit to what a placed store holds.
var flips = map[string][2]string{
	"a member of a sync set": {`"node":"n0"`, `"node":"n8"`},
	"the name of a key":      {configKey(0), configKey(8)},
}

// flip alters a database in place, where a running member sees it too.
func flip(t *testing.T, m Member, change [2]string) {
	data, err := os.ReadFile(m.database())
	must(t, err)
	file, err := os.OpenFile(m.database(), os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	for at := bytes.LastIndex(data, []byte(change[0])); at >= 0; at = bytes.LastIndex(data[:at], []byte(change[0])) {
		_, err := file.WriteAt([]byte(change[1]), int64(at))
		must(t, err)
	}
}

func TestDamageInsideAStoredValueIsFound(t *testing.T) {
	t.Parallel()
	m, _, stop := placed(t, 1)
	stop()
	mend := save(t, m.Dir)
	for name, change := range flips {
		flip(t, m, change)
		if _, err := m.checkDatabase(); !errors.Is(err, errDamagedDatabase) {
			t.Errorf("%s: got %v", name, err)
		}
		mend()
	}
}

func TestARunningMemberServesNoDamagedValue(t *testing.T) {
	t.Parallel()
	for name, change := range flips {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ended := planTrio(t), make(chan error, 1)
			m := s.members[0]
			background(t, func(ctx context.Context) { ended <- Serve(ctx, m) })
			c := dialLone(t, Options{Endpoints: []string{m.Listen}})
			join(t, c, 0, 3)
			watch(t, c)(3)
			database := s.servers[0].Load().Backend()
			database.ForceCommit()
			must(t, c.write(t.Context(), clientv3.OpPut("k", ""))) // Until the next write, etcd reads from its copy of the last ones.
			database.BatchTx().LockOutsideApply()
			flip(t, m, change)
			database.BatchTx().Unlock()
			if reply, err := c.guarded(t.Context(), clientv3.OpGet(configKey(0))); err == nil {
				t.Fatalf("the member serves %v", entryOf(reply.Responses[0]))
			}
			if err := <-ended; !errors.Is(err, errDamagedDatabase) {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}

func TestAnAnswerWaitsUntilTheLedgerCanJudgeIt(t *testing.T) {
	change := []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte("k"), ModRevision: 2}}}
	for name, release := range map[string]func(*ledger){
		"it enters the change": func(l *ledger) { l.enter(change) },
		"it stops":             (*ledger).stopFollowing,
	} {
		synctest.Test(t, func(t *testing.T) {
			l, answered := newLedger(tallies{{Revision: 1}}), make(chan error, 1)
			l.keys, l.moved = map[string]imprint{}, make(chan struct{})
			go func() {
				_, err := l.intercept(t.Context(), nil, nil, func(context.Context, any) (any, error) {
					return &etcdserverpb.TxnResponse{Header: &etcdserverpb.ResponseHeader{Revision: 2}}, nil
				})
				answered <- err
			}()
			synctest.Wait()
			if len(answered) > 0 {
				t.Errorf("the answer left before %s", name)
			}
			release(l)
			must(t, <-answered)
		})
	}
}

func TestASoundDatabasePassesWhateverBecameOfItsTallies(t *testing.T) {
	t.Parallel()
	m, _, stop := placed(t, 1)
	stop()
	read := func(path string) []byte {
		data, err := os.ReadFile(path)
		must(t, err)
		return data
	}
	databases, saved := [][]byte{read(m.database())}, [][]byte{nil, []byte("a file that is damaged"), read(m.data(talliesFile))}
	for _, compacts := range []bool{false, true} {
		stop = serve(t, m)
		c := dialLone(t, Options{Endpoints: []string{m.Listen}})
		for _, op := range []clientv3.Op{clientv3.OpPut("a", fmt.Sprint(compacts)), clientv3.OpPut("b", ""), clientv3.OpDelete("b")} {
			eventually(t, func() error { return c.write(t.Context(), op) })
		}
		now, err := c.pool.commit(t.Context(), currentRead)
		if must(t, err); compacts {
			_, err = etcdserverpb.NewKVClient(c.pool.current().conn).Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: now.Header.Revision, Physical: true})
			must(t, err)
		}
		stop()
		databases, saved = append(databases, read(m.database())), append(saved, read(m.data(talliesFile)))
	}
	for i, database := range databases {
		for j, file := range saved {
			must(t, errors.Join(os.WriteFile(m.database(), database, 0o600), os.WriteFile(m.data(talliesFile), file, 0o600)))
			if _, err := m.checkDatabase(); err != nil {
				t.Errorf("database %d with tallies %d: %v", i, j, err)
			}
		}
	}
}
