package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
)

// An archive is what `backup --follow` writes:
//
//	archive.json
//	group-000/log/000000000042                            a segment of the group's logs
//	group-000/base/000000000042-X-shard-00007.jsonl.zst   a shard's rows, as in a backup
//	group-000/writer/000000000003-X.all                   the claim of the run that writes the group
//
// No file ever changes. The newest segment of a group says all that there is to know of the group.

const archiveName = "archive.json"

// archiveFormat is that of archive.json. Its entries tell their own forms, so all formats are read alike.
// Format 4 keeps release 6e8a7280 out, which would take the deadline of a field for a part of its value.
const archiveFormat = 4

// archive is an archive's first file.
type archive struct {
	Format  int             `json:"format"`
	Cluster shard.ClusterID `json:"cluster"`
	Started time.Time       `json:"started"`
	Shards  int             `json:"shards"`
	// Groups has the shards of each group at the start. One that moves stays with its group here.
	Groups [][]shard.ID `json:"groups"`

	store depot.Store
}

func readArchive(ctx context.Context, store depot.Store) (a *archive, _ error) {
	err := readText(ctx, store, archiveName, func(text []byte) error {
		a = &archive{store: store}
		if err := json.Unmarshal(text, a); err != nil {
			return err
		}
		if listed := slices.Sorted(slices.Values(slices.Concat(a.Groups...))); a.Shards == 0 || len(listed) != a.Shards || !slices.Equal(listed, firstShards(a.Shards)) {
			return errors.New("it does not list each shard once")
		}
		return nil
	})
	if a != nil && a.Format > archiveFormat {
		return nil, tooNew(depot.Path(store, archiveName), a.Format, archiveFormat)
	}
	return a, err
}

// openArchive returns this cluster's archive in a store, and starts one if that is empty.
func (c *Cluster) openArchive(ctx context.Context, store depot.Store) (*archive, error) {
	id := c.router.Layout().Cluster
	switch names, err := depot.Contents(ctx, store); {
	case err != nil:
		return nil, err
	case len(names) == 0:
		text, _ := json.Marshal(archive{Format: archiveFormat, Cluster: id, Started: now(), Shards: c.shards, Groups: c.groups()})
		if err := store.Create(ctx, archiveName, append(text, '\n')); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	case !slices.Contains(names, archiveName):
		return nil, fmt.Errorf("%s is not empty, and was not written with --follow; name a new folder", store)
	}
	return c.ownArchive(ctx, store)
}

// unbroken numbers a shard's stretches of log that have no gap, from 1.
type unbroken uint32

// base is a shard's rows at one point, from which its log can be replayed.
type base struct {
	Part
	Point   shard.Point   `json:"point"`
	Log     unbroken      `json:"log"`
	Segment segmentNumber `json:"segment"` // No earlier one has an entry after Point.
	// The shard can be restored from it to the moments from From through Until, which is zero unless a gap has ended its log.
	From  shard.WallTime `json:"from_ms"`
	Until shard.WallTime `json:"until_ms,omitempty"`
}

func (b base) isEmpty() bool { return b.Until != 0 && b.Until < b.From }

// catalog has the bases of each of a group's shards, oldest first.
type catalog map[shard.ID][]base

// expire drops the bases that only the moments before horizon need, and reports whether there were any.
func (c catalog) expire(horizon shard.WallTime) (changed bool) {
	for id, bases := range c {
		for len(bases) > 1 && bases[1].From <= horizon && !bases[1].isEmpty() {
			bases, changed = bases[1:], true
		}
		c[id] = bases
	}
	return changed
}

// dropEmpty drops a shard's bases that cover no moment. The last one stays, or a restore would take an earlier one's end for the archive's.
func (c catalog) dropEmpty(id shard.ID) {
	if bases := c[id]; len(bases) > 1 {
		last := bases[len(bases)-1]
		c[id] = append(slices.DeleteFunc(bases[:len(bases)-1], base.isEmpty), last)
	}
}

// oldestSegment returns the first that these shards need. Every file of theirs, and any that is being written, has at least that number.
func (c catalog) oldestSegment(ids []shard.ID) segmentNumber {
	oldest := segmentNumber(math.MaxInt64)
	for _, id := range ids {
		if len(c[id]) == 0 {
			return 0
		}
		oldest = min(oldest, c[id][0].Segment)
	}
	return oldest
}

// timeText shows a moment as --at takes it.
func timeText(t shard.WallTime) string {
	return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339Nano)
}

func millis(d time.Duration) shard.WallTime { return shard.WallTime(d.Milliseconds()) }
