package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// A backup has the lowest format that can hold it, so that older programs read what they can, and refuse the rest.
const (
	// Format is that of a backup of strings.
	Format = 1
	// homesFormat has homes, whose tags a program that knows none would lose.
	homesFormat = 2
	// newestFormat has collections, or is an archive.
	newestFormat = 3
)

// Manifest describes a backup, or an export that has not finished.
type Manifest struct {
	Format   int             `json:"format"`
	Cluster  shard.ClusterID `json:"cluster"`
	Started  time.Time       `json:"started"`
	Finished time.Time       `json:"finished,omitzero"`
	Homes    shard.Homes     `json:"homes,omitempty"`
	Shards   []*Part         `json:"shards"`   // By shard. Nil until the shard is durable.
	Checksum string          `json:"checksum"` // Of all the above.
}

// Part is one shard's rows at one position.
type Part struct {
	Shard    shard.ID       `json:"shard"`
	Position shard.Position `json:"position"`
	Node     shard.NodeID   `json:"node"`
	Rows     int64          `json:"rows"`
	Bytes    int64          `json:"bytes"`
	SHA256   string         `json:"sha256"`
	// Collections says that some of its rows are hashes, sets or sorted sets.
	Collections bool `json:"collections,omitempty"`

	point shard.Point // Known only to the run that read it.
}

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

func (m *Manifest) hasCollections() bool {
	return slices.ContainsFunc(m.Shards, func(p *Part) bool { return p != nil && p.Collections })
}

// manifestFile is where a manifest is kept.
type manifestFile struct {
	store depot.Store
	name  string
}

func (f manifestFile) String() string { return depot.Path(f.store, f.name) }

// write also serves a run that has just been interrupted.
func (f manifestFile) write(ctx context.Context, m *Manifest) error {
	if m.hasCollections() {
		m.Format = newestFormat
	}
	m.Checksum = m.sum()
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	ctx, cancel := withGrace(ctx)
	defer cancel()
	return depot.WriteFile(ctx, f.store, f.name, append(text, '\n'))
}

func (f manifestFile) read(ctx context.Context) (*Manifest, error) {
	text, err := readText(ctx, f.store, f.name)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	switch err := json.Unmarshal(text, m); {
	case m.Format > newestFormat: // First, since a newer one may not parse.
		return nil, tooNew(f.String(), m.Format)
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: %w", f, err)
	case m.Checksum != m.sum():
		return nil, fmt.Errorf("%s is damaged: its checksum is wrong", f)
	}
	return m, nil
}

func tooNew(path string, format int) error {
	return fmt.Errorf("%s has format %d, and this program reads format %d; use a newer one", path, format, newestFormat)
}

// readText reads a file that an editor may have saved.
func readText(ctx context.Context, store depot.Store, name string) ([]byte, error) {
	data, err := depot.ReadFile(ctx, store, name)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(textfile.NewReader(bytes.NewReader(data)))
}

func (c *Cluster) newManifest() *Manifest {
	return &Manifest{Format: Format, Cluster: c.router.Layout().Cluster, Started: now(), Shards: make([]*Part, c.shards)}
}

// resumeManifest reads the manifest of an earlier run on this cluster.
func (c *Cluster) resumeManifest(ctx context.Context, file manifestFile) (*Manifest, error) {
	m, err := file.read(ctx)
	if id := c.router.Layout().Cluster; err == nil && (m.Cluster != id || len(m.Shards) != c.shards) {
		return nil, fmt.Errorf("%s is of cluster %s, and this is cluster %s", file, m.Cluster, id)
	}
	return m, err
}

func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

func (m *Manifest) String() string {
	shards, rows, bytes := m.Total()
	return fmt.Sprintf("%d rows of %d shards (%.1f MB)", rows, shards, float64(bytes)/1e6)
}
