package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// Format numbers the manifest and the files that it lists.
const Format = 1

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

func (m *Manifest) write(path string) error {
	m.Checksum = m.sum()
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, path, append(text, '\n'))
}

func readManifest(path string) (*Manifest, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	switch err := json.Unmarshal(text, m); {
	case m.Format > homesFormat: // First, since a newer one may not parse.
		return nil, fmt.Errorf("%s has format %d, and this program reads format %d; use a newer one", path, m.Format, homesFormat)
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	case m.Checksum != m.sum():
		return nil, fmt.Errorf("%s is damaged: its checksum is wrong", path)
	}
	return m, nil
}

func (c *Cluster) newManifest() *Manifest {
	return &Manifest{Format: Format, Cluster: c.router.Layout().Cluster, Started: now(), Shards: make([]*Part, c.shards)}
}

// resumeManifest reads the manifest of an earlier run on this cluster.
func (c *Cluster) resumeManifest(path string) (*Manifest, error) {
	m, err := readManifest(path)
	if id := c.router.Layout().Cluster; err == nil && (m.Cluster != id || len(m.Shards) != c.shards) {
		return nil, fmt.Errorf("%s is of cluster %s, and this is cluster %s", path, m.Cluster, id)
	}
	return m, err
}

func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }
