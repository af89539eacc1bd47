package shard

import (
	"bytes"
	"encoding/binary"
)

// Limits on what a client may send, and on what one answer holds.
const (
	MaxShards     = 16384
	MaxKeyBytes   = 1 << 10
	MaxValueBytes = 1 << 20
	MaxBatchBytes = 4 << 20
	MaxBatchKeys  = 1000
	MaxPageRows   = 10000
	// MaxDatabaseKeys takes the place of MaxBatchKeys for a read of rows, so that a Redis command need not be split.
	// It needs Level6.
	MaxDatabaseKeys = MaxPageRows
	// MaxPageBytes ends a page of a scan or of the change feed, after the row
	// or entry that passes it.
	MaxPageBytes = 1 << 20
	// MaxLookupBytes bounds the present values of the keys that a write deletes or
	// tests. Its primary reads them, and answers no ping meanwhile.
	MaxLookupBytes = 64 << 20
	// MaxCommandWords bounds the keys and arguments of a Command.
	MaxCommandWords = 8 * MaxBatchKeys
	// MaxReplyBytes bounds the Replies of one write, which are logged and remembered with it (W2). A snapshot's frame must hold them.
	MaxReplyBytes = 3 << 19
	// MaxSparingReplyBytes takes its place while a primary is short of memory for request ids.
	MaxSparingReplyBytes = 4 << 10
	// The commands of one request may visit this many members. A primary does nothing else meanwhile.
	MaxWriteVisits = 100_000
	MaxReadVisits  = 4_000_000
)

// Key is a key with its shard.
type Key struct {
	Shard ID
	Key   []byte
}

// Tag returns what stands between a key's first '{' and the next '}', or nil
// if that is missing or empty. The keys of a numbered Database have its tag.
func Tag(key []byte) []byte {
	open := bytes.IndexByte(key, '{')
	if open < 0 {
		return nil
	}
	rest := key[open+1:]
	if end := bytes.IndexByte(rest, '}'); end > 0 {
		return rest[:end]
	}
	if InDatabase(key) {
		return tagInPrefix(key)
	}
	return nil
}

// Of returns the shard that holds key, out of the given number of shards.
func Of(key []byte, shards int) ID {
	if tag := Tag(key); tag != nil {
		key = tag
	}
	return OfTag(key, shards)
}

// KeyIn returns some key of a shard that exists. Two bytes give every CRC-16.
func KeyIn(id ID, shards int) []byte {
	key := make([]byte, 2)
	for n := uint16(1); Of(key, shards) != id; n++ {
		binary.BigEndian.PutUint16(key, n)
	}
	return key
}

// OfTag returns the shard that holds every key with this tag.
func OfTag(tag []byte, shards int) ID { return SlotOf(tag).Shard(shards) }

// Slot is a Redis Cluster slot. There are MaxShards of them.
type Slot uint16

// SlotOf returns the slot of every key with this tag.
func SlotOf(tag []byte) Slot {
	var crc uint16
	for _, b := range tag {
		crc = crc<<8 ^ xmodem[byte(crc>>8)^b]
	}
	return Slot(crc % MaxShards)
}

// Shard scales a slot to the number of shards.
func (s Slot) Shard(shards int) ID { return ID(int(s) * shards / MaxShards) }

// FirstSlot returns a shard's lowest slot, which is one above the highest of the shard before it.
func FirstSlot(id ID, shards int) Slot { return Slot((int(id)*MaxShards + shards - 1) / shards) }

// xmodem is the table of the CRC-16 that Redis Cluster uses for slots.
var xmodem = func() (table [256]uint16) {
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
		table[i] = crc
	}
	return table
}()
