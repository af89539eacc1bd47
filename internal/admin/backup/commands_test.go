package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// operator runs the commands of docs/backup.md on one destination.
type operator struct {
	t     *testing.T
	dest  string
	flags []string
	env   []string
}

func (o operator) command(verb string, cluster *devcluster.Cluster, flags ...string) *exec.Cmd {
	if cluster != nil {
		flags = append(flags, "--addr", strings.Join(cluster.Addrs(), ","))
	}
	cmd := exec.CommandContext(o.t.Context(), devclustertest.Binary(o.t), slices.Concat([]string{verb, o.dest}, o.flags, flags)...)
	cmd.Env = append(os.Environ(), o.env...)
	return cmd
}

// says runs a command, which must succeed and print some words.
func (o operator) says(words, verb string, cluster *devcluster.Cluster, flags ...string) {
	o.t.Helper()
	if out, err := o.command(verb, cluster, flags...).CombinedOutput(); err != nil || !strings.Contains(string(out), words) {
		o.t.Fatalf("%s %q ended with %v, and did not say %q:\n%s", verb, flags, err, words, out)
	}
}

func (o operator) refuses(words, verb string, cluster *devcluster.Cluster, flags ...string) {
	o.t.Helper()
	if out, err := o.command(verb, cluster, flags...).CombinedOutput(); err == nil || !strings.Contains(string(out), words) {
		o.t.Fatalf("%s %q ended with %v, and was not refused with %q:\n%s", verb, flags, err, words, out)
	}
}

// follow returns an archiver that has said that it is ready.
func (o operator) follow(cluster *devcluster.Cluster, flags ...string) *exec.Cmd {
	o.t.Helper()
	cmd := o.command("backup", cluster, append(flags, "--follow")...)
	var said strings.Builder
	cmd.Stderr = io.MultiWriter(o.t.Output(), &said)
	out, err := cmd.StdoutPipe()
	must(o.t, errors.Join(err, cmd.Start()))
	o.t.Cleanup(func() {
		_ = cmd.Wait()
		if cmd.ProcessState.Success() && !strings.Contains(said.String(), "archived every write until the interrupt\n") {
			o.t.Error("the archiver stopped without its closing line")
		}
	})
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	if line, err := bufio.NewReader(out).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		o.t.Fatalf("the archiver printed %q: %v", line, err)
	}
	return cmd
}

func interrupt(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	must(t, errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait()))
}

const patience = 2 * time.Minute

func await(t *testing.T, attempt func() error) {
	t.Helper()
	must(t, keepTrying(t.Context(), patience, func(context.Context) error { return attempt() }))
}

func primaryOf(t *testing.T, cluster *devcluster.Cluster, c *Cluster, id shard.ID) *devcluster.Node {
	var primary shard.NodeID
	awaitThat(t, "a node names the primary", func() bool {
		primary = survey.Shard(t.Context(), c.router, id).Config(id).Primary().Node
		return primary != ""
	})
	return cluster.Node(primary)
}

// dateError is how far a date can be wrong on a busy machine.
const dateError = 1500 * time.Millisecond

// quietMoment returns a time that is further from any write than a date can be wrong.
func quietMoment() time.Time {
	time.Sleep(dateError)
	defer time.Sleep(dateError)
	return time.Now()
}

// writeRound changes, adds and deletes keys of twenty users, and notes that in rows.
func writeRound(t *testing.T, c *Cluster, rows table, round int) {
	t.Helper()
	for user := range 20 {
		key := func(n int) string { return fmt.Sprintf("{u%d}:%d", user, n) }
		value := fmt.Sprint("round ", round)
		must(t, c.write(t.Context(),
			shard.Op{Kind: shard.OpPut, Key: []byte(key(-100)), Value: []byte(value)},
			shard.Op{Kind: shard.OpPut, Key: []byte(key(round)), Value: []byte(value), Expiry: shard.ExpiryAt, Number: 1 << 42},
			shard.Op{Kind: shard.OpDelete, Key: []byte(key(round - 2))}))
		rows[key(-100)], rows[key(round)] = cell{value: value}, cell{value, 1 << 42}
		delete(rows, key(round-2))
	}
}

func deleteTag(t *testing.T, c *Cluster, rows table, tag string) {
	t.Helper()
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte(tag)}))
	maps.DeleteFunc(rows, func(key string, _ cell) bool { return string(shard.Tag([]byte(key))) == tag })
}

func keyFlags(t *testing.T) []string {
	path := filepath.Join(t.TempDir(), "backup.key")
	must(t, os.WriteFile(path, []byte("a secret of over twenty characters\r\n"), 0o600))
	return []string{"--key-file", path}
}

func TestUndoingMistakesFromAFolder(t *testing.T) {
	t.Parallel()
	testUndoingMistakes(operator{t: t, dest: t.TempDir()})
}

func testUndoingMistakes(o operator) {
	t := o.t
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 4, Homes: []shard.Region{"r0"}})
	c, rows := connect(t, cluster, ""), table{}
	writeRound(t, c, rows, 0)
	archiver := o.follow(cluster)
	writeRound(t, c, rows, 1)
	writeRound(t, c, rows, 2)
	beforeMistake, whole := quietMoment(), maps.Clone(rows)
	deleteTag(t, c, rows, "u7")
	at := fmt.Sprintf("--at=%.3f", float64(beforeMistake.UnixMilli())/1000)

	must(t, archiver.Process.Kill())
	_ = archiver.Wait()
	writeRound(t, c, rows, 3)
	unwatched, wanted := quietMoment(), maps.Clone(rows)
	writeRound(t, c, rows, 4)
	archiver = o.follow(cluster)
	primaryOf(t, cluster, c, 0).Kill()
	writeRound(t, c, rows, 5)
	afterFailover := "--at=" + time.Now().Format(time.RFC3339Nano)
	await(t, func() error { return o.command("restore", nil, afterFailover, "--check").Run() })

	o.says("add 2 keys, replace 1 and delete 2", "restore", cluster, at, "--tag", "u7", "--dry-run")
	o.refuses("had no key then", "restore", cluster, at, "--tag", "u77")
	exported(t, c).mustEqual(t, rows)
	o.says("replace {u7}:-100", "restore", cluster, at, "--tag", "u7")
	maps.DeleteFunc(rows, func(key string, _ cell) bool { return strings.HasPrefix(key, "{u7}") })
	maps.DeleteFunc(whole, func(key string, _ cell) bool { return !strings.HasPrefix(key, "{u7}") })
	maps.Copy(rows, whole)
	exported(t, c).mustEqual(t, rows)
	interrupt(t, archiver)
	o.says("add 0 keys, replace 0 and delete 0, and leave 3", "restore", cluster, "--tag", "u7") // The interrupt stored the last write.
	homes := c.router.Layout().RegionHomes
	cluster.Stop()

	target := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	o.refuses("it covers 20", "restore", target, "--at", "1000000000")
	o.refuses("it covers 20", "restore", target, "--at", time.Now().Add(time.Hour).Format(time.RFC3339))
	o.says("restored", "restore", target, "--at", unwatched.Format(time.RFC3339Nano))
	restored := connect(t, target, "")
	if exported(t, restored).mustEqual(t, wanted); len(homes) == 0 || !restored.router.Layout().RegionHomes.Keeps(homes) {
		t.Errorf("the homes were %v, and are %v", homes, restored.router.Layout().RegionHomes)
	}
}

func TestGroupsSideBySideInAFolder(t *testing.T) {
	t.Parallel()
	testGroupsSideBySide(operator{t: t, dest: t.TempDir(), flags: keyFlags(t)})
}

func testGroupsSideBySide(o operator) {
	t := o.t
	bothGroups := func(verb string, cluster *devcluster.Cluster, meanwhile func()) {
		first, second := o.command(verb, cluster, "--group=0"), o.command(verb, cluster, "--group=1")
		first.Stderr, second.Stderr = t.Output(), t.Output()
		must(t, errors.Join(first.Start(), second.Start()))
		meanwhile()
		must(t, errors.Join(first.Wait(), second.Wait()))
	}
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: 6, Followers: devcluster.NoFollowers})
	rows := sample(6)
	_, err := connect(t, cluster, "").Import(t.Context(), rows.lines(), 1)
	must(t, err)
	o.refuses("--begin first", "backup", cluster, "--group=0")
	o.says("group 1 has 3 shards", "backup", cluster, "--begin")
	o.refuses("no group 2", "backup", cluster, "--group=2")
	bothGroups("backup", cluster, func() {})
	o.refuses("unfinished", "restore", nil, "--check")
	put(t, connect(t, cluster, ""), "later") // The last step reads no shard again.
	o.says("of 6 shards", "backup", cluster, "--resume")
	cluster.Stop()

	target := devclustertest.Start(t, devcluster.Options{Nodes: 8, Shards: 4, Followers: 1})
	c := connect(t, target, "")
	o.refuses("--begin first", "restore", target, "--group=0")
	o.says("group 1 has 2 shards", "restore", target, "--begin")
	bothGroups("restore", target, primaryOf(t, target, c, 3).Kill)
	c.wantLocked(t, wire.Request{Verb: wire.Get, Keys: [][]byte{shard.KeyIn(0, c.shards)}})
	o.says("restored 0 rows", "restore", target, "--resume")
	exported(t, c).mustEqual(t, rows)
	o.refuses("--begin first", "restore", target, "--group=0")
}
