package rescue_test

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestRulingRestoresOutEndsAWaitWithNoLoss(t *testing.T) {
	for name, ruleOut := range map[string]func(*lab){
		"by the command": func(l *lab) { l.succeed("control", "set", "--no-snapshot-restores") },
		"by the flag": func(l *lab) {
			l.Controls[0].Argv = append(l.Controls[0].Argv, "--no-snapshot-restores")
			must(l.t, l.Controls[0].Restart())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: shards, SyncSets: 1}))
			l.healthy()
			members := shard.Nodes(l.survey().Config(0).Members)
			devcluster.PauseTogether(l.Processes()...)
			for _, p := range l.Processes() {
				must(t, p.CutPower())
			}
			for _, p := range l.Processes() {
				if p != l.Node(members[0]).Process && p != l.Node(members[1]).Process {
					must(t, p.Restart())
				}
			}
			l.await("the last member's wait", func() bool {
				c := l.survey().Copy(members[2], 0)
				return c != nil && c.Problem == syncset.Unheard
			})
			ruleOut(l)
			l.writesGoOn()
			if config := l.survey().Config(0); config.Generation != 0 {
				t.Errorf("the intact member did not simply take over: %+v", config)
			}
		})
	}
}

func TestTheCommandOverridesTheFlag(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards, NoSnapshotRestores: true}))
	l.await("the setting", func() bool { return l.survey().Layout.TrustsDisks() })
	l.succeed("control", "set", "--no-snapshot-restores=false")
	must(t, l.Controls[0].Restart())
	l.await("the planner's warning", func() bool { return strings.Contains(l.Controls[0].LogTail(), "--no-snapshot-restores is not used") })
	l.succeed("rebalance")
	if l.survey().Layout.TrustsDisks() {
		t.Error("the flag has turned the setting on again")
	}
}
