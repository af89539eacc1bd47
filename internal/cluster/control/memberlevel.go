package control

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/durable"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// userAgent begins that of every call, since a member of 6e8a7280 turns any other away.
	userAgent = "cascade"
	// A member answers an empty transaction with these headers.
	supportsHeader = "cascade-supports-level"
	needsHeader    = "cascade-needs-level"
)

// In dataDir.
const (
	needsFile = "needs-level" // What a program must support to run on the folder.
	// Earlier releases made marksFile a link to a folder, to stop 3b92399, and kept the marks in there.
	movedMarksFile = "needs-a-newer-release/marks"
)

func needsOf(text []byte) shard.Level {
	level, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 16) // Nothing is zero.
	return shard.Level(level)
}

// savedNeeds returns zero for a folder that has seen no level.
func (m Member) savedNeeds() (shard.Level, error) {
	text, err := os.ReadFile(m.data(needsFile))
	if folder.IsDamage(err) {
		err = nil
	}
	return needsOf(text), err
}

// marksName returns where the folder keeps the identities of its marks.
func (m Member) marksName() string {
	if info, err := os.Stat(m.data(marksFile)); err == nil && info.IsDir() {
		return movedMarksFile
	}
	return marksFile
}

// saveNeeds makes older programs refuse the folder.
func (m Member) saveNeeds(needs shard.Level) error {
	return durable.WriteFile(vfs.Default, m.data(needsFile), fmt.Appendln(nil, needs))
}

// levelGuard tells others a member's levels.
type levelGuard struct{ saved atomic.Uint32 }

func (g *levelGuard) needs() shard.Level { return shard.Level(g.saved.Load()) }

func (g *levelGuard) load(m Member) error {
	needs, err := m.savedNeeds()
	g.saved.Store(uint32(needs))
	return err
}

func (g *levelGuard) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if t, isTxn := request.(*etcdserverpb.TxnRequest); isTxn && len(t.Compare)+len(t.Success)+len(t.Failure) == 0 {
		_ = grpc.SetHeader(ctx, metadata.Pairs(supportsHeader, fmt.Sprint(shard.NewestLevel), needsHeader, fmt.Sprint(g.needs())))
	}
	return serve(ctx, request)
}

// followNeeds saves each level that the store comes to need, until ctx ends or this program is too old.
func (m Member) followNeeds(ctx context.Context, g *levelGuard, server *etcdserver.EtcdServer) error {
	for clock.Sleep(ctx, needsPoll) == nil {
		needs := whileOpen(ctx, server, func() shard.Level {
			found, _ := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(needsKey), Serializable: true})
			if len(found.GetKvs()) == 0 {
				return 0
			}
			return needsOf(found.Kvs[0].Value)
		})
		if needs <= g.needs() {
			continue
		}
		if m.saveNeeds(needs) == nil { // A full disk only holds the level back.
			g.saved.Store(uint32(needs))
		}
		if err := checkNeeds(needs); err != nil {
			return err
		}
	}
	return nil
}

// memberParticipants asks each member as it runs now, since one may have gone back to an older release.
func (c *Client) memberParticipants(ctx context.Context) ([]participant, error) {
	members, err := c.Members(ctx)
	members = slices.DeleteFunc(members, func(m MemberInfo) bool { return m.State == Invited })
	all := make([]participant, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { all[i] = c.askLevels(ctx, m) })
	}
	asking.Wait()
	return all, err
}

func (c *Client) askLevels(ctx context.Context, m MemberInfo) participant {
	p := participant{Holdout: wire.Holdout{Member: m.Name}, silent: true}
	one, err := c.dialMember(m)
	if err != nil {
		return p // It has never started.
	}
	defer one.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var header metadata.MD
	if _, err := etcdserverpb.NewKVClient(one.pool.current().conn).Txn(ctx, &etcdserverpb.TxnRequest{}, grpc.Header(&header)); err == nil {
		level := func(name string) shard.Level { return needsOf([]byte(strings.Join(header.Get(name), ""))) }
		p.supports, p.saved.Needs, p.silent = level(supportsHeader), level(needsHeader), false
	}
	return p
}
