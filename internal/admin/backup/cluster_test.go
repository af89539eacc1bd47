package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// history is the acknowledged writes of several clients.
type history struct {
	mu     sync.Mutex
	writes []acked
}

type acked struct {
	cascade.Written
	began, ended time.Time
	key, value   string // No value means a delete.
}

// mayBeUnlogged reports a delete of an absent key. Its position may be that of an entry from long before it.
func (w *acked) mayBeUnlogged() bool { return w.value == "" && w.Results[0] == 0 }

func (h *history) write(ctx context.Context, client *cascade.Client) (err error) {
	w := acked{key: fmt.Sprint("key", rand.N(300)), began: time.Now()}
	if rand.N(4) == 0 {
		w.Written, err = client.Delete(ctx, w.key)
	} else {
		w.value = fmt.Sprint(rand.Uint64())
		w.Written, err = client.Put(ctx, w.key, []byte(w.value))
	}
	if w.ended = time.Now(); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.writes = append(h.writes, w)
	return nil
}

func (h *history) soFar() []acked {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.writes)
}

// at replays the history up to the positions that a manifest states.
func (h *history) at(m *Manifest) table {
	writes, tab := h.soFar(), table{}
	slices.SortFunc(writes, func(a, b acked) int { return cmp.Compare(a.Position, b.Position) })
	for _, w := range writes {
		switch {
		case w.Position > m.Shards[w.Shard].Position:
		case w.value == "":
			delete(tab, w.key)
		default:
			tab[w.key] = cell{value: w.value}
		}
	}
	return tab
}

func TestBackupUnderWritesIsTheHistoryAtItsPositions(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 6, Faults: true})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	must(t, err)
	defer client.Close()
	var h history
	var writers sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	for range 16 {
		writers.Go(func() {
			for running.Err() == nil {
				if err := h.write(t.Context(), client); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	c, backups := connect(t, cluster, ""), map[string]*Manifest{}
	for i := range 3 {
		for range 20 {
			must(t, h.write(t.Context(), client))
		}
		if i == 2 {
			holdFollowerBack(t, cluster, client, c)
		}
		before, dir := h.soFar(), t.TempDir()
		backups[dir], err = c.Backup(t.Context(), depot.Folder(dir), false)
		must(t, err)
		for _, p := range backups[dir].Shards {
			if at, err := client.Locate(t.Context(), p.Shard); i == 0 && (err != nil || !slices.Contains(at.Followers, p.Node)) {
				t.Errorf("shard %d came from %s, with %v: %v", p.Shard, p.Node, at, err)
			}
		}
		for _, w := range before {
			if at := backups[dir].Shards[w.Shard].Position; at < w.Position {
				t.Fatalf("shard %d is at %d, and %d was acknowledged before the backup began", w.Shard, at, w.Position)
			}
		}
	}
	stop()
	writers.Wait()
	for dir, m := range backups {
		saved(t, dir).mustEqual(t, h.at(m))
	}
}

// holdFollowerBack cuts the only follower off until it lacks an acknowledged write, and
// heals it once c has asked it more often than there are shards to ask for at once.
func holdFollowerBack(t *testing.T, cluster *devcluster.Cluster, client *cascade.Client, c *Cluster) {
	at, err := client.Locate(t.Context(), 0)
	must(t, err)
	follower := cluster.Node(at.Followers[0])
	must(t, follower.SetFaults(fault.Rules{DeafTo: append(at.Secondaries, at.Primary)}))
	for err == nil {
		_, err = client.Get(t.Context(), "key0", cascade.Local(follower.ID), cascade.MaxAge(0))
	}
	var dials atomic.Int32
	c.dial = func(ctx context.Context, donor shard.NodeID) (net.Conn, error) {
		if dials.Add(1) == shardsAtOnce+1 {
			if err := follower.SetFaults(fault.Rules{}); err != nil {
				t.Error(err)
			}
		}
		return c.dialDonor(ctx, donor)
	}
}

// sample has every kind of row, more than two rounds of them, and in its last shard
// more bytes than sockets hold.
func sample(shards int) table {
	tab := table{
		"": {}, "\xff\x00{\xfe}": {value: "\x00\xff\r\n"}, "héllo": {value: `"<\>"` + "\u2028"},
		"soon": {"x", shard.WallTime(time.Now().Add(time.Hour).UnixMilli())}, "far": {"x", math.MaxInt64},
	}
	for i := range 2*maxRoundRows + 1 {
		tab[fmt.Sprintf("{u%d}:%d", i%1000, i)] = cell{value: fmt.Sprint(i)}
	}
	for i, large := 0, 0; large < 12; i++ {
		if key := fmt.Sprint("large", i); int(shard.Of([]byte(key), shards)) == shards-1 {
			tab[key], large = cell{value: strings.Repeat(string(rune('a'+large)), shard.MaxValueBytes)}, large+1
		}
	}
	return tab
}

const intoLastShard = 2 << 20

func TestMovingADataSet(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 6})
	c, want, dir := connect(t, cluster, ""), sample(6), filepath.Join(t.TempDir(), "backup")
	_, err := c.Import(t.Context(), want.lines(), 1)
	must(t, err)
	t.Run("a backup resumes", func(t *testing.T) { testBackupResumes(t, c, dir, want) })
	t.Run("an export resumes", func(t *testing.T) { testExportResumes(t, c, want) })
	t.Run("a donor dies", func(t *testing.T) {
		var killed shard.NodeID
		dir := t.TempDir()
		m, err := midway(c, intoLastShard, func(donor shard.NodeID) { killed = donor; cluster.Node(donor).Kill() }).Backup(t.Context(), depot.Folder(dir), false)
		if must(t, err); killed == "" || m.Shards[5].Node == killed {
			t.Fatalf("%q was killed, and %s gave the shard", killed, m.Shards[5].Node)
		}
		saved(t, dir).mustEqual(t, want)
	})
	cluster.Stop()

	other := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 5, Secure: true})
	admin := connect(t, other, "admin")
	t.Run("damage is refused", func(t *testing.T) { testDamageIsRefused(t, admin, dir) })
	t.Run("only the admin token reads shards", func(t *testing.T) {
		for _, token := range []string{"read-only", "read-write"} {
			_, err := connect(t, other, token).Export(t.Context(), io.Discard)
			wantError(t, err, "NOPERM")
		}
	})
	t.Run("a restore resumes", func(t *testing.T) { testRestoreResumes(t, admin, dir, want) })
	t.Run("a backup is of one cluster", func(t *testing.T) {
		_, err := admin.Backup(t.Context(), depot.Folder(dir), true)
		wantError(t, err, "is of cluster")
	})
}

func testBackupResumes(t *testing.T, c *Cluster, dir string, want table) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := midway(c, intoLastShard, func(shard.NodeID) { interrupt() }).Backup(ctx, depot.Folder(dir), false)
	wantError(t, err, "--resume")
	_, err = Check(t.Context(), folder(dir), io.Discard)
	wantError(t, err, "unfinished")
	_, err = c.Backup(t.Context(), depot.Folder(dir), false)
	wantError(t, err, "already holds a backup")
	_, err = c.Backup(t.Context(), depot.Folder(filepath.Dir(dir)), true)
	wantError(t, err, "not empty")

	claims, err := listClaims(t.Context(), depot.Folder(dir), runsFolder)
	must(t, err)
	m, err := manifestFile{depot.Folder(dir), runsFolder + "/" + claims[0]}.read(t.Context())
	must(t, err)
	done := slices.DeleteFunc(m.Shards, func(p *Part) bool { return p == nil }) // The last shard began after two had ended.
	must(t, os.Truncate(partPath(dir, done[0].Shard), 10))
	kept, old := partPath(dir, done[1].Shard), time.Unix(1e9, 0)
	must(t, os.Chtimes(kept, old, old))
	_, err = c.Backup(t.Context(), depot.Folder(dir), true)
	must(t, err)
	if info, err := os.Stat(kept); err != nil || !info.ModTime().Equal(old) {
		t.Errorf("a whole shard was taken again: %v", err)
	}
	saved(t, dir).mustEqual(t, want)
}

func testExportResumes(t *testing.T, c *Cluster, want table) {
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := midway(c, intoLastShard, func(shard.NodeID) { interrupt() }).ExportFile(ctx, path, false)
	wantError(t, err, "--resume")
	_, err = c.ExportFile(t.Context(), path, false)
	wantError(t, err, "unfinished")
	_, err = c.ExportFile(t.Context(), path, true)
	must(t, err)
	_, err = c.ExportFile(t.Context(), path, false)
	wantError(t, err, "exists already")
	text, err := os.ReadFile(path)
	must(t, err)
	parsed(t, text).mustEqual(t, want)
	if left, _ := filepath.Glob(path + ".*"); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func testDamageIsRefused(t *testing.T, c *Cluster, dir string) {
	replace := func(old, with string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(old), []byte(with), 1) }
	}
	last, manifest := filepath.Base(partPath(dir, 5)), manifestName
	for _, damage := range []struct {
		file   string
		change func([]byte) []byte // Nil removes the file.
		words  string
	}{
		{last, func(b []byte) []byte { b[len(b)/2] ^= 1; return b }, last + " is damaged: its checksum"},
		{last, func(b []byte) []byte { return b[:len(b)-1] }, last + " is damaged: it has"},
		{last, nil, last},
		{manifest, replace(`"position": `, `"position": 1`), "checksum is wrong"},
		{manifest, replace(`"format": 4`, `"format": 5`), "has format 5"},
		{manifest, replace(`"format": 4`, `"format": 2`), "checksum is wrong"},
		{manifest, func(b []byte) []byte { return b[:len(b)/2] }, "is damaged"},
		{manifest, nil, "holds no backup"},
	} {
		copied := t.TempDir()
		must(t, os.CopyFS(copied, os.DirFS(dir)))
		path := filepath.Join(copied, damage.file)
		b, err := os.ReadFile(path)
		if must(t, errors.Join(err, os.Remove(path))); damage.change != nil {
			must(t, os.WriteFile(path, damage.change(b), 0o600))
		}
		_, err = c.Restore(t.Context(), folder(copied), false)
		wantError(t, err, damage.words)
	}
	exported(t, c).mustEqual(t, table{})
}

func testRestoreResumes(t *testing.T, c *Cluster, dir string, want table) {
	// The last file goes away after it was checked, when the cluster is asked if it is empty.
	last := partPath(dir, 5)
	part, err := midway(c, 0, func(shard.NodeID) { _ = os.Rename(last, last+".away") }).Restore(t.Context(), folder(dir), false)
	wantError(t, err, "--resume")
	must(t, os.Rename(last+".away", last))
	_, err = c.Restore(t.Context(), folder(dir), false)
	wantError(t, err, "holds a part of this backup")
	rest, err := c.Restore(t.Context(), folder(dir), true)
	if must(t, err); part.Rows == 0 || int(part.Rows+rest.Rows) != len(want) {
		t.Errorf("%d and then %d of %d rows", part.Rows, rest.Rows, len(want))
	}
	exported(t, c).mustEqual(t, want)
	for _, resume := range []bool{false, true} {
		_, err = c.Restore(t.Context(), folder(dir), resume)
		wantError(t, err, "already has data")
	}
}

func TestImport(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 2})
	c, want := connect(t, cluster, ""), table{}
	client, err := cascade.Dial(t.Context(), strings.Join(cluster.Addrs(), ","), cascade.Options{})
	must(t, err)
	defer client.Close()
	at, err := client.Locate(t.Context(), 0)
	must(t, err)

	const lines = 3 * maxRoundRows
	var text strings.Builder
	for i := range lines {
		key := fmt.Sprint("k", rand.N(5000))
		want[key] = cell{value: fmt.Sprint(i)}
		fmt.Fprintf(&text, `{"key":%q,"value":"%d"}`+"\r\n", key, i)
	}
	head, tail := text.String(), `{"key":"k1","value":"old","expires_at_ms":1}`+"\n"+`{"key":"after","value":"v"}`
	input, feed := io.Pipe()
	defer input.Close()
	go func() {
		_, _ = io.WriteString(feed, head[:len(head)/2])
		cluster.Node(at.Primary).Kill()
		_, _ = io.WriteString(feed, head[len(head)/2:]+"oops\n"+tail)
	}()
	done, err := c.Import(t.Context(), input, 1)
	wantError(t, err, fmt.Sprintf("line %d: ", lines+1))
	exported(t, c).mustEqual(t, want)

	done, err = c.Import(t.Context(), strings.NewReader(head+"\n"+tail), done.Through+1)
	if must(t, err); done != (Loaded{Through: lines + 3, Rows: 2, Expired: 1}) {
		t.Errorf("the rest: %+v", done)
	}
	delete(want, "k1")
	want["after"] = cell{value: "v"}
	exported(t, c).mustEqual(t, want)
	_, err = c.Import(t.Context(), strings.NewReader(tail), 9)
	wantError(t, err, "ends at line 2")

	// A line is stored while its pipe stays open, and an interrupt does not wait for the pipe.
	ctx, interrupt := context.WithTimeout(t.Context(), time.Minute)
	input, feed = io.Pipe()
	defer feed.Close()
	go func() {
		defer interrupt()
		_, _ = io.WriteString(feed, `{"key":"slow","value":"v"}`+"\n")
		for ctx.Err() == nil {
			if got, err := client.Get(ctx, "slow", cascade.MaxAge(0)); err == nil && got.Version != 0 {
				return
			}
		}
	}()
	if done, err = c.Import(ctx, input, 1); !errors.Is(err, context.Canceled) || done.Through != 1 {
		t.Errorf("an open pipe: %+v, %v", done, err)
	}
}
