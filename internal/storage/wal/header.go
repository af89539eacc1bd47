package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Every file begins with one sector:
//
//	checksum:4 magic:8 format:4 salt:4 first:8 end:8 synced:8 length:1 cluster
//
// Later formats must keep the first three fields, so that this version can tell
// a newer file from a damaged one.
const (
	magic           = "CASCADEL"
	maxClusterBytes = 255
	maxSector       = sectorNumber(1) << 52 // Keeps addresses from overflowing.
)

// HeadName names the file that changes, in place, with every sync.
const HeadName = "head"

var errBadHeader = errors.New("its header is unreadable")

// header describes the sectors from first up to end: in a segment its own, and
// in the head file the whole log's.
type header struct {
	cluster    shard.ClusterID
	salt       salt
	first, end sectorNumber
	synced     sectorNumber // In the head file: at least this much was durable.
}

func (h *header) encode(dst []byte) []byte {
	dst = append(append(dst[:0], 0, 0, 0, 0), magic...)
	dst = binary.LittleEndian.AppendUint32(dst, Format)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(h.salt))
	for _, n := range [...]sectorNumber{h.first, h.end, h.synced} {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(n))
	}
	dst = append(append(dst, byte(len(h.cluster))), h.cluster...)
	dst = append(dst, blankSector[len(dst):]...)
	binary.LittleEndian.PutUint32(dst, crc32.Checksum(dst[4:], castagnoli))
	return dst
}

// readHeader returns errBadHeader for damage. Any other error is a reason to
// leave the log alone.
func readHeader(f vfs.File, cluster shard.ClusterID) (header, error) {
	b := make([]byte, sectorBytes)
	n, err := readAt(f, b, 0)
	if err != nil {
		return header{}, err
	}
	if n < sectorBytes || binary.LittleEndian.Uint32(b) != crc32.Checksum(b[4:], castagnoli) || string(b[4:12]) != magic {
		return header{}, errBadHeader
	}
	if found := binary.LittleEndian.Uint32(b[12:]); found > Format {
		return header{}, fmt.Errorf("%w: its format is %d, and this version reads %d", ErrNewerFormat, found, Format)
	}
	h := header{
		salt:    salt(binary.LittleEndian.Uint32(b[16:])),
		first:   sectorNumber(binary.LittleEndian.Uint64(b[20:])),
		end:     sectorNumber(binary.LittleEndian.Uint64(b[28:])),
		synced:  sectorNumber(binary.LittleEndian.Uint64(b[36:])),
		cluster: shard.ClusterID(b[45:][:b[44]]),
	}
	if h.cluster != cluster {
		return header{}, fmt.Errorf("%w, %s, and this node is in %s", ErrOtherCluster, h.cluster, cluster)
	}
	if h.first > h.end || h.end > maxSector || h.synced > h.end {
		return header{}, errBadHeader
	}
	return h, nil
}

// head is the file that shows a segment to be missing or out of date. It is one
// sector, overwritten in place. Whatever it says was durable before it was
// written, so it is true whether or not it is synced itself.
type head struct {
	file vfs.File

	mu      sync.Mutex
	header  header
	scratch []byte
}

func (h *head) update(change func(*header)) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.header)
	h.scratch = h.header.encode(h.scratch)
	_, err := h.file.WriteAt(h.scratch, 0)
	return err
}

func (h *head) sync() error { return h.file.SyncData() }

func (h *head) updateDurably(change func(*header)) error {
	if err := h.update(change); err != nil {
		return err
	}
	return h.sync()
}
