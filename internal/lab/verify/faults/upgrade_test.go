//go:build faults

package faults

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lastRelease is the one that this commit must be able to replace, process by process.
const lastRelease = "f1b2a0651057ecb3aa5c6c56ec3ca506a9c601d8"

// What "cascade status" says of a cluster that is still at its level, what the release says once the cluster
// has left it behind, and what "cascade status" says then.
const (
	heldBack = "Feature level 5, held back from 6:\n  "
	tooOld   = "this program is too old for the cluster, which needs feature level 6"
	risen    = "Feature level 6\n"
)

// applications names the programs in testdata that run on a release's client.
var applications = []string{"application", "collections"}

// release is the folder that buildRelease has filled.
type release string

func (r release) program(name string) string { return filepath.Join(string(r), name) }

func (r release) binary() string { return r.program("cascade") }

// buildRelease returns a folder with a release's cascade, and these applications, which use its client.
func buildRelease(t *testing.T, commit string, applications ...string) release {
	dir := t.TempDir()
	run := func(in string, args ...string) {
		t.Helper()
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Dir = in
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, out)
		}
	}
	run("../../../..", "git", "archive", "-o", filepath.Join(dir, "source.tar"), commit)
	run(dir, "tar", "-xf", "source.tar")
	build := []string{"go", "build", "-o", "bin/", "./cmd/cascade"}
	for _, name := range applications {
		run(".", "cp", "-R", "testdata/"+name, filepath.Join(dir, "cmd"))
		build = append(build, "./cmd/"+name)
	}
	run(dir, build...)
	return release(filepath.Join(dir, "bin"))
}

// startApplication returns once it is at work. stop returns its first failure.
func startApplication(t *testing.T, program string, c *devcluster.Cluster) (stop func() error) {
	cmd := exec.CommandContext(t.Context(), program, strings.Join(c.Addrs(), ","), c.ClientCredentials())
	var complaints strings.Builder
	cmd.Stderr = &complaints
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	bufio.NewScanner(out).Scan()
	return func() error {
		if err := errors.Join(in.Close(), cmd.Wait()); err != nil {
			return fmt.Errorf("%w: %s", err, &complaints)
		}
		return nil
	}
}

// importRows stores binary values, some of which expire, and returns an export of the cluster.
func importRows(t *testing.T, c *devcluster.Cluster) dump {
	var lines []byte
	for i := range 20_000 {
		lines = fmt.Appendf(lines, `{"key":"{stored-%d}%d","value_base64":"/9j/%08d","expires_at_ms":%s}`+"\n", i%100, i, i, [...]string{"null", "4102444800000"}[i%2])
	}
	file := filepath.Join(c.Dir, "rows")
	err := errors.Join(os.WriteFile(file, lines, 0o600), cascade(t.Context(), c, "import", file, addrFlag(c)))
	rows, exportErr := export(t.Context(), c, "before")
	delete(rows.rows, "") // The line of homes has no key.
	if err = errors.Join(err, exportErr); err != nil || len(rows.rows) != 20_000 {
		t.Fatalf("the release stored %d rows: %v", len(rows.rows), err)
	}
	return rows
}

func (n *nemesis) restartControls(members ...*devcluster.Process) {
	for _, p := range members {
		end := n.planned(n.cluster.Nodes[0], "restart %s in its turn", p.Name)
		p.Terminate()
		n.restart(p)
		n.awaitVotes()
		end()
	}
}

// awaitStatus waits under steady load until "cascade status" prints this text.
func (n *nemesis) awaitStatus(want string) {
	defer n.planned(n.cluster.Nodes[0], "wait for the status %q", want)()
	n.expect("status shows the feature level", n.within(healLimit, func() error {
		out, err := exec.CommandContext(n.ctx, n.binary(), "status", addrFlag(n.cluster), "--credentials="+n.cluster.AdminCredentials()).CombinedOutput()
		if err == nil && !strings.Contains(string(out), want) {
			err = fmt.Errorf("it lacks %q:\n%s", want, out)
		}
		return err
	}))
}

// binary returns this commit's program.
func (n *nemesis) binary() string { return n.cluster.Nodes[0].Argv[0] }

// goBackAndForth returns two nodes and a control member to the release, and upgrades them again.
func (n *nemesis) goBackAndForth(release release) {
	nodes, member := slices.Clone(n.cluster.Nodes[1:3]), n.cluster.Controls[1]
	for _, binary := range []string{release.binary(), n.binary()} {
		nodes[0].Argv[0], nodes[1].Argv[0], member.Argv[0] = binary, binary, binary
		n.restartInTurn(nodes)
		n.restartControls(member)
		if binary != n.binary() {
			n.awaitStatus("nodes n1, n2: last started with an older release")
			n.awaitStatus("control member c1: last started with an older release")
		}
	}
}

// changeHalfway gives orders with both releases' commands, and adds a node.
func (n *nemesis) changeHalfway(release release, order bool) {
	defer n.planned(n.cluster.Nodes[0], "give orders and add a node")()
	n.setPolicy(func(p *placement.Policy) { p.OneRegion = order })
	for _, verb := range []string{"pause", "resume"} {
		cmd := command(n.ctx, n.cluster, "rebalance", verb, "--control", strings.Join(n.cluster.ControlAddrs, ","))
		cmd.Path = release.binary()
		if out, err := cmd.CombinedOutput(); err != nil {
			n.must(fmt.Errorf("%s: %w: %s", cmd, err, out))
		}
	}
	n.addSpares()
	n.awaitLayout("the node is added, and the order stands", func(l *placement.Layout, _ survey.Progress) bool {
		return len(l.Nodes) == len(n.cluster.Nodes) && l.Policy.OneRegion == order && !l.Policy.Paused
	})
}

func TestUpgradeFromTheLastReleaseFailsNoRequest(t *testing.T) {
	release := buildRelease(t, lastRelease, applications...)
	t.Run("control members first", func(t *testing.T) {
		t.Parallel()
		testUpgrade(t, release, devcluster.Options{Nodes: 6, Spares: 1, Regions: 3, Secure: true}, func(n *nemesis) {
			old := n.others()
			n.restartControls(n.cluster.Controls...)
			n.changeHalfway(release, true)
			n.awaitStatus(heldBack + "nodes n0, n1, n2, n3, n4, n5: last started with an older release")
			n.restartInTurn(old)
		})
	})
	t.Run("nodes first", func(t *testing.T) {
		t.Parallel()
		testUpgrade(t, release, devcluster.Options{Nodes: 5, Spares: 1}, func(n *nemesis) {
			n.rollingRestart()
			n.changeHalfway(release, false)
			n.awaitStatus(heldBack + "control members c0, c1, c2: last started with an older release")
			n.operate("level", "hold")
			n.restartControls(n.cluster.Controls...)
			n.goBackAndForth(release)
			n.awaitStatus(heldBack + "an operator holds it")
			n.operate("level", "release")
		})
	})
}

// wantPromisesKept judges the history at path.
func wantPromisesKept(t *testing.T, path string) {
	t.Helper()
	_, err := judge(path)
	var broken verdictError
	switch {
	case errors.As(err, &broken) && broken.OnlyLate():
		fair.Timed(t).Error(err)
	case err != nil:
		t.Error(err)
	}
}

func testUpgrade(t *testing.T, release release, shape devcluster.Options, upgrade func(*nemesis)) {
	fair.Run(t, func(t *testing.T) { upgradeUnderLoad(t, release, shape, upgrade) })
}

func upgradeUnderLoad(t *testing.T, release release, shape devcluster.Options, upgrade func(*nemesis)) {
	shape.Binary, shape.Shards, shape.Controls, shape.Fanout = release.binary(), 4, 3, 2
	shape.Homes = []shard.Region{"r0"}
	cluster := devclustertest.Start(t, shape)
	rows := importRows(t, cluster)
	copyFolder(t, cluster.Nodes[2], staleFolder(cluster))
	for _, p := range append(cluster.Processes(), cluster.Spares[0].Process) {
		p.Argv[0] = devclustertest.Binary(t) // From its next start on.
	}
	var stops []func() error
	for _, name := range applications {
		stops = append(stops, startApplication(t, release.program(name), cluster))
	}
	archive := startArchiver(t, release.binary(), cluster)
	options := workload.Options{
		Addr: strings.Join(cluster.Addrs(), ","), Credentials: cluster.ClientCredentials(),
		Path: filepath.Join(cluster.Dir, "history"), Seed: 1, Clients: 8,
	}
	scenario := Scenario{play: func(n *nemesis) {
		client := n.recorder.Client()
		wantLevel := func(want shard.Level) {
			n.expect("a Go client sees the feature level", n.within(healLimit, func() error {
				got, err := client.Level(n.ctx)
				if err == nil && got != want {
					err = fmt.Errorf("it sees level %d, not %d", got, want)
				}
				return err
			}))
		}
		wantLevel(shard.OldestLevel)
		upgrade(n)
		n.awaitStatus(risen)
		wantLevel(shard.NewestLevel)
	}}
	err := workload.Record(t.Context(), options, healLimit, func(r *workload.Recorder) error {
		return Run(t.Context(), cluster, r, scenario, 0, slog.New(slog.NewTextHandler(t.Output(), nil)))
	})
	// This commit's archiver goes on with the release's archive, while the applications write.
	archive.stop(t)
	archive = startArchiver(t, devclustertest.Binary(t), cluster)
	for _, stop := range stops {
		if err := stop(); err != nil {
			t.Errorf("the release's client: %v", err)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	wantPromisesKept(t, options.Path)
	archive.stop(t)
	wantArchived(t, cluster)
	wantRefused(t, release, cluster)
	got, err := export(t.Context(), cluster, "after")
	maps.DeleteFunc(got.rows, func(key string, _ []byte) bool { return !strings.HasPrefix(key, "{stored-") })
	if err := errors.Join(err, got.equals(rows)); err != nil {
		t.Error(err)
	}
}
