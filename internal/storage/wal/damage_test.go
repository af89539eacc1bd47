package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

const damageBudget = 256 << 10 // Segments of 16 sectors.

// victim is a log of several segments, at two moments and after two endings.
type victim struct {
	model         model
	end           sectorNumber
	earlier       image // Before the last batch.
	earlierModel  model
	earlierEnd    sectorNumber
	closed, unlit image // After Close, and after power loss.
}

func newVictim(t tester) *victim {
	v, fs := &victim{}, vfs.NewCrashableMem()
	o := newOwner(t).open(fs, damageBudget)
	for i := range 50 {
		v.model.extend(o.Log, shard.ID(i%testShards), 400)
		o.sync()
	}
	must(t, o.Close())
	v.earlier, v.earlierModel, v.earlierEnd = imageOf(t, fs), v.model, address(o.End()).sector()
	o.open(fs, damageBudget)
	v.model.extend(o.Log, 0, 1200)
	v.model.extend(o.Log, 1, 1200)
	o.sync()
	v.end, v.unlit = address(o.End()).sector(), imageOf(t, powerLoss(fs))
	must(t, o.Close())
	v.closed = imageOf(t, fs)
	return v
}

// survive opens damaged files, and requires one repair that leaves only true
// entries and a log that works.
func (v *victim) survive(t *testing.T, files image) model {
	t.Helper()
	fs, o := files.mount(t), newOwner(t)
	opts := o.options(fs, damageBudget)
	opts.BeforeRepair = func(reason error) error {
		if !errors.Is(reason, ErrDamaged) || !maps.EqualFunc(imageOf(t, fs), files, slices.Equal) {
			t.Errorf("files changed before the repair of: %v", reason)
		}
		o.repairs = append(o.repairs, reason)
		return nil
	}
	var err error
	o.Log, err = Open(opts)
	must(t, err)
	got := o.snapshot()
	for id, s := range got {
		if len(o.repairs) != 1 || !s.within(v.model[id]) || s.base.Position != 0 {
			t.Fatalf("after the repairs %v shard %d holds %v, want one repair and a prefix of %v", o.repairs, id, s, v.model[id])
		}
	}
	again := newOwner(t).open(powerLoss(fs), damageBudget)
	must(t, o.Close())
	again.expect(got)
	grown := got
	grown.extend(again.Log, 0, 100)
	again.sync()
	again.expect(grown)
	must(t, again.Close())
	return got
}

func TestEveryFlippedSectorIsDamage(t *testing.T) {
	v := newVictim(t)
	for n := range v.end {
		files := v.unlit.clone() // Whose head does not know of the last batch.
		_, b := files.sector(n)
		b[n*37%sectorBytes] ^= 1 << (n % 8)
		got, kept := v.survive(t, files), 0
		for _, s := range got {
			kept += len(s.entries)
		}
		// Each earlier sector holds one entry, and only one shard is hit.
		if want := min(int(n), 50); kept < want || kept < 33 {
			t.Errorf("a flip in sector %d left only %v", n, got)
		}
	}
}

func TestDamagedFiles(t *testing.T) {
	v := newVictim(t)
	harms := map[string]func(files image, name string){
		"deleted":         func(files image, name string) { delete(files, name) },
		"emptied":         func(files image, name string) { files[name] = nil },
		"halved":          func(files image, name string) { files[name] = files[name][:len(files[name])/2] },
		"a byte short":    func(files image, name string) { files[name] = files[name][:len(files[name])-1] },
		"zeroed":          func(files image, name string) { clear(files[name]) },
		"flipped format":  func(files image, name string) { files[name][13] ^= 1 },
		"flipped cluster": func(files image, name string) { files[name][46] ^= 1 },
		"another file": func(files image, name string) {
			other := slices.DeleteFunc(files.segments(), func(s string) bool { return s == name })[0]
			files[name] = files[other]
		},
	}
	for harm, do := range harms {
		for _, name := range append(v.unlit.segments(), HeadName) {
			if harm == "another file" && name == HeadName {
				continue
			}
			t.Run(harm+"/"+name, func(t *testing.T) {
				files := v.unlit.clone()
				do(files, name)
				got := v.survive(t, files)
				if name == HeadName && !newOwner(t).matches(got, v.model) {
					t.Errorf("losing only the head left %v, want %v", got, v.model)
				}
			})
		}
	}
	t.Run("every segment deleted", func(t *testing.T) { v.survive(t, image{HeadName: v.unlit[HeadName]}) })
	t.Run("an older copy of the last segment", func(t *testing.T) {
		files := v.closed.clone()
		name, _ := files.sector(v.end - 1)
		files[name] = v.earlier[name]
		v.survive(t, files)
	})
	t.Run("a blank sector that the head does not cover", func(t *testing.T) {
		files := v.unlit.clone()
		h := header{cluster: testCluster, salt: salt(binary.LittleEndian.Uint32(files[HeadName][16:]))}
		files[HeadName] = h.encode(nil)
		_, b := files.sector(20)
		clear(b)
		v.survive(t, files)
	})
}

func TestAnySubsetOfTheLastBatchIsATornTail(t *testing.T) {
	v := newVictim(t)
	sectors := v.end - v.earlierEnd
	for lost := 1; lost < 1<<sectors; lost++ {
		files := v.unlit.clone()
		for i := range sectors {
			if _, b := files.sector(v.earlierEnd + i); lost>>i&1 == 1 {
				clear(b)
			}
		}
		fs := files.mount(t)
		o := newOwner(t).open(fs, damageBudget)
		got := o.snapshot()
		for id, s := range got {
			if !s.within(v.model[id]) || !v.earlierModel[id].within(s) {
				t.Fatalf("losing sectors %b left shard %d with %v", lost, id, s)
			}
		}
		// What was torn must not come back to life behind a shorter batch.
		got.extend(o.Log, 2, 10)
		o.sync()
		must(t, o.Close())
		o.open(fs, damageBudget).expect(got)
		must(t, o.Close())
	}
}

// A disk that lied about the last fsync loses that batch. Only a head that has reached the disk shows it.
func TestSyncedWritesThatVanishAreNoticed(t *testing.T) {
	bug, v := knownbug.Limit(t, "k3-everything-goes-back", "no repair"), newVictim(t)
	withoutLastBatch := func(files image) image {
		files = files.clone()
		for n := v.earlierEnd; n < v.end; n++ {
			_, b := files.sector(n)
			clear(b)
		}
		return files
	}
	v.survive(t, withoutLastBatch(v.closed))
	o := newOwner(t).open(withoutLastBatch(v.unlit).mount(t), damageBudget)
	if o.expect(v.earlierModel); len(o.repairs) == 0 {
		bug.Error("the log lost a synced batch, and opened with no repair")
	}
	must(t, o.Close())
}

func TestALostCutDoesNotCommitWhatItReplaced(t *testing.T) {
	fs := vfs.NewCrashableMem()
	o := newOwner(t).open(fs, damageBudget)
	first := entryAfter(shard.Point{}, 1, 10)
	o.Append(0, []shard.Entry{first, entryAfter(first.Point, 1, 10)})
	o.Commit(0, 1)
	o.sync()
	second := entryAfter(first.Point, 2, 10)
	o.Append(0, []shard.Entry{second})
	o.sync()
	o.Append(0, []shard.Entry{entryAfter(second.Point, 2, 10)})
	o.Commit(0, 2)
	must(t, o.Close())

	files := imageOf(t, fs)
	_, cut := files.sector(1)
	cut[100] ^= 1
	o.open(files.mount(t), damageBudget)
	defer o.Close()
	if x := o.Extent(0); x.Committed != 1 || x.Last.Position != 2 || x.Last.Epoch != 1 {
		t.Errorf("got %+v, want the old entry 2, uncommitted, and not entry 3", x)
	}
}

func TestDamageBelowTheStateKeepsTheTail(t *testing.T) {
	v := newVictim(t)
	delete(v.closed, v.closed.segments()[0])
	o := newOwner(t)
	for id := range shard.ID(testShards) {
		o.setDurable(id, 10)
	}
	o.open(v.closed.mount(t), damageBudget)
	defer o.Close()
	if got := o.snapshot(); len(o.repairs) != 1 || !o.matches(got, v.model) {
		t.Errorf("got %v after %v, want the ends of %v", got, o.repairs, v.model)
	}
}

func TestInterruptedRepairStartsAgain(t *testing.T) {
	v := newVictim(t)
	_, b := v.closed.sector(40)
	b[77] ^= 1
	want := v.survive(t, v.closed)

	fs := v.closed.mount(t)
	var wrecks []*vfs.MemFS
	o := newOwner(t).open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			wrecks = append(wrecks, powerLoss(fs))
		}
		return nil
	})), damageBudget)
	must(t, o.Close())
	for i, wreck := range wrecks {
		o := newOwner(t).open(wreck, damageBudget)
		if got := o.snapshot(); !o.matches(got, want) {
			t.Errorf("a crash at sync %d left %v, want %v", i, got, want)
		}
		must(t, o.Close())
	}
}

func TestRefusalsTouchNothing(t *testing.T) {
	v := newVictim(t)
	errBoots := errors.New("the boots cannot be erased")
	for want, prepare := range map[error]func(image, *Options){
		ErrOtherCluster: func(_ image, opts *Options) { opts.Cluster = "other" },
		ErrNewerFormat: func(files image, _ *Options) {
			h := files[files.segments()[1]][:sectorBytes]
			h[12]++
			binary.LittleEndian.PutUint32(h, crc32.Checksum(h[4:], castagnoli))
		},
		errBoots: func(files image, opts *Options) {
			delete(files, HeadName)
			opts.BeforeRepair = func(error) error { return errBoots }
		},
	} {
		files, opts := v.closed.clone(), newOwner(t).options(nil, damageBudget)
		files["x.draft"] = []byte("left over")
		prepare(files, &opts)
		opts.FS = files.mount(t)
		if _, err := Open(opts); !errors.Is(err, want) || !maps.EqualFunc(imageOf(t, opts.FS), files, slices.Equal) {
			t.Errorf("got %v, want %q and untouched files", err, want)
		}
	}
}

func TestReadReportsDamage(t *testing.T) {
	v := newVictim(t)
	fs := v.closed.mount(t)
	o := newOwner(t).open(fs, damageBudget)
	defer o.Close()
	data, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin(testDir, segmentName(0)))
	must(t, err)
	data[sectorBytes+100] ^= 1
	if _, err := o.Read(0, 1, 5, 1<<20); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want ErrDamaged", err)
	}
}

// FuzzOpen overwrites part of a log. It may mend the checksums afterwards, so
// that the record parser sees the bytes too.
func FuzzOpen(f *testing.F) {
	v := newVictim(f)
	salt := salt(binary.LittleEndian.Uint32(v.closed[HeadName][16:]))
	for offset := range uint16(26) {
		f.Add(uint8(offset), offset, []byte{byte(offset), 0xff, 0xff}, true)
		f.Add(uint8(offset), offset, []byte{0}, offset%2 == 0)
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, junk []byte, mend bool) {
		files, n := v.closed.clone(), sectorNumber(which)%v.end
		_, b := files.sector(n)
		copy(b[offset%sectorBytes:], junk)
		if mend {
			binary.LittleEndian.PutUint32(b, sector(b).checksum(salt, n))
		}
		o := newOwner(t).open(files.mount(t), damageBudget)
		defer o.Close()
		for _, id := range o.Shards() {
			if s := contents(t, o.Log, id); !mend && !s.within(v.model[id]) {
				t.Fatalf("shard %d holds entries that were never written: %v", id, s)
			}
		}
	})
}
