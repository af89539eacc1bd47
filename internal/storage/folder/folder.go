package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// The reasons for which a folder is refused. It is then left untouched.
var (
	ErrInUse        = errors.New("it is in use by a running node")
	ErrOtherNode    = errors.New("it belongs to another node")
	ErrOtherCluster = errors.New("it belongs to another cluster")
	ErrNewerFormat  = errors.New("it was written by a newer version of Cascade")
	ErrNotCascade   = errors.New("it is not empty, and is not a Cascade node's folder")
)

const (
	bootsName  = "boots"
	layoutName = "layout"
	storeName  = "control-addresses"
	logName    = "log"
	stateName  = "state"

	maxLayoutBytes = 256 << 20
)

// Folder is an open, locked data folder. It is safe for concurrent use.
type Folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer

	// writing orders changes to the label and the boots. It is taken before mu,
	// so that readers never wait for the disk.
	writing   sync.Mutex
	relabel   bool // A copy of the label is missing, damaged or out of date.
	mustErase bool // The boots file is missing, or holds boots that must not be believed.

	savingLayout sync.Mutex

	note note // Its lock is taken after writing, and before mu.

	mu       sync.Mutex
	label    label
	boots    []bootRecord // Oldest first.
	old      oldBoots
	distrust error
	// What these files hold. They are read by Open, which can report a failure.
	layout, standing, storeAddrs []byte
}

// Open locks the folder of the given node. It creates a folder that is missing
// or empty, and changes nothing in any other.
func Open(dir string, fs vfs.FS, node shard.NodeID) (*Folder, error) {
	f := &Folder{fs: fs, dir: dir, label: label{Format: Format, Node: node}}
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, f.explain(err)
	}
	var err error
	if f.lock, err = lock(fs, dir); err != nil {
		return nil, f.explain(err)
	}
	if err := f.inspect(); err != nil {
		f.lock.Close()
		return nil, f.explain(err)
	}
	return f, nil
}

func (f *Folder) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("data folder %s: %w", f.dir, err)
}

func (f *Folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *Folder) inspect() error {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == "lost+found" || name == memoryLockName || name == volume.ReserveName || strings.HasSuffix(name, durable.DraftSuffix)
	})
	if len(names) == 0 {
		f.relabel, f.mustErase = true, true
		return f.writeLabel()
	}
	has := func(name string) bool { return slices.Contains(names, name) }
	if !slices.ContainsFunc(labelNames[:], has) && (!has(logName) || !has(stateName)) {
		return fmt.Errorf("%w: it holds %q", ErrNotCascade, slices.Min(names))
	}
	labelDamage, err := f.readLabel()
	if err != nil {
		return err
	}
	if f.layout, err = f.readOptional(layoutName, maxLayoutBytes); err != nil {
		return err
	}
	if f.standing, err = f.readOptional(standingName, maxLabelBytes); err != nil {
		return err
	}
	if f.storeAddrs, err = f.readOptional(storeName, maxLabelBytes); err != nil {
		return err
	}
	if !has(bootsName) && !has(logName) && !has(stateName) {
		f.mustErase = true // No node has run here yet, so there is nothing to distrust.
		return nil
	}
	boots, bootsDamage := f.readBoots()
	if bootsDamage != nil && !IsDamage(bootsDamage) {
		return bootsDamage
	}
	if f.distrust = cmp.Or(labelDamage, bootsDamage); f.distrust == nil {
		f.boots = boots
	}
	f.mustErase = f.distrust != nil
	f.old, err = f.readOldBoots(f.boots)
	return err
}

// Cluster returns the cluster that the folder belongs to, or "" until Bind.
func (f *Folder) Cluster() shard.ClusterID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.label.Cluster
}

// Bind gives the folder to a cluster, unless it belongs to another. Call it at
// every start, before the log and the state are opened: it erases the boots of
// a distrusted folder while the evidence is still there.
func (f *Folder) Bind(cluster shard.ClusterID) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	switch bound := f.Cluster(); {
	case cluster == "":
		return f.explain(errors.New("the cluster id is empty"))
	case bound == "":
		f.mu.Lock()
		f.label.Cluster, f.relabel = cluster, true
		f.mu.Unlock()
	case bound != cluster:
		return f.explain(fmt.Errorf("%w, %s, and this node was told to join %s", ErrOtherCluster, bound, cluster))
	}
	return f.explain(f.mend())
}

// mend makes the folder whole. The boots go first (S9).
func (f *Folder) mend() error {
	if f.mustErase {
		if err := durable.WriteFile(f.fs, f.path(bootsName), encodeBoots(nil)); err != nil {
			return err
		}
		f.mustErase = false
	}
	if err := f.writeLabel(); err != nil {
		return err
	}
	return errors.Join(durable.MakeDir(f.fs, f.LogDir()), durable.MakeDir(f.fs, f.StateDir()))
}

// Distrusted says why Open or OpenNote believed none of the folder's boots, or returns nil.
func (f *Folder) Distrusted() error { return f.explain(f.distrust) }

// LogDir returns the folder of the log.
func (f *Folder) LogDir() string { return f.path(logName) }

// StateDir returns the folder of the state.
func (f *Folder) StateDir() string { return f.path(stateName) }

// SaveLayout keeps a copy of the cluster's layout, so that the node can restart
// while the control store is down.
func (f *Folder) SaveLayout(layout []byte) error {
	f.savingLayout.Lock()
	defer f.savingLayout.Unlock()
	return f.save(layoutName, layout, &f.layout)
}

// save replaces a sealed file durably, and then its copy in memory.
func (f *Folder) save(name string, contents []byte, kept *[]byte) error {
	if err := durable.WriteFile(f.fs, f.path(name), seal(contents)); err != nil {
		return f.explain(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	*kept = contents
	return nil
}

// Layout returns the last saved layout, or nil if it was missing or damaged.
func (f *Folder) Layout() []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.layout
}

// SaveStoreAddrs keeps what the node has learned of the control members' addresses. Calls must not overlap.
func (f *Folder) SaveStoreAddrs(addrs []byte) error { return f.save(storeName, addrs, &f.storeAddrs) }

// StoreAddrs returns what SaveStoreAddrs last kept, or nil if that was missing or damaged.
func (f *Folder) StoreAddrs() []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.storeAddrs
}

// Close releases the folder.
func (f *Folder) Close() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.lock == nil {
		return os.ErrClosed
	}
	err := errors.Join(f.note.close(), f.lock.Close())
	f.lock = nil
	return err
}
