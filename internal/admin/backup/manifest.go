package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// Format is that of the backups which this program writes. Each earlier one only lacks something, so all are read
// alike: format 3 names no files, 2 has no collections either, and 1 no homes.
const Format = 4

// Manifest describes a backup, or an export that has not finished.
type Manifest struct {
	Format   int             `json:"format"`
	Cluster  shard.ClusterID `json:"cluster"`
	Started  time.Time       `json:"started"`
	Finished time.Time       `json:"finished,omitzero"`
	Homes    shard.Homes     `json:"homes,omitempty"`
	Shards   []*Part         `json:"shards"`   // By shard. Nil until the shard is durable.
	Checksum string          `json:"checksum"` // Of all the above.

	// reached is the highest generation in the archive that this was made from, also after the moment to restore.
	reached shard.Generation
}

// Part is one shard's rows at one position.
type Part struct {
	Shard    shard.ID       `json:"shard"`
	Position shard.Position `json:"position"`
	Node     shard.NodeID   `json:"node"`
	Rows     int64          `json:"rows"`
	Bytes    int64          `json:"bytes"`
	SHA256   string         `json:"sha256"`
	// Collections is no longer set or used, but the checksums of earlier releases cover it.
	Collections bool `json:"collections,omitempty"`
	// File is its name, unless that is the plain one of its shard.
	File string `json:"file,omitempty"`

	point shard.Point // Known only to the run that read it.
}

func (p *Part) file() string { return cmp.Or(p.File, partName(p.Shard)) }

// Total sums the shards that are done.
func (m *Manifest) Total() (shards int, rows, bytes int64) {
	for _, p := range m.Shards {
		if p != nil {
			shards, rows, bytes = shards+1, rows+p.Rows, bytes+p.Bytes
		}
	}
	return shards, rows, bytes
}

func (m *Manifest) sum() string {
	blank := *m
	blank.Checksum = ""
	text, _ := json.Marshal(blank) // Its times are the clock's, or were parsed.
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// encode sets the format and the checksum, and returns the file.
func (m *Manifest) encode() []byte {
	m.Format = Format
	m.Checksum = m.sum()
	text, _ := json.MarshalIndent(m, "", "  ") // As in sum.
	return append(text, '\n')
}

// manifestFile is where a manifest is kept.
type manifestFile struct {
	store depot.Store
	name  string
}

func (f manifestFile) String() string { return depot.Path(f.store, f.name) }

// write also serves a run that has just been interrupted.
func (f manifestFile) write(ctx context.Context, m *Manifest) error {
	ctx, cancel := withGrace(ctx)
	defer cancel()
	return depot.WriteFile(ctx, f.store, f.name, m.encode())
}

func (f manifestFile) read(ctx context.Context) (m *Manifest, _ error) {
	err := readText(ctx, f.store, f.name, func(text []byte) error {
		m = new(Manifest)
		if err := json.Unmarshal(text, m); err != nil || m.Checksum == m.sum() {
			return err
		}
		return errors.New("its checksum is wrong")
	})
	switch {
	case m != nil && m.Format > Format: // First, since a newer one may not parse.
		return nil, tooNew(f.String(), m.Format, Format)
	case err != nil:
		return nil, err
	}
	return m, nil
}

func tooNew(path string, format, known int) error {
	return fmt.Errorf("%s has format %d, and this program reads format %d; use a newer one", path, format, known)
}

// readText reads a file that an editor may have saved.
func readText(ctx context.Context, store depot.Store, name string, parse func([]byte) error) error {
	return depot.Read(ctx, store, name, func(file io.Reader) error {
		text, err := io.ReadAll(textfile.NewReader(file))
		if err != nil {
			return err
		}
		return parse(text)
	})
}

func (c *Cluster) newManifest() *Manifest {
	return &Manifest{Format: Format, Cluster: c.router.Layout().Cluster, Started: now(), Shards: make([]*Part, c.shards)}
}

// resumeManifest reads the manifest of an earlier run on this cluster.
func (c *Cluster) resumeManifest(ctx context.Context, file manifestFile) (*Manifest, error) {
	m, err := file.read(ctx)
	if err != nil {
		return nil, err
	}
	return m, c.checkOwn(m, file)
}

func (c *Cluster) checkOwn(m *Manifest, file manifestFile) error {
	if id := c.router.Layout().Cluster; m.Cluster != id || len(m.Shards) != c.shards {
		return fmt.Errorf("%s is of cluster %s, and this is cluster %s", file, m.Cluster, id)
	}
	return nil
}

func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

func (m *Manifest) String() string {
	shards, rows, bytes := m.Total()
	return fmt.Sprintf("%d rows of %d shards (%.1f MB)", rows, shards, float64(bytes)/1e6)
}
