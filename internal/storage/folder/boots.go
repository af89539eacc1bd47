package folder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/wal"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// The boots file is a ring of slots, overwritten in place: that keeps its inode
// and needs no free space. Each slot has its own checksum and lies within one
// sector, so a torn write is never mistaken for damage.
const (
	maxBoots    = 1024
	slotBytes   = 64
	slotSumAt   = slotBytes - 8
	bootsLength = maxBoots * slotBytes
)

// witnesses are the files whose identity a boot records.
var witnesses = [...]struct{ name, description string }{
	{"", "the folder"},
	{bootsName, "the boots file"},
	{logName, "the log folder"},
	{stateName, "the state folder"},
}

// linkName is a symbolic link, which `cp -a` over the folder replaces.
const linkName = "boots.link"

// bootRecord is one slot. A free slot has a zero Boot.
type bootRecord struct {
	Number uint32
	// Head is the low half of the identity of the log's head, or zero from an earlier release, which
	// reads it as the high half of Number. A restore that skips what has not changed, as rsync does,
	// keeps the other files. The head changes with every sync.
	Head  uint32
	Boot  shard.BootID
	Files [len(witnesses)]identity
	Link  identity // Zero if there was none.
}

// sightings are the identities that a boot records.
type sightings struct {
	files      [len(witnesses)]sighting
	link, head sighting
}

// replaced names a file that is not the one that a boot had, or returns "".
func (now *sightings) replaced(b bootRecord) string {
	for i, witness := range witnesses {
		if !now.files[i].is(b.Files[i]) {
			return witness.description
		}
	}
	switch {
	case b.Link != 0 && !now.link.is(b.Link):
		return linkName
	case b.Head != 0 && b.Head != uint32(now.head.lasting):
		return "the log's head"
	}
	return ""
}

func encodeBoots(boots []bootRecord) []byte {
	var ring [maxBoots]bootRecord
	for _, b := range boots {
		ring[b.Number%maxBoots] = b
	}
	file := make([]byte, bootsLength)
	for i := range ring {
		slot := file[i*slotBytes:][:slotBytes]
		_, _ = binary.Encode(slot, binary.LittleEndian, &ring[i]) // A record always fits.
		binary.LittleEndian.PutUint64(slot[slotSumAt:], xxh3.Hash(slot[:slotSumAt]))
	}
	return file
}

func decodeBoots(file []byte) ([]bootRecord, error) {
	if len(file) != bootsLength {
		return nil, errors.New("it has the wrong length")
	}
	var boots []bootRecord
	for slot := range slices.Chunk(file, slotBytes) {
		if binary.LittleEndian.Uint64(slot[slotSumAt:]) != xxh3.Hash(slot[:slotSumAt]) {
			return nil, errChecksum
		}
		var b bootRecord
		if _, err := binary.Decode(slot, binary.LittleEndian, &b); err != nil {
			return nil, err
		}
		if b.Boot != 0 {
			boots = append(boots, b)
		}
	}
	slices.SortFunc(boots, func(a, b bootRecord) int { return cmp.Compare(a.Number, b.Number) })
	return boots, nil
}

// readBoots returns the recorded boots, or why they cannot be believed.
func (f *Folder) readBoots() ([]bootRecord, error) {
	var boots []bootRecord
	file, err := durable.ReadFile(f.fs, f.path(bootsName), bootsLength+1)
	if err == nil {
		boots, err = decodeBoots(file)
	}
	if err != nil {
		return nil, fmt.Errorf("the boots file is unusable: %w", err)
	}
	if len(boots) == 0 {
		return nil, nil
	}
	now, err := f.identify()
	if err != nil {
		return nil, err
	}
	for _, b := range boots {
		if file := now.replaced(b); file != "" {
			return nil, fmt.Errorf("%s %w", file, ErrCopied)
		}
	}
	// An emptied log or state would take itself for a new one.
	for _, name := range []string{logName, stateName} {
		if names, err := f.fs.List(f.path(name)); err != nil {
			return nil, fmt.Errorf("the %s folder is unusable: %w", name, err)
		} else if len(names) == 0 {
			return nil, fmt.Errorf("the %s folder was emptied", name)
		}
	}
	return boots, nil
}

func (f *Folder) identify() (now sightings, err error) {
	for i, witness := range witnesses {
		if now.files[i], err = (File{Path: f.path(witness.name)}).identify(f.fs); err != nil {
			return now, fmt.Errorf("%s is unusable: %w", witness.description, err)
		}
	}
	if now.link, err = (File{f.dir, linkName}).identify(f.fs); err != nil {
		return now, err
	}
	now.head, err = File{f.LogDir(), wal.HeadName}.identify(f.fs)
	return now, err
}

// NewBoot draws a boot and records it durably. Call it after the log and the
// state are open, since a repair of either erases every boot.
func (f *Folder) NewBoot() (shard.BootID, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	if err := f.mend(); err != nil {
		return 0, f.explain(err)
	}
	if err := (File{f.dir, linkName}).Link(f.fs, bootsName); err != nil {
		return 0, f.explain(err)
	}
	now, err := f.identify()
	if err != nil {
		return 0, f.explain(err)
	}
	if err := f.spillBoots(); err != nil {
		return 0, err
	}
	record := bootRecord{Boot: shard.BootID(max(rand.Uint64(), 1)), Link: now.link.lasting, Head: uint32(now.head.lasting)}
	for i, file := range now.files {
		record.Files[i] = file.lasting
	}
	if len(f.boots) > 0 {
		record.Number = f.boots[len(f.boots)-1].Number + 1
	}
	boots := append(slices.Clone(f.boots[max(0, len(f.boots)+1-maxBoots):]), record)
	if err := f.noteBoot(record.Boot); err != nil {
		return 0, f.explain(err)
	}
	if err := f.overwriteBoots(boots); err != nil {
		return 0, f.explain(fmt.Errorf("record a boot: %w", err))
	}
	f.setBoots(boots)
	return record.Boot, nil
}

func (f *Folder) setBoots(boots []bootRecord) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.boots = boots; boots == nil {
		f.old = oldBoots{}
	}
}

func (f *Folder) overwriteBoots(boots []bootRecord) error {
	file, err := f.fs.OpenReadWrite(f.path(bootsName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(encodeBoots(boots), 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Verified reports whether the folder still holds everything that it held for
// that boot, as far as can be told.
func (f *Folder) Verified(boot shard.BootID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, old := slices.BinarySearch(f.old.Boots, boot)
	return old || slices.ContainsFunc(f.boots, func(b bootRecord) bool { return b.Boot == boot })
}

// EraseBoots durably forgets every boot, the current one too. It needs no free
// space. Even if it fails, no boot is Verified afterwards.
func (f *Folder) EraseBoots() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.setBoots(nil)
	if !f.mustErase && f.overwriteBoots(nil) == nil {
		return nil
	}
	// A full copy-on-write disk refuses an overwrite, but allows a removal.
	f.mustErase = true
	err := f.fs.Remove(f.path(bootsName))
	if err == nil || errors.Is(err, os.ErrNotExist) {
		err = durable.SyncDir(f.fs, f.dir)
	}
	if err != nil {
		return f.explain(fmt.Errorf("erase the boots: %w", err))
	}
	return nil
}
