package wal

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"testing"
)

// FuzzSideFiles overwrites part of a summary, a head or any other file beside the entries. It may mend the checksum
// that each starts with. The log is then refused, or can be read, and without mending holds only true entries.
func FuzzSideFiles(f *testing.F) {
	v := newLongLog(f, 40)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(v.closed)), func(name string) bool {
		_, isSegment := parseSegmentName(name)
		return isSegment || len(v.closed[name]) <= crc32.Size
	})
	for i := range uint8(len(names)) {
		f.Add(i, uint16(21+i), []byte{0xff}, true)
		f.Add(i, uint16(21+i), []byte{0xff}, false)
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, junk []byte, mend bool) {
		files := v.closed.clone()
		b := files[names[int(which)%len(names)]]
		copy(b[int(offset)%len(b):], junk)
		if mend {
			binary.LittleEndian.PutUint32(b, crc32.Checksum(b[crc32.Size:], castagnoli))
		}
		opts := v.options(files.mount(t), summaryBudget)
		opts.BeforeRepair, opts.Failed = func(error) error { return nil }, func(error) {}
		log, err := Open(opts)
		if err != nil {
			if !mend {
				t.Error(err)
			}
			return
		}
		defer log.Close()
		for _, id := range log.Shards() {
			if mend {
				x := log.Extent(id)
				_, _ = log.Read(id, x.Base.Position+1, x.Last.Position, 1<<20)
			} else if s := contents(t, log, id); !s.within(v.model[id]) {
				t.Fatalf("shard %d holds entries that were never written: %v", id, s)
			}
		}
	})
}
