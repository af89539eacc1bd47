package control

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// save copies a stopped member's files, and returns a function that puts them back in place.
func save(t *testing.T, dir string) (rollBack func()) {
	old := map[string][]byte{}
	eachFile := func(do func(path string) error) {
		must(t, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
			if err != nil || !e.Type().IsRegular() {
				return err
			}
			return do(path)
		}))
	}
	eachFile(func(path string) (err error) { old[path], err = os.ReadFile(path); return err })
	return func() {
		eachFile(func(path string) error {
			if data, had := old[path]; had {
				return os.WriteFile(path, data, 0o600)
			}
			return os.Remove(path)
		})
	}
}

func registered(t *testing.T, c *Client) map[shard.NodeID]bool {
	known := map[shard.NodeID]bool{}
	if reply, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpGet(nodePrefix, clientv3.WithPrefix())}}); err == nil {
		for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
			known[shard.NodeID(kv.Key[len(nodePrefix):])] = true
		}
	}
	return known
}

// Whose history prevails depends on who has the higher term.
func TestMembersThatGoBackBesideACurrentOneAgreeAgainOrSayWhatToDo(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ forgottenStarts, laterStarts, laterWrites int }{
		"the current member is ahead":      {1, 1, 1},
		"the others have passed it":        {1, 1, 60},
		"the others have had more leaders": {1, 3, 1},
		"it has had more leaders":          {3, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTrio(t)
			s.awaitWhole()
			s.stop(2, 1, 0)
			first, second := save(t, s.members[0].Dir), save(t, s.members[1].Dir)
			for range story.forgottenStarts {
				s.start(0, 1, 2)
				register(t, s.dial(2), 100, 130)
				s.stop(2, 1, 0)
			}
			first()
			second()
			for range story.laterStarts {
				s.stop(0, 1)
				s.start(0, 1)
				register(t, s.dial(0), 200, 200+story.laterWrites)
			}
			s.start(2)
			advised := func(i int) bool {
				return s.logged(i, rebuildAdvice) || s.logged(i, "sets its data aside") && s.logged(i, "start every member with an empty folder")
			}
			clients := []*Client{s.dial(0), s.dial(1), s.dial(2)}
			eventually(t, func() error {
				if advised(0) && advised(1) {
					return nil
				}
				want := registered(t, clients[2])
				for _, c := range clients[:2] {
					if got := registered(t, c); want["n100"] == want["n200"] || !maps.Equal(got, want) {
						return fmt.Errorf("one member has %v, and another %v", got, want)
					}
				}
				return nil
			})
		})
	}
}

func TestHistoriesAreToldApartBehindManyCommonRestarts(t *testing.T) {
	t.Parallel()
	const common = 40
	s := newTrio(t)
	s.awaitWhole()
	c, server := s.dial(0), s.servers[0].Load()
	record := func(restart string) {
		eventually(t, func() error {
			_, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpPut(restartKey, restart)}})
			return err
		})
	}
	record("apart")
	for i := range common {
		record(fmt.Sprint(i))
	}
	history := lastRestarts(t.Context(), server)
	if c.contradicts(t.Context(), server.Cluster().ID(), history) {
		t.Fatal("a member's history contradicts itself")
	}
	apart := slices.IndexFunc(history, func(past pastRestart) bool { return past.restart == "apart" })
	if apart < 0 {
		t.Fatalf("the %d restarts that are compared do not reach back past %d", len(history), common)
	}
	history[apart].restart = "another"
	eventually(t, func() error {
		if !c.contradicts(t.Context(), server.Cluster().ID(), history) {
			return errors.New("the difference is not found")
		}
		return nil
	})
}
