package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// shippingDonor has several files within shard 1, and above them overwrites, deletes and ranges.
func shippingDonor(t *testing.T, seed uint64) (*Store, *Snapshot) {
	const tags, rows = 30, 300
	source := rand.NewChaCha8([32]byte{byte(seed)})
	fs, r, value := smallFS{&boundedFS{FS: vfs.NewMem()}}, rand.New(source), make([]byte, 200)
	s := openSpacious(t, fs)
	key := func(tag, row int) string { return fmt.Sprintf("{%02d}%03d", tag, row) }
	write(t, s, 0, put("before", "v"))
	write(t, s, 2, put("after", "v"))
	for i := range tags * rows {
		_, _ = source.Read(value)
		write(t, s, 1, put(key(i/rows, i%rows), string(value)))
	}
	for range 2 {
		check(t, s.Flush())
		for range 3 {
			write(t, s, 1, shard.Effect{Kind: shard.DeleteTag, Key: fmt.Appendf(nil, "%02d", r.IntN(tags))})
			for tag, row := r.IntN(tags), r.IntN(rows/2); row < rows-9; row++ {
				write(t, s, 1, shard.Effect{Kind: shard.Delete, Key: []byte(key(tag, row))})
			}
		}
		for range 300 {
			write(t, s, 1, put(key(r.IntN(tags), r.IntN(2*rows)), "new"), shard.Effect{Kind: shard.Delete, Key: []byte(key(r.IntN(tags), r.IntN(rows)))},
				shard.Effect{Kind: shard.Put, Key: []byte(key(r.IntN(tags), 0)), ExpiresAt: 5})
		}
	}
	snap, err := s.Ship(1)
	if check(t, err); len(snap.shipper.whole) == 0 {
		t.Fatal("no file travels whole")
	}
	return s, snap
}

func allRecords(t *testing.T, s *Store, id shard.ID) []byte {
	t.Helper()
	snap, err := s.Snapshot(id)
	check(t, err)
	all, _, err := snap.Read(fmt.Append(nil, snap.Point, snap.Time), nil, 1<<30)
	check(t, errors.Join(err, snap.Close()))
	return all
}

// receive passes each chunk through tamper.
func receive(t *testing.T, snap *Snapshot, to *Store, tamper func(n int, chunk []byte) []byte) error {
	in := to.BeginShipment(1, snap.Point, snap.Time)
	defer in.Close()
	for n := 0; ; n++ {
		chunk, _, err := snap.Read(nil, in.Cursor(), 200<<10)
		if check(t, err); len(chunk) > 0 {
			chunk = tamper(n, chunk)
		}
		if len(chunk) == 0 {
			return in.Commit()
		}
		if err := in.Add(chunk); err != nil {
			return err
		}
	}
}

func untouched(_ int, chunk []byte) []byte { return chunk }

func TestAShipmentCarriesExactlyTheShard(t *testing.T) {
	t.Parallel()
	for seed := range *readingSeeds {
		donor, snap := shippingDonor(t, seed)
		want := allRecords(t, donor, 1)
		check(t, errors.Join(donor.Erase(1), donor.Reclaim(t.Context())))
		for range 2 { // The second comes from the first.
			to := openSpacious(t, nil)
			if check(t, receive(t, snap, to, untouched)); !bytes.Equal(allRecords(t, to, 1), want) || len(to.Shards()) != 1 {
				t.Fatalf("seed %d: the copy differs", seed)
			}
			if err := receive(t, snap, to, untouched); !errors.Is(err, errNotEmpty) {
				t.Fatalf("a second shipment gave %v", err)
			}
			var err error
			snap, err = to.Ship(1)
			check(t, err)
		}
	}
}

func TestAFaultyShipmentChangesNothing(t *testing.T) {
	t.Parallel()
	donor, snap := shippingDonor(t, 0)
	r, want := rand.New(rand.NewPCG(1, 1)), allRecords(t, donor, 1)
	for try := range 60 {
		to := openSound(t, vfs.NewMem())
		err := receive(t, snap, to, func(n int, chunk []byte) []byte {
			if try == 0 && n == 1 {
				return nil
			} else if n == try%3 {
				chunk[len(chunk)-1-r.IntN(min(len(chunk), 1<<(6+r.IntN(12))))] ^= 1 << r.IntN(8)
			}
			return chunk
		})
		if !errors.Is(err, ErrBadSnapshot) || countStored(t, to, 1, rowSection) > 0 {
			t.Fatalf("try %d gave %v", try, err)
		}
		if try < 3 {
			if check(t, receive(t, snap, to, untouched)); !bytes.Equal(allRecords(t, to, 1), want) {
				t.Fatal("the copy differs")
			}
		}
		check(t, to.Close())
	}
}

// From each operation of the commit in turn, all of them fail. Then the power goes.
func TestACrashLeavesAShipmentWholeOrAbsent(t *testing.T) {
	t.Parallel()
	donor, snap := shippingDonor(t, 0)
	whole, absent := allRecords(t, donor, 1), allRecords(t, donor, 3)
	for n, err := int64(0), errors.ErrUnsupported; err != nil; n++ {
		var linked atomic.Bool
		var done atomic.Int64
		mem := vfs.NewCrashableMem()
		to := openSound(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink {
				linked.Store(true)
			}
			if linked.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && done.Add(1) > n {
				return syscall.EIO
			}
			return nil
		})))
		err = receive(t, snap, to, untouched)
		after := openSound(t, mem.CrashClone(vfs.CrashCloneCfg{}))
		if got := allRecords(t, after, 1); !bytes.Equal(got, whole) && (err == nil || !bytes.Equal(got, absent)) {
			t.Fatalf("operation %d gave %v, and left %d bytes at position %d", n, err, len(got), after.Position(1))
		}
		check(t, after.Close())
		_ = to.Close() // Its disk has failed.
	}
}
