package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string, fs vfs.FS) *Folder {
	t.Helper()
	f, err := Open(dir, fs, "n1")
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

// boot does what a starting node does.
func boot(t *testing.T, f *Folder) shard.BootID {
	t.Helper()
	must(t, f.Bind("c1"))
	for _, dir := range []string{f.LogDir(), f.StateDir()} {
		must(t, durable.WriteFile(f.fs, f.fs.PathJoin(dir, "data"), nil))
	}
	id, err := f.NewBoot()
	must(t, err)
	return id
}

// used returns a folder in which a node has run once.
func used(t *testing.T) (string, shard.BootID) {
	dir := filepath.Join(t.TempDir(), "a", "node")
	f := open(t, dir, vfs.Default)
	if f.Distrusted() != nil || f.Cluster() != "" {
		t.Fatalf("a new folder is in cluster %q, and distrusted: %v", f.Cluster(), f.Distrusted())
	}
	id := boot(t, f)
	must(t, f.Close())
	return dir, id
}

func listing(t *testing.T, dir string) (all string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		contents, _ := os.ReadFile(path)
		all += fmt.Sprintln(path, info.ModTime(), string(contents))
		return err
	}))
	return all
}

func TestBootsSurviveRestartsAndARename(t *testing.T) {
	dir, first := used(t)
	must(t, os.Rename(dir, dir+"2"))
	before := listing(t, dir+"2")
	f := open(t, dir+"2", vfs.Default)
	if listing(t, dir+"2") != before {
		t.Error("Open changed the folder")
	}
	second := boot(t, f)
	if !f.Verified(first) || !f.Verified(second) || f.Verified(0) || f.Distrusted() != nil {
		t.Errorf("boots %v, distrusted: %v", f.boots, f.Distrusted())
	}
}

func TestRefusalsTouchNothing(t *testing.T) {
	for want, prepare := range map[error]func(dir string) (shard.NodeID, shard.ClusterID){
		ErrOtherNode: func(string) (shard.NodeID, shard.ClusterID) { return "n2", "c1" },
		ErrOtherCluster: func(dir string) (shard.NodeID, shard.ClusterID) {
			must(t, os.Remove(filepath.Join(dir, labelNames[0])))
			return "n1", "c2"
		},
		ErrInUse: func(dir string) (shard.NodeID, shard.ClusterID) {
			open(t, dir, vfs.Default)
			return "n1", "c1"
		},
		ErrNewerFormat: func(dir string) (shard.NodeID, shard.ClusterID) {
			must(t, os.WriteFile(filepath.Join(dir, labelNames[0]), seal(fmt.Appendf(nil, `{"format":%d,"node":7}`, Format+1)), 0o600))
			return "n1", "c1"
		},
		ErrNotCascade: func(dir string) (shard.NodeID, shard.ClusterID) {
			must(t, errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Join(dir, "log"), 0o700)))
			return "n1", "c1"
		},
	} {
		dir, _ := used(t)
		node, cluster := prepare(dir)
		before := listing(t, dir)
		f, err := Open(dir, vfs.Default, node)
		if err == nil {
			err = errors.Join(f.Bind(cluster), f.Close())
		}
		if !errors.Is(err, want) || listing(t, dir) != before {
			t.Errorf("got %v, want %q and an untouched folder", err, want)
		}
	}
}

// The release that wrote the folder can run on it again until a node has saved a level, which it does before it serves.
func TestAnOlderLabelIsReplacedWithTheFirstLevel(t *testing.T) {
	dir, first := used(t)
	for _, name := range labelNames {
		must(t, os.WriteFile(filepath.Join(dir, name), seal([]byte(`{"format":1,"node":"n1","cluster":"c1"}`)), 0o600))
	}
	f := open(t, dir, vfs.Default)
	wantLabels := func(format string) {
		for _, name := range labelNames {
			text, err := f.readSealed(name, maxLabelBytes)
			if must(t, err); !strings.Contains(string(text), format) || !f.Verified(first) {
				t.Errorf("%s holds %s, and the old boot's being verified is %v", name, text, f.Verified(first))
			}
		}
	}
	boot(t, f)
	wantLabels(`"format":1,`)
	must(t, f.RaiseLevels(shard.OldestLevels))
	wantLabels(`"format":2,`)
}

func replaceWithCopy(path string) error {
	if err := os.Rename(path, path+".old"); err != nil {
		return err
	}
	defer os.RemoveAll(path + ".old")
	if contents, err := os.ReadFile(path + ".old"); err == nil {
		return os.WriteFile(path, contents, 0o600)
	}
	return os.CopyFS(path, os.DirFS(path+".old"))
}

func flip(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	contents[len(contents)/2] ^= 1
	return os.WriteFile(path, contents, 0o600)
}

func TestHarmedFoldersStartWithoutBoots(t *testing.T) { // S9
	metadata := append(labelNames[:], bootsName)
	for harm, c := range map[string]struct {
		do    func(path string) error
		names []string
	}{
		"copied":    {replaceWithCopy, []string{"", bootsName, logName, stateName}},
		"removed":   {os.RemoveAll, append(metadata, logName, stateName, "log/data", "state/data")},
		"flipped":   {flip, metadata},
		"truncated": {func(path string) error { return os.Truncate(path, 20) }, metadata},
	} {
		for _, name := range c.names {
			t.Run(harm+"/"+name, func(t *testing.T) {
				dir, old := used(t)
				must(t, c.do(filepath.Join(dir, name)))
				f := open(t, dir, vfs.Default)
				if f.Verified(old) || f.Distrusted() == nil || f.Cluster() != "c1" {
					t.Fatalf("verified %v, cluster %q, distrusted: %v", f.Verified(old), f.Cluster(), f.Distrusted())
				}
				fresh := boot(t, f)
				must(t, f.Close())
				if f = open(t, dir, vfs.Default); f.Verified(old) || !f.Verified(fresh) {
					t.Errorf("after a restart: boots %v, distrusted: %v", f.boots, f.Distrusted())
				}
			})
		}
	}
}

func TestABootOutlastsAnyNumberOfStarts(t *testing.T) {
	mem := vfs.NewCrashableMem()
	var all []shard.BootID
	var f *Folder
	restart := func() {
		mem = mem.CrashClone(vfs.CrashCloneCfg{})
		f = open(t, "/a/node", mem)
	}
	for restart(); len(all) < 2*maxBoots+10; {
		if all = append(all, boot(t, f)); len(all)%maxBoots < 3 {
			restart()
		}
	}
	restart()
	if i := slices.IndexFunc(all, func(id shard.BootID) bool { return !f.Verified(id) }); i >= 0 || f.Verified(1) {
		t.Fatalf("boot %d is forgotten, or a stranger is verified; distrusted: %v", i, f.Distrusted())
	}
	if len(f.boots) > maxBoots {
		t.Errorf("the ring holds %d boots", len(f.boots))
	}
	must(t, f.EraseBoots())
	for range 2 {
		if boot(t, f); slices.ContainsFunc(all, f.Verified) {
			t.Fatal("an erased boot is still verified")
		}
		restart()
	}
}

func TestEraseBootsIsDurableEvenOnAFullDisk(t *testing.T) {
	for _, full := range []bool{false, true} {
		var refusing atomic.Bool
		mem := vfs.NewCrashableMem()
		f := open(t, "/node", errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if refusing.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		})))
		id := boot(t, f)
		refusing.Store(full)
		must(t, f.EraseBoots())
		if f.Verified(id) || open(t, "/node", mem.CrashClone(vfs.CrashCloneCfg{})).Verified(id) {
			t.Errorf("full %v: the boot is still verified", full)
		}
	}
}

func TestLayoutIsChecked(t *testing.T) {
	dir, _ := used(t)
	f := open(t, dir, vfs.Default)
	must(t, f.SaveLayout([]byte("two\nlines")))
	for range 2 {
		if got := f.Layout(); string(got) != "two\nlines" {
			t.Errorf("got %q", got)
		}
		must(t, f.Close())
		f = open(t, dir, vfs.Default)
	}
	must(t, errors.Join(f.Close(), flip(filepath.Join(dir, layoutName))))
	if f = open(t, dir, vfs.Default); f.Layout() != nil {
		t.Errorf("got %q from a damaged file", f.Layout())
	}
}
