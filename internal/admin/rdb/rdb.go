// Package rdb reads the snapshots of Redis and Valkey, and the values that their DUMP returns.
// It keeps one string in memory at a time, so a collection may have any size.
package rdb

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"iter"
	"strconv"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Database is one of a server's numbered sets of keys.
type Database uint64

// Key is one key with its value. Its bytes are the visitor's to keep.
type Key struct {
	Database  Database
	Name      []byte
	ExpiresAt shard.WallTime // Zero means never.
	// Foreign says what the key holds, such as "an array", if Cascade has no such type. The fields below are then unset.
	Foreign string
	Type    shard.Type
	Value   []byte
	// Members yields those of a collection. It works once, during the visit.
	Members iter.Seq[command.Member]
	// LastIDOnly is true of a stream from before Redis 7, which kept no more of a command.StreamState. The rest of that is made up.
	LastIDOnly bool
}

// Visitor takes a key. If the input turns out to be damaged within a collection, that has had only its first members.
type Visitor func(*Key) error

// version numbers the format. Redis and Valkey have gone separate ways since 11.
type version int

const (
	firstWithChecksum version = 5
	firstOfValkey     version = 80
)

// The records that are no keys.
const (
	recordNoEviction  = 241 // A mark on the next key.
	recordTemplate    = 242 // The names of the fields that some hashes share.
	recordKeyData     = 243 // A module's, on the next key. Valkey gives the number to slots that are arriving.
	recordSlotSizes   = 244
	recordFunctions   = 245
	recordModuleData  = 247
	recordIdleTime    = 248
	recordFrequency   = 249
	recordProperty    = 250
	recordSizes       = 251
	recordExpiry      = 252
	recordExpiryInSec = 253
	recordDatabase    = 254
	recordEnd         = 255
)

const (
	checksumBytes = 8
	bufferBytes   = 256 << 10
)

// Summary is what a snapshot holds.
type Summary struct {
	Keys, FunctionLibraries int64
	// StreamDatabase is the one that the commands behind the snapshot go to, until they select another.
	StreamDatabase Database
	SavedAt        shard.WallTime // By its server's clock, or zero.

	// expiringMembers numbers the keys, from 1, whose members have lifetimes in KeyDB. Those follow their key.
	expiringMembers map[int64]bool
}

// ExpiringMembers is the Foreign of a key of KeyDB that holds members with lifetimes.
const ExpiringMembers = "a collection whose members expire"

// ErrOnlyABase reports the snapshot with which an append-only file begins.
var ErrOnlyABase = errors.New("it is the base of an append-only file, and lacks every write since the last rewrite; import from its server, or run SAVE there and import that file")

var errSlotsArriving = errors.New("it was saved while slots were moving to its server, so it has only some of their keys; save it again while the cluster is at rest")

// Read visits the keys of a snapshot, given what Check has found in it.
func Read(snapshot *io.SectionReader, checked Summary, visit Visitor) error {
	var number int64
	_, err := scan(snapshot, func(key *Key) error {
		number++
		if checked.expiringMembers[number] {
			key = &Key{Database: key.Database, Name: key.Name, ExpiresAt: key.ExpiresAt, Foreign: ExpiringMembers}
		}
		return visit(key)
	})
	return err
}

// scan visits each key without what later records say of it.
func scan(snapshot *io.SectionReader, visit Visitor) (Summary, error) {
	sum := Summary{expiringMembers: map[int64]bool{}}
	r := &reader{in: bufio.NewReaderSize(io.NewSectionReader(snapshot, 0, snapshot.Size()), bufferBytes), left: snapshot.Size()}
	if err := r.header(); err != nil {
		return sum, err
	}
	for next := new(Key); r.err == nil; {
		switch record := r.byte(); record {
		case recordDatabase:
			next.Database = Database(r.length())
		case recordExpiry:
			next.ExpiresAt = shard.WallTime(max(1, r.integer(8)))
		case recordExpiryInSec:
			next.ExpiresAt = shard.WallTime(max(1, r.integer(4)*1000))
		case recordFunctions:
			sum.FunctionLibraries++
			r.skipStrings(1)
		case recordProperty:
			switch name, text := string(r.string()), string(r.string()); {
			case (name == "aof-base" || name == "aof-preamble") && text == "1":
				return sum, ErrOnlyABase
			case name == "repl-stream-db":
				number, _ := strconv.ParseUint(text, 10, 32) // If it is none, the stream selects one.
				sum.StreamDatabase = Database(number)
			case name == "redis-ver" || name == "valkey-ver":
				r.server = text
			case name == "ctime":
				seconds, _ := strconv.ParseUint(text, 10, 32) // It only goes into a hint.
				sum.SavedAt = shard.WallTime(seconds * 1000)
			case name == "keydb-subexpire-key":
				sum.expiringMembers[sum.Keys] = true
			}
		case recordNoEviction:
		case recordTemplate:
			r.readTemplate()
		case recordIdleTime:
			r.skipLengths(1)
		case recordSizes:
			r.skipLengths(2)
		case recordSlotSizes:
			r.skipLengths(3)
		case recordFrequency:
			r.skip(1)
		case recordModuleData:
			r.skipModule()
		case recordKeyData:
			if r.version >= firstOfValkey {
				return sum, errSlotsArriving
			}
			r.skipKeyData()
		case recordEnd:
			return sum, r.end()
		default:
			next.Name, sum.Keys = r.string(), sum.Keys+1
			if err := r.visit(encoding(record), next, visit); err != nil {
				return sum, err
			}
			next = &Key{Database: next.Database}
		}
	}
	return sum, r.err
}

func (r *reader) header() error {
	const size = len("REDIS0011")
	header := r.bytes(uint64(size))
	digits := bytes.TrimPrefix(bytes.TrimPrefix(header, []byte("REDIS")), []byte("VALKEY"))
	number, err := strconv.Atoi(string(digits))
	if r.version = version(number); err != nil || len(digits) == size {
		return errors.New(`it is no RDB file, which starts with "REDIS" or "VALKEY"; if it is compressed, unpack it first`)
	}
	return nil
}

func (r *reader) end() error {
	if r.version >= firstWithChecksum {
		r.skip(checksumBytes)
	}
	if r.left > 0 && r.err == nil {
		return fmt.Errorf("%d bytes follow the end of the snapshot; for an append-only file, load it into its server and SAVE", r.left)
	}
	return r.err
}

// Check reads all of a snapshot, and tests its checksum if it has one.
func Check(snapshot *io.SectionReader) (Summary, error) {
	sum, err := scan(snapshot, func(*Key) error { return nil })
	if err != nil {
		return sum, err
	}
	r := reader{in: bufio.NewReader(io.NewSectionReader(snapshot, 0, snapshot.Size())), left: snapshot.Size()}
	if err := r.header(); err != nil || r.version < firstWithChecksum {
		return sum, err
	}
	var stored [checksumBytes]byte
	var computed checksum
	end := snapshot.Size() - checksumBytes
	if _, err = io.CopyBuffer(&computed, io.NewSectionReader(snapshot, 0, end), make([]byte, bufferBytes)); err == nil {
		_, err = snapshot.ReadAt(stored[:], end)
	}
	if want := checksum(binary.LittleEndian.Uint64(stored[:])); err == nil && want != 0 && want != computed {
		err = fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	return sum, err
}

// checksum is a CRC-64 with the Jones polynomial, and without the inversions that package crc64 makes.
type checksum uint64

var jones = crc64.MakeTable(0x95ac9329ac4bc9b5)

func (c *checksum) Write(p []byte) (int, error) {
	*c = checksum(^crc64.Update(^uint64(*c), jones, p))
	return len(p), nil
}

// ReadDump visits a key with the value that DUMP returned for it.
func ReadDump(key *Key, dump []byte, visit Visitor) error {
	const footerBytes = 2 + checksumBytes
	size := len(dump) - footerBytes
	if size < 1 {
		return ErrDamaged
	}
	r := &reader{in: bufio.NewReaderSize(bytes.NewReader(dump), min(size, bufferBytes)), left: int64(size), version: version(binary.LittleEndian.Uint16(dump[size:]))}
	record := r.byte()
	if record == recordKeyData && r.version < firstOfValkey {
		r.skipKeyData()
		record = r.byte()
	}
	err := r.visit(encoding(record), key, visit)
	if errors.Is(err, errUnknown) {
		key.Foreign = "of a kind that is too new"
		return visit(key)
	}
	return cmp.Or(err, r.err)
}
