package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A segment holds a few seconds of a group's logs:
//
//	length:4 header entries
//	entry = shard log date bytes
//
// The length is the header's, big-endian. The header is JSON. It and the entries are each compressed
// with zstd. An entry's numbers are varints, and its bytes are the primary's own, after their length.

// These keep a damaged length from taking all memory.
const (
	maxHeaderBytes   = 256 << 20
	maxUnpackedBytes = 2 << 30
)

// segmentNumber counts a group's segments from 1, with no number left out.
type segmentNumber int64

const numberDigits = 12

// numberOf returns the number that starts a file's name, or zero.
func numberOf(name string) segmentNumber {
	if len(name) < numberDigits {
		return 0
	}
	number, _ := strconv.ParseUint(name[:numberDigits], 10, 63)
	return segmentNumber(number)
}

func logFolder(group placement.GroupID) string  { return fmt.Sprintf("group-%03d/log", group) }
func baseFolder(group placement.GroupID) string { return fmt.Sprintf("group-%03d/base", group) }

func writerFolder(group placement.GroupID) string { return fmt.Sprintf("group-%03d/writer", group) }

func segmentName(group placement.GroupID, number segmentNumber) string {
	return fmt.Sprintf("%s/%0*d", logFolder(group), numberDigits, number)
}

// baseName is new each time, so that no run overwrites another's file.
func baseName(group placement.GroupID, number segmentNumber, id shard.ID) string {
	return fmt.Sprintf("%s/%0*d-%08x-%s", baseFolder(group), numberDigits, number, rand.Uint32(), partName(id))
}

// header is the state of a group at the end of a segment.
type header struct {
	Cluster   shard.ClusterID     `json:"cluster"`
	Group     placement.GroupID   `json:"group"`
	Number    segmentNumber       `json:"number"`
	Writer    string              `json:"writer"` // Drawn by each run.
	Tails     map[shard.ID]tail   `json:"tails"`
	Layout    shard.LayoutVersion `json:"layout"` // The one that Homes is from.
	Homes     shard.Homes         `json:"homes,omitempty"`
	Retention time.Duration       `json:"retention_ns"`
	LastGap   shard.WallTime      `json:"last_gap_ms,omitempty"` // When it was found.
	// CatalogIn is the last segment in which the catalog changed. Only that one has it, and Void.
	CatalogIn segmentNumber `json:"catalog_in"`
	Catalog   catalog       `json:"catalog,omitempty"`
	// Void has the segments that a restore passes over. They were empty, but an earlier run may have replaced them.
	Void   []segmentNumber `json:"void,omitempty"`
	SHA256 string          `json:"sha256"` // Of the compressed entries.
}

func (h *header) isVoid(number segmentNumber) bool {
	_, void := slices.BinarySearch(h.Void, number)
	return void
}

// endLog says that a shard's log does not go on.
func (h *header) endLog(id shard.ID) {
	for i, b := range h.Catalog[id] {
		h.Catalog[id][i].Until = cmp.Or(b.Until, h.Tails[id].Through)
	}
}

// tail is the end of a shard's archived log.
type tail struct {
	Log     unbroken       `json:"log"`
	Last    shard.Point    `json:"last"`
	Through shard.WallTime `json:"through_ms"` // Every later entry has a later date.
	Bytes   int64          `json:"bytes"`      // Of the entries since the last base.
}

// take moves the tail over the next entry, and returns its date. That is its primary's, but never before that of
// an earlier entry, or a time at which it had yet to commit. One without a date, or from a wrong clock, gets latest.
func (t *tail) take(e shard.Entry, latest shard.WallTime) shard.WallTime {
	date := max(min(cmp.Or(e.Date(), latest), latest), t.Through+1)
	t.Last, t.Through = e.Point, date-1
	return date
}

// datedEntry is an entry in a segment.
type datedEntry struct {
	shard.Entry
	shard shard.ID
	log   unbroken
	date  shard.WallTime
}

func (e datedEntry) appendTo(dst []byte) []byte {
	for _, number := range [...]uint64{uint64(e.shard), uint64(e.log), uint64(e.date)} {
		dst = protowire.AppendVarint(dst, number)
	}
	return protowire.AppendBytes(dst, e.Bytes())
}

func eachEntry(entries []byte, visit func(datedEntry) error) (err error) {
	for r := (fields{rest: entries}); len(r.rest) > 0 && err == nil; {
		e := datedEntry{shard: shard.ID(r.number()), log: unbroken(r.number()), date: shard.WallTime(r.number())}
		if e.Entry, err = shard.ParseEntry(r.bytes()); err == nil {
			err = visit(e)
		}
	}
	return err
}

// These options are valid, so neither call fails.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxUnpackedBytes))
		return d
	})
)

func encodeSegment(h header, entries []byte) []byte {
	entries = packer().EncodeAll(entries, nil)
	h.SHA256 = fmt.Sprintf("%x", sha256.Sum256(entries))
	text, _ := json.Marshal(h) // It has only strings and numbers.
	text = packer().EncodeAll(text, nil)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text, entries)
}

// segmentPart says how much of a segment to read.
type segmentPart bool

const (
	headerOnly  segmentPart = false
	withEntries segmentPart = true
)

func (a *archive) readSegment(ctx context.Context, group placement.GroupID, number segmentNumber, part segmentPart) (h header, entries []byte, err error) {
	err = depot.Read(ctx, a.store, segmentName(group, number), func(file io.Reader) (err error) {
		h = header{}
		if err = decodeHeader(file, &h); err == nil && (h.Cluster != a.Cluster || h.Group != group || h.Number != number) {
			err = fmt.Errorf("it is segment %d of group %d of cluster %s", h.Number, h.Group, h.Cluster)
		}
		if err == nil && part == withEntries {
			entries, err = decodeEntries(file, h.SHA256)
		}
		return err
	})
	return h, entries, err
}

func decodeHeader(file io.Reader, h *header) error {
	var length uint32
	if err := binary.Read(file, binary.BigEndian, &length); err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(file, int64(min(length, maxHeaderBytes))))
	if err != nil {
		return err
	}
	if text, err = unpacker().DecodeAll(text, nil); err != nil {
		return err
	}
	return json.Unmarshal(text, h)
}

func decodeEntries(file io.Reader, checksum string) ([]byte, error) {
	packed, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if fmt.Sprintf("%x", sha256.Sum256(packed)) != checksum {
		return nil, fmt.Errorf("its checksum is not %s", checksum)
	}
	return unpacker().DecodeAll(packed, nil)
}

// newestSegment returns zero for a group that has none. It lists only those since the newest base,
// since a month of them would take a starting archiver about as long as the nodes keep their logs.
func (a *archive) newestSegment(ctx context.Context, group placement.GroupID) (segmentNumber, error) {
	bases, err := a.store.List(ctx, baseFolder(group))
	if err != nil {
		return 0, err
	}
	const margin = 10 // A base has the number of a segment that is still being gathered.
	recent := max(0, numberOf(slices.Max(append(bases, "")))-margin)
	newest, err := a.newestAfter(ctx, group, recent)
	if err == nil && newest == 0 && recent > 0 {
		newest, err = a.newestAfter(ctx, group, 0)
	}
	for ; err == nil; newest++ { // A listing has no checksum.
		var next depot.Version
		if next, err = a.store.Version(ctx, segmentName(group, newest+1)); next == depot.Absent {
			break
		}
	}
	return newest, err
}

func (a *archive) newestAfter(ctx context.Context, group placement.GroupID, after segmentNumber) (newest segmentNumber, _ error) {
	names, err := a.store.ListAfter(ctx, logFolder(group), path.Base(segmentName(group, after)))
	for _, name := range names {
		if len(name) == numberDigits {
			newest = max(newest, numberOf(name))
		}
	}
	return newest, err
}

// newestState returns the state at a group's newest segment that cannot change.
func (a *archive) newestState(ctx context.Context, group placement.GroupID) (h header, err error) {
	number, err := a.newestSegment(ctx, group)
	for ; err == nil; number-- {
		if h, err = a.stateAt(ctx, group, number); !slices.Contains(h.Void, number) {
			break
		}
	}
	return h, err
}

// stateAt returns a segment's header with the catalog of that time. Number zero gives the state of a new group.
func (a *archive) stateAt(ctx context.Context, group placement.GroupID, number segmentNumber) (header, error) {
	if number == 0 {
		return header{Cluster: a.Cluster, Group: group, Tails: map[shard.ID]tail{}, Catalog: catalog{}}, nil
	}
	h, _, err := a.readSegment(ctx, group, number, headerOnly)
	holder := h
	if err == nil && h.CatalogIn != number {
		holder, _, err = a.readSegment(ctx, group, h.CatalogIn, headerOnly)
	}
	h.Catalog, h.Void = catalog{}, holder.Void
	maps.Copy(h.Catalog, holder.Catalog)
	return h, err
}
