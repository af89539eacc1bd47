package folder

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Format numbers the folder's own files. The log and the state have their own numbers.
// Format 2 differs from 1 only in that its label has feature levels.
const Format = 2

const maxLabelBytes = 64 << 10

// labelNames are two copies, so that a folder that loses one still knows its
// cluster.
var labelNames = [...]string{"cascade-node", "cascade-node.copy"}

var errChecksum = errors.New("its checksum does not match")

// IsDamage tells a file that is missing or wrong from one that the system could not
// read. The second may pass, so nothing is forgotten or replaced because of it.
func IsDamage(err error) bool {
	var errno syscall.Errno
	return err != nil && (!errors.As(err, &errno) || errors.Is(err, os.ErrNotExist) || errno == syscall.ENOTDIR)
}

// label says whose folder this is. Every later format must keep the seal and
// the format field, so that this version can refuse it.
type label struct {
	Format  int             `json:"format"`
	Node    shard.NodeID    `json:"node"`
	Cluster shard.ClusterID `json:"cluster"`
	shard.Levels
}

// seal puts a line with a checksum before contents.
func seal(contents []byte) []byte {
	return fmt.Appendf(nil, "%016x\n%s", xxh3.Hash(contents), contents)
}

func (f *Folder) readSealed(name string, limit int64) ([]byte, error) {
	sealed, err := durable.ReadFile(f.fs, f.path(name), limit)
	if err != nil {
		return nil, err
	}
	_, contents, _ := bytes.Cut(sealed, []byte{'\n'})
	if !bytes.Equal(seal(contents), sealed) {
		return nil, errChecksum
	}
	return contents, nil
}

// readOptional returns nil for a sealed file that is missing or damaged.
func (f *Folder) readOptional(name string, limit int64) ([]byte, error) {
	contents, err := f.readSealed(name, limit)
	if IsDamage(err) {
		return nil, nil
	}
	return contents, err
}

// readLabel takes the cluster from any intact copy. It returns the damage that
// it found apart from a reason to refuse the folder.
func (f *Folder) readLabel() (damage, refusal error) {
	var copies [len(labelNames)]label
	for i, name := range labelNames {
		text, err := f.readSealed(name, maxLabelBytes)
		if IsDamage(err) {
			damage = fmt.Errorf("the file %s is unusable: %w", name, err)
			continue
		} else if err != nil {
			return nil, err
		}
		var found label
		switch err := json.Unmarshal(text, &found); {
		case found.Format > Format:
			return nil, fmt.Errorf("%w: its format is %d, and this version reads %d", ErrNewerFormat, found.Format, Format)
		case found.Needs > shard.NewestLevel:
			return nil, fmt.Errorf("%w: it needs feature level %d, and this version supports %d", ErrNewerFormat, found.Needs, shard.NewestLevel)
		case err != nil:
			return nil, fmt.Errorf("%w: %s: %w", ErrNotCascade, name, err)
		case found.Node != f.label.Node:
			return nil, fmt.Errorf("%w, %s, and this node is %s", ErrOtherNode, found.Node, f.label.Node)
		}
		copies[i] = found
	}
	f.label.Cluster, f.label.Levels = cmp.Or(copies[0].Cluster, copies[1].Cluster), copies[0].Max(copies[1].Levels)
	f.relabel = damage != nil || copies[0] != copies[1]
	return damage, nil
}

func (f *Folder) writeLabel() error {
	if !f.relabel {
		return nil
	}
	err := f.saveLabel(f.label)
	f.relabel = err != nil
	return err
}

func (f *Folder) saveLabel(l label) error {
	l.Format = Format
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	sealed := seal(append(text, '\n'))
	for _, name := range labelNames {
		if err := durable.WriteFile(f.fs, f.path(name), sealed); err != nil {
			return err
		}
	}
	return nil
}

// LabelPath returns a small file that every bound folder has.
func (f *Folder) LabelPath() string { return f.path(labelNames[0]) }

// LabelPaths returns both copies of that file, for a folder that is not open yet.
func LabelPaths(fs vfs.FS, dir string) []string {
	return []string{fs.PathJoin(dir, labelNames[0]), fs.PathJoin(dir, labelNames[1])}
}
