package control

import (
	"encoding/binary"
	"os"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

const (
	// talliesFile is in dataDir. An earlier release leaves it as it is, and what it says of old revisions stays true.
	talliesFile = "tallies"
	keptTallies = 4096
)

// checksum is of one key, or the sum of those of many.
type checksum uint64

// imprint is what a key must read as. The value has a checksum of its own, since a read may leave it out.
type imprint struct {
	revision    int64
	head, value checksum
}

func imprintOf(kv *mvccpb.KeyValue) imprint {
	numbers := make([]byte, 0, 32)
	for _, n := range [...]int64{kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease} {
		numbers = binary.BigEndian.AppendUint64(numbers, uint64(n))
	}
	head := xxh3.HashSeed(kv.Key, xxh3.Hash(numbers))
	return imprint{kv.ModRevision, checksum(head), checksum(xxh3.HashSeed(kv.Value, head))}
}

func (i imprint) sum() checksum { return i.head + i.value }

// tally is the checksum of all keys as of one revision. Members with one history have the same.
type tally struct {
	Revision int64
	Sum      checksum
}

// tallies rise by revision, and may have gaps.
type tallies []tally

func (t tallies) upTo(revision int64) tallies {
	return t[:sort.Search(len(t), func(i int) bool { return t[i].Revision > revision })]
}

// last returns the zero tally if there is none. etcd's first revision is 1.
func (t tallies) last() tally {
	if len(t) == 0 {
		return tally{}
	}
	return t[len(t)-1]
}

func (m Member) saveTallies(t tallies) error {
	data, err := binary.Append(nil, binary.BigEndian, t)
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, m.data(talliesFile), binary.BigEndian.AppendUint64(data, xxh3.Hash(data)))
}

// savedTallies returns none if their file is missing or damaged, which says nothing against the database.
func (m Member) savedTallies() tallies {
	data, err := os.ReadFile(m.data(talliesFile))
	end := len(data) - binary.Size(checksum(0))
	if err != nil || end < 0 || binary.BigEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return nil
	}
	saved := make(tallies, end/binary.Size(tally{}))
	_, _ = binary.Decode(data, binary.BigEndian, saved) // There is enough data for them.
	return saved
}
