package control

import (
	"cmp"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// Raft's timing, in milliseconds. An election timeout of a second is over four
// round trips of the longest links, and still lets a lost region's shards fail
// over before their proofs run out. A lone member cannot lose an election, but
// waits for one at every start.
const (
	heartbeatMs     = 100
	electionMs      = 1000
	loneHeartbeatMs = 50
	loneElectionMs  = 250
)

const (
	keepRevisions   = "10000"
	maxRequestBytes = 8 << 20
	// raftSnapshotEvery bounds the entries that a start decodes before the member serves. A swap of many shards takes
	// milliseconds. A lower figure would stop a member sooner on a full disk, since each snapshot needs a new file.
	raftSnapshotEvery = 1000
	// keptLogFiles is below etcd's default of five, since each start reads all of them twice. Those
	// that the last snapshot does not cover stay in any case.
	keptLogFiles = 1
)

func (m Member) etcdConfig(level zap.AtomicLevel) (*embed.Config, error) {
	c := embed.NewConfig()
	c.Name, c.Dir = cmp.Or(m.Name, DefaultName), m.Dir
	c.ListenClientUrls = []url.URL{{Scheme: "http", Host: m.Listen}}
	c.ListenPeerUrls = []url.URL{{Scheme: "https", Host: m.PeerListen}}
	if m.Spec != nil {
		if err := m.Spec.Check(); err != nil {
			return nil, err
		}
	}
	c.AdvertiseClientUrls = c.ListenClientUrls
	members := m.Members
	if len(members) == 0 {
		members = []string{c.Name + "=" + m.PeerListen}
	}
	if err := setMembers(c, members); err != nil {
		return nil, err
	}
	c.TickMs, c.ElectionMs = heartbeatMs, electionMs
	if len(members) == 1 {
		c.TickMs, c.ElectionMs = loneHeartbeatMs, loneElectionMs
	}
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModeRevision, keepRevisions
	c.MaxRequestBytes, c.SnapshotCount, c.EnableGRPCGateway = maxRequestBytes, raftSnapshotEvery, false
	c.MaxWalFiles = keptLogFiles
	// etcd would write out each slow request for a warning that nobody sees, just when it has no time to spare.
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Hour, time.Hour
	c.GRPCKeepAliveInterval = serverKeepalive
	// A node may ping before its stream is open.
	c.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveEvery / 2, PermitWithoutStream: true}),
	}
	encoder := zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig())
	core := quietCore{zapcore.NewCore(encoder, zapcore.Lock(m.etcdLog()), level)}
	watch := diskWatch{zapcore.NewNopCore(), m}
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(zapcore.NewTee(core, watch), zap.WithPanicHook(watch), zap.WithFatalHook(watch)).Named("etcd"))
	if m.adjust != nil {
		m.adjust(c)
	}
	return c, nil
}

// quietCore drops an error that a healthy new member logs: etcd tries to record
// its storage version before its first commit, and succeeds on a later try.
type quietCore struct{ zapcore.Core }

func (q quietCore) Check(e zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if e.Message == "failed to update storage version" {
		return checked
	}
	return q.Core.Check(e, checked)
}

func setMembers(c *embed.Config, members []string) error {
	var cluster []string
	c.AdvertisePeerUrls = nil
	for _, member := range members {
		name, addr, _ := strings.Cut(member, "=")
		peer, err := urlOf(addr)
		if err != nil {
			return fmt.Errorf("member %q is not NAME=HOST:PORT", member)
		}
		if cluster = append(cluster, name+"="+peer[0].String()); name == c.Name {
			c.AdvertisePeerUrls = peer
		}
	}
	if c.AdvertisePeerUrls == nil {
		return fmt.Errorf("the members %s do not include this one, %s", strings.Join(members, ","), c.Name)
	}
	c.InitialCluster = strings.Join(cluster, ",")
	return nil
}

func (m Member) etcdLog() zapcore.WriteSyncer {
	return zapcore.AddSync(cmp.Or[io.Writer](m.EtcdLog, os.Stderr))
}
