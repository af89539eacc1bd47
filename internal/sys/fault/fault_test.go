package fault

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// watch returns an injector, and a function that changes its rules and waits.
func watch(t *testing.T) (*Injector, func(Rules)) {
	path := filepath.Join(t.TempDir(), "faults.json")
	in, err := Watch(path)
	must(t, err)
	t.Cleanup(func() { in.Close() })
	return in, func(rules Rules) {
		changed := in.Changed()
		must(t, Write(path, rules))
		<-changed
	}
}

func TestRulesFollowTheFile(t *testing.T) {
	in, set := watch(t)
	want := Rules{MuteTo: []shard.NodeID{"n1"}, SendDelay: time.Second, NoControl: true}
	if set(want); !reflect.DeepEqual(in.Rules(), want) {
		t.Errorf("got %+v, want %+v", in.Rules(), want)
	}
	changed := in.Changed()
	must(t, os.Remove(in.path))
	if <-changed; !reflect.DeepEqual(in.Rules(), Rules{}) {
		t.Errorf("got %+v from a missing file", in.Rules())
	}
}

func TestAMisspeltRuleIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	must(t, os.WriteFile(path, []byte(`{"diskFul": true}`), 0o600))
	if _, err := Watch(path); err == nil {
		t.Error("accepted")
	}
}

func TestNilHasNoFaults(t *testing.T) {
	var in *Injector
	if in.Rules().DiskFull || in.Changed() != nil || in.FS(vfs.Default, "") != vfs.Default || in.Close() != nil {
		t.Error("a nil injector did something")
	}
}

func TestDiskRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, set := watch(t)
		mem := vfs.NewCrashableMem()
		f, err := in.FS(mem, "").Create("file", vfs.WriteCategoryUnspecified)
		must(t, err)
		root, err := in.FS(mem, "").OpenDir("/")
		must(t, err)
		must(t, root.Sync())
		durableBytes := func() int64 {
			info, err := mem.CrashClone(vfs.CrashCloneCfg{}).Stat("file")
			must(t, err)
			return info.Size()
		}

		set(Rules{DiskFull: true, FailSync: true})
		if _, err := f.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) || !errors.Is(f.SyncData(), syscall.EIO) {
			t.Errorf("the write gave %v, and the sync %v", err, f.SyncData())
		}
		set(Rules{SkipSync: true})
		_, err = f.Write([]byte("x"))
		if must(t, errors.Join(err, f.Sync())); durableBytes() != 0 {
			t.Error("a skipped sync made data durable")
		}
		set(Rules{DiskDelay: time.Second})
		began := time.Now()
		if must(t, f.Sync()); time.Since(began) != time.Second || durableBytes() != 1 {
			t.Errorf("a delayed sync took %v and kept %d bytes", time.Since(began), durableBytes())
		}
	})
}
