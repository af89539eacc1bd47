package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/cascade-kv/cascade/internal/storage/volume"
)

const (
	// pebbleFormat is the first whose files have a checksum on their footer too.
	pebbleFormat       = pebble.FormatTableFormatV6
	unusedMemtableSize = 64 << 10
	bloomBitsPerKey    = 10
	// maxManifestBytes renews Pebble's list of files, which names the first and last keys of those that are gone too.
	maxManifestBytes = 64 << 10
	// maxL0Depth is how many uncompacted flushes make the next one wait.
	maxL0Depth = 24
)

const keyFilter = bloom.FilterPolicy(bloomBitsPerKey)

// ingestSerial counts the changes made to a disk.
type ingestSerial uint64

// disk is a Pebble that is changed only by ingesting files, and that reports a
// failure instead of ending the process.
type disk struct {
	splitting atomic.Bool // The ingest under way has a run of rows.

	fs     vfs.FS
	dir    string
	opts   *pebble.Options
	db     *pebble.DB
	lock   *pebble.Lock
	seal   *atomicfs.Marker
	serial ingestSerial // Of the last ingest. Guarded by flusher.mu.
	staged atomic.Uint64

	catalog   catalog
	gaps      chan keySpan // See gapFinder.
	residency residency
	waiting   func(begun bool) // See Options.Waiting.
	reads     deviceReads

	verifyBytes int64    // See Options.VerifyBytes.
	unverified  []string // The files that Open left for scrub.
	newestBytes int64    // See Store.CacheNewestFiles.
	newest      []string // The files that it reads.

	compactAt int32
	depth     atomic.Int32 // Uncompacted flushes, as of the last flush.

	compactionBytes atomic.Int64 // See measure.
	reclaimBytes    atomic.Int64
	crampedUntil    atomic.Int64 // A shard.Instant. See compactionEnded.
	reclaiming      atomic.Bool
	reclaimer       sync.Mutex // Held while reclaiming.

	failure atomic.Pointer[error]
	failed  atomic.Pointer[func(error)] // Set once Open has succeeded.
	wedged  chan struct{}               // Closed when Pebble has given up.
	wedge   sync.Once

	mu      sync.RWMutex
	closed  bool
	readers sync.WaitGroup         // Open iterators, and sets of files.
	holders map[io.Closer]struct{} // What keeps iterators open for long.
}

func newDisk(opts Options, lock *pebble.Lock) *disk {
	d := &disk{fs: opts.FS, dir: opts.Dir, lock: lock, wedged: make(chan struct{}), holders: map[io.Closer]struct{}{}}
	d.compactAt, d.verifyBytes = drawCompactAt(), cmp.Or(opts.VerifyBytes, DefaultVerifyBytes)
	d.newestBytes = opts.Memory
	d.gaps = make(chan keySpan, 1)
	d.residency.budget, d.waiting = opts.share(indexShare), opts.Waiting
	d.opts = &pebble.Options{
		FS:                    &pacedFS{dirGuardFS{quickFS{d.fs, &d.reads}, d}, d},
		Lock:                  lock,
		DisableWAL:            true,
		FormatMajorVersion:    pebbleFormat,
		CacheSize:             opts.share(blockCacheShare),
		MemTableSize:          unusedMemtableSize,
		MaxOpenFiles:          openFileLimit(),
		BytesPerSync:          bytesPerSync,
		MaxManifestFileSize:   maxManifestBytes,
		L0CompactionThreshold: 2 * int(d.compactAt), // Pebble counts each twice.
		L0StopWritesThreshold: 2 * maxL0Depth,
		// The threshold above counts only the files that overlap at one key. Flushes in
		// key order form a staircase, which is deep for readers and nowhere deep by that count.
		L0CompactionFileThreshold: maxL0Depth / 2,
		// Its errors do not tell damage from a failing device. verifyFiles does.
		DisableConsistencyCheck: true,
		Logger:                  pebbleLogger{d},
		EventListener: &pebble.EventListener{
			CompactionBegin: func(pebble.CompactionInfo) { opts.Busy(true) },
			CompactionEnd: func(info pebble.CompactionInfo) {
				d.compactionEnded(info.Err)
				opts.Busy(false)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = d.fail(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !volume.NoRoom(err) {
					_ = d.fail(err)
				}
			},
		},
	}
	d.opts.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{newTagCollector}
	d.opts.Levels[0].FilterPolicy = keyFilter
	d.opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// An ingest that is queued like a memtable would not be durable on return.
	d.opts.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Reads must not start compactions: every copy would pay for them.
	d.opts.Experimental.ReadSamplingMultiplier = -1
	// A run of rows goes to the lowest level even if a file there has keys on both sides of it.
	d.opts.Experimental.IngestSplit = d.splitting.Load
	d.opts.EnsureDefaults()
	d.limitFileSizes()
	return d
}

// openFileLimit is how many of the files stay open. A node of 86 GB has about 3,000, and a read
// of one that is not open costs three times as much. The rest of the descriptors are for connections.
func openFileLimit() int {
	const share, least, most = 8, 64, 1 << 15
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return int(min(max(files.Cur/share, least), most))
}

// start opens Pebble.
func (d *disk) start(readOnly bool) error {
	opts := d.opts.Clone()
	opts.ReadOnly = readOnly
	scheduler := newLateScheduler()
	opts.Experimental.CompactionScheduler = scheduler
	return d.guard(func() (err error) {
		opts.Cache = pebble.NewCache(opts.CacheSize)
		defer opts.Cache.Unref()
		if d.db, err = pebble.Open(d.dir, opts); err != nil {
			return err
		}
		defer scheduler.release()
		if readOnly {
			return nil
		}
		return d.openCatalog(opts.Cache)
	})
}

// err returns why the disk can no longer be changed, or nil.
func (d *disk) err() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// fail stops all changes, tells the owner the first time, and returns err, which
// wraps ErrDamaged if the files are at fault and not the device.
func (d *disk) fail(err error) error {
	if !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if d.failure.CompareAndSwap(nil, &err) {
		if failed := d.failed.Load(); failed != nil {
			go (*failed)(err) // The caller may hold its owner's locks.
		}
	}
	return err
}

// ingest durably adds the files in one step, in place of all that excise covers,
// if that is given. The caller holds flusher.mu.
func (d *disk) ingest(excise *pebble.KeyRange, files ...*staging) error {
	if err := d.add(excise, files...); err != nil {
		return err
	}
	d.serial++
	if err := d.moveSeal(); err != nil {
		return d.fail(err)
	}
	return nil
}

// add is ingest for files that change nothing, and so have no applied point with the next serial.
func (d *disk) add(excise *pebble.KeyRange, files ...*staging) error {
	var paths []string
	for _, f := range files {
		if err := f.finish(); err != nil {
			return d.fail(err)
		}
		paths = append(paths, f.paths...)
	}
	d.splitting.Store(slices.ContainsFunc(files, func(f *staging) bool { return f.hasRun }))
	err := d.guard(func() error {
		if excise == nil {
			return d.db.Ingest(context.Background(), paths)
		}
		_, err := d.db.IngestAndExcise(context.Background(), paths, nil, nil, *excise)
		return err
	})
	if err == nil {
		err = d.relist()
	}
	if err != nil {
		return d.fail(err)
	}
	return nil
}

// awaitCompactions waits until Pebble has room for a flush, since an ingest
// never stalls by itself. It returns false if stop closes first. Each sublevel has
// a file, so while this waits Pebble is past its threshold of files, and compacts.
func (d *disk) awaitCompactions(stop <-chan struct{}) bool {
	for d.err() == nil {
		if d.measure(); d.depth.Load() < maxL0Depth || d.cramped() {
			break // On a full disk, it may take the deletes in this flush to make a compaction fit.
		}
		select {
		case <-stop:
			return false
		case <-time.After(compactionPoll):
		}
	}
	return true
}

// iterator reads the disk as it was when the iterator was opened. It is for the long passes of flushes and snapshots.
type iterator struct {
	*pebble.Iterator
	disk *disk
}

// iterate opens an iterator. It does no I/O.
func (d *disk) iterate(low, high []byte) (iterator, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return iterator{}, ErrClosed
	}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if err != nil {
		return iterator{}, d.fail(err)
	}
	d.readers.Add(1)
	return iterator{it, d}, nil
}

// finish closes the iterator, and returns its error, or else the caller's.
func (it iterator) finish(err error) error {
	defer it.disk.readers.Done()
	if own := it.Close(); own != nil {
		return it.disk.fail(own)
	}
	if errors.Is(err, ErrDamaged) {
		return it.disk.fail(err)
	}
	return err
}

// hold has c closed before the disk is, unless it is released first.
func (d *disk) hold(c io.Closer) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return ErrClosed
	}
	d.holders[c] = struct{}{}
	return nil
}

func (d *disk) release(c io.Closer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.holders, c)
}

// stop closes Pebble once its readers have left.
func (d *disk) stop() error {
	return d.guard(func() error {
		d.closeCatalog()
		select {
		case <-d.wedged: // Calls that guard has given up on may still be using it.
			return d.err()
		default:
			return d.db.Close()
		}
	})
}

func (d *disk) close() error {
	d.failure.CompareAndSwap(nil, &ErrClosed)
	d.mu.Lock()
	d.closed = true
	holders := slices.Collect(maps.Keys(d.holders))
	d.mu.Unlock()
	err := d.guard(func() error {
		for _, h := range holders {
			_ = h.Close()
		}
		return nil
	})
	return errors.Join(err, d.stop(), d.seal.Close(), d.lock.Close())
}
