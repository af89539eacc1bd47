package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// A catalog is a file that says where the entries of one trim lie. It has a table, and then a block for each of the table's rows.
// So memory holds only the table, and a read loads only its own shard's block:
//
//	table: length:4 checksum:4 format salt written {shard base:3 last:3 blockBytes}
//	block: checksum:4 {start size}
//
// All but the length and the checksums are varints, and an entry's start counts from the end of the one before.
type catalog struct {
	first  sectorNumber // None of its entries lies before this. They may lie in any later segment.
	number uint64       // Tells the catalogs with the same first apart.
	// written is when the last of the trimmed segments was. It is zero until the table has been read.
	written time.Time
}

// run is the consecutive entries of one shard in a catalog.
type run struct {
	catalog      *catalog
	base         shard.Point // The entries follow it.
	last         shard.Position
	offset, size uint32 // Of its block.
	bytes        int64  // Of its entries, or zero if they were retired before the last start.
}

// row is a run, with what ties it to the rest of its shard's log.
type row struct {
	run
	id  shard.ID
	end shard.Point // Its last entry.
}

const (
	// Releases that keep no retired segments remove every file that ends like a draft, and the segments too.
	catalogSuffix = ".catalog" + durable.DraftSuffix
	catalogFormat = 1
	lengthBytes   = 4
	// maxTableBytes has room for the longest row of every shard.
	maxTableBytes = (shard.MaxShards + 1) * 8 * binary.MaxVarintLen64
)

func (c *catalog) name() string { return fmt.Sprintf("%016x-%08x%s", c.first, c.number, catalogSuffix) }

func parseCatalogName(name string) (*catalog, bool) {
	c := new(catalog)
	_, err := fmt.Sscanf(strings.TrimSuffix(name, catalogSuffix), "%x-%x", &c.first, &c.number)
	return c, err == nil && name == c.name()
}

// encode returns the file for some trims, and its rows.
func (c *catalog) encode(salt salt, trims []clearance) (file []byte, rows []row) {
	table := appendVarints(make([]byte, crc32.Size), catalogFormat, int64(salt), c.written.UnixMilli())
	var blocks []byte
	for _, t := range trims {
		start, end, bytes := len(blocks), address(0), int64(0)
		blocks = append(blocks, make([]byte, crc32.Size)...)
		for _, p := range t.trimmed {
			blocks = appendVarints(blocks, int64(p.start()-end), int64(p.size))
			end, bytes = p.end(), bytes+int64(p.size)
		}
		size := len(seal(blocks[start:]))
		table = appendVarints(table, int64(t.id))
		table = appendPoint(appendPoint(table, t.oldBase), t.newBase)
		table = appendVarints(table, int64(size))
		rows = append(rows, row{run{c, t.oldBase, t.newBase.Position, uint32(start), uint32(size), bytes}, t.id, t.newBase})
	}
	for i := range rows {
		rows[i].offset += uint32(lengthBytes + len(table))
	}
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(table))), seal(table), blocks), rows
}

// readPart returns fewer bytes only at the end of the file.
func readPart(f vfs.File, offset, size uint32) ([]byte, error) {
	b := make([]byte, size)
	n, err := readAt(f, b, int64(offset))
	return b[:n], err
}

func (c *catalog) damaged() error { return fmt.Errorf("%w: %s is unreadable", ErrDamaged, c.name()) }

// readTable returns a catalog's time and rows.
func (s *store) readTable(c *catalog) (written time.Time, rows []row, err error) {
	f, err := s.fs.Open(s.path(c.name()))
	if err != nil {
		return written, nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return written, nil, err
	}
	b, err := readPart(f, 0, lengthBytes)
	if err != nil || len(b) < lengthBytes {
		return written, nil, c.damaged()
	}
	b, err = readPart(f, lengthBytes, min(binary.LittleEndian.Uint32(b), maxTableBytes))
	table, offset := unseal(b), uint32(lengthBytes+len(b))
	if err != nil || table.next() != catalogFormat || salt(table.next()) != s.salt {
		return written, nil, c.damaged()
	}
	written = time.UnixMilli(table.next())
	for table.more() {
		id, base, end, size := table.next(), table.point(), table.point(), table.next()
		if id < 0 || id >= shard.MaxShards || end.Position <= base.Position || size < 0 || size > info.Size()-int64(offset) {
			return written, nil, c.damaged()
		}
		rows = append(rows, row{run{c, base, end.Position, offset, uint32(size), 0}, shard.ID(id), end})
		offset += uint32(size)
	}
	if !table.whole {
		return written, nil, c.damaged()
	}
	return written, rows, nil
}

// readPlaces returns where a run's entries lie.
func (s *store) readPlaces(r run) (places []place, err error) {
	f, err := s.fs.Open(s.path(r.catalog.name()))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	b, err := readPart(f, r.offset, r.size)
	if err != nil {
		return nil, err
	}
	block, limit := unseal(b), s.limit().address()
	for last := (place{}); block.more(); places = append(places, last) {
		last = placeAt(last.end()+address(block.next()), int(block.next()))
		if last.start() >= limit || last.end() > limit {
			return nil, r.catalog.damaged()
		}
	}
	if !block.whole || shard.Position(len(places)) != r.last-r.base.Position {
		return nil, r.catalog.damaged()
	}
	return places, nil
}
