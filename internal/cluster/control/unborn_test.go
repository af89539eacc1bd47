package control

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// killAtBlank leaves the folder of a member that was killed just after etcd made its log.
func killAtBlank(t *testing.T, m Member) {
	must(t, m.startAfresh())
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(1)), ClusterID: new(uint64(1))})
	must(t, err)
	log, err := wal.Create(zap.NewNop(), m.data("wal"), metadata)
	must(t, err)
	must(t, log.Close())
}

// killAtFounded leaves that of one which had saved the list of members, while the others had saved nothing.
func killAtFounded(t *testing.T, m Member) {
	config, err := m.etcdConfig(zap.NewAtomicLevelAt(zap.FatalLevel))
	must(t, err)
	must(t, errors.Join(keepBrowsersOut(config), m.startAfresh()))
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	defer etcd.Close()
	defer etcd.Server.Stop() // Close waits for a member that is not ready.
	eventually(t, func() error {
		if applied := etcd.Server.AppliedIndex(); applied < uint64(len(m.Members)) || m.progress() != founded {
			return fmt.Errorf("it has applied %d entries", applied)
		}
		return nil
	})
}

func TestALoneMemberThatIsKilledAtItsFoundingStartsAgain(t *testing.T) {
	t.Parallel()
	m := planTrio(t).members[0]
	killAtBlank(t, m)
	serve(t, m)
	register(t, dialLone(t, Options{Endpoints: []string{m.Listen}}), 0, 1)
}

func TestMembersThatAreKilledAtTheirFoundingStartAgain(t *testing.T) {
	t.Parallel()
	for name, kill := range map[string]func(*testing.T, Member){"a blank log": killAtBlank, "a list of members": killAtFounded} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := planTrio(t)
			s.members[1].Members = s.peers()
			kill(t, s.members[1])
			s.start(0, 1, 2)
			s.awaitWhole()
		})
	}
}
