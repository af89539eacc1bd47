package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Defaults and limits of a cluster's shape.
const (
	DefaultNodes     = 6
	DefaultShards    = 16
	DefaultFollowers = 60 // At most; a small cluster has as many as it can.
	MaxControls      = 7
	// NoFollowers in Options.Followers asks for none, since zero means "default".
	NoFollowers = -1
)

// Options describes a cluster. A zero field takes its value from the cluster
// that is already in Dir, or else its default.
type Options struct {
	Binary    string // The cascade executable. Default: this one.
	Dir       string // Holds everything. Required.
	Nodes     int    // Default: 3+Followers if that is set, else DefaultNodes or three a region.
	Shards    int
	Followers int // For each shard. Default: min(DefaultFollowers, Nodes-3). See NoFollowers.
	Regions   int // Default: all of WAN's, or one. Node i is in region i mod Regions.
	Zones     int // In each region, whose nodes take them in turn. Default: none.
	Fanout    int
	SyncSets  int
	LocalSync bool
	Homes     []shard.Region // As in placement.Spec. A cluster that is run again may get more.
	WAN       string         // A profile of delays between regions.
	Controls  int            // Members of the control store. Default: one.
	// NoSnapshotRestores gives the control members that flag. See placement.Policy. The cluster remembers the setting.
	NoSnapshotRestores bool
	// BasePort is the first of 4*Nodes+16 ports. A new cluster without one takes
	// DefaultPort, and without that a range that is free.
	BasePort    int
	DefaultPort int
	Memory      int64         // Bytes for each node. Zero is the node's own default.
	KeepLog     time.Duration // Each node's --keep-log, for this run. Zero is the default.
	Spares      int           // Further nodes, which only Cluster.Grow starts. The folder does not remember them.
	// GatewaysPerRegion is one for "cascade dev". Most tests need none. The folder does not remember it.
	GatewaysPerRegion int
	// Faults gives each node a rules file, for Node.SetFaults. It gains only the means to break a node, so it
	// is off. Turn it on for tests and drills. Its cost was not measured. See journal/verify.md.
	Faults bool
	// Secure makes credentials in Dir, and requires them from then on. It gains TLS and tokens, for 3 to 10%
	// more processor time. It is off so that any local client can reach a cluster on loopback with no set-up.
	// Turn it on to try or measure what a deployment runs. See journal/security.md.
	Secure bool
}

// Files in a cluster's folder.
const (
	settingsFile = "dev.json"
	manifestFile = "cluster.json"
	wanFile      = "wan.json"
)

const settingsFormat = 1

// settings is what a folder remembers of its cluster.
type settings struct {
	Format   int            `json:"format"`
	Spec     placement.Spec `json:"spec"`
	Regions  int            `json:"regions"`
	Zones    int            `json:"zones,omitempty"`
	Controls int            `json:"controls"`
	BasePort int            `json:"base_port"`
	Memory   int64          `json:"memory_bytes"`
	Secure   bool           `json:"secure"`
	// Unfounded is set until a start has founded the cluster. No later one does, even if the store is emptied.
	Unfounded bool `json:"unfounded,omitempty"`
	// Where the cluster last ran, to notice a copy.
	Dir   string `json:"dir"`
	Inode uint64 `json:"inode"`
}

func (s settings) region(node int) shard.Region {
	if names := s.Spec.Distances.Regions; len(names) > 0 {
		return names[node%s.Regions]
	}
	return shard.Region(fmt.Sprint("r", node%s.Regions))
}

// zone returns z0, z1 and so on, or "" in a cluster without zones.
func (s settings) zone(node int) shard.Zone {
	if s.Zones <= 0 {
		return ""
	}
	return shard.Zone(fmt.Sprint("z", node/s.Regions%s.Zones))
}

// readSettings returns nil for a folder that has no cluster yet.
func readSettings(dir string) (*settings, error) {
	path := filepath.Join(dir, settingsFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, checkUnused(dir)
	}
	if err != nil {
		return nil, err
	}
	var s settings
	if err = json.Unmarshal(data, &s); err == nil {
		if s.Format != settingsFormat {
			return nil, fmt.Errorf("%s has format %d, and this version of cascade reads %d", path, s.Format, settingsFormat)
		}
		err = s.check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return &s, nil
}

// checkUnused refuses a folder that holds data of a node, a control member or a
// cluster that has no settings. Other files do no harm.
func checkUnused(dir string) error {
	for _, name := range []string{"nodes", "control", "member", "cascade-node"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s holds %q but no %s, so it belongs to another cluster; choose another folder", dir, name, settingsFile)
		}
	}
	return nil
}

// newSettings fills in the defaults for a new cluster.
func newSettings(o Options, distances placement.Distances) settings {
	regions := cmp.Or(o.Regions, len(distances.Regions), 1)
	nodes := cmp.Or(o.Nodes, max(DefaultNodes, shard.FullSet*regions))
	followers := min(DefaultFollowers, nodes-shard.FullSet)
	if o.Followers != 0 {
		followers = o.followers()
		nodes = cmp.Or(o.Nodes, shard.FullSet+max(followers, 0))
	}
	spec := placement.Spec{
		Shards: cmp.Or(o.Shards, DefaultShards), Nodes: nodes, Followers: followers,
		Fanout: o.Fanout, SyncSets: o.SyncSets, LocalSync: o.LocalSync, Distances: distances, Homes: o.Homes,
	}
	return settings{
		Format: settingsFormat, Unfounded: true, Spec: spec.WithDefaults(), Regions: regions, Zones: o.Zones,
		Controls: cmp.Or(o.Controls, 1), BasePort: cmp.Or(o.BasePort, o.DefaultPort), Memory: o.Memory,
	}
}

func (o Options) followers() int {
	if o.Followers == NoFollowers {
		return 0
	}
	return o.Followers
}

// resume returns the settings for running s again with these options.
func (s settings) resume(o Options, distances placement.Distances) (settings, error) {
	contradiction := func(format string, args ...any) (settings, error) {
		return s, fmt.Errorf("the cluster in %s was made %s; leave the flag out, or choose another folder", o.Dir, fmt.Sprintf(format, args...))
	}
	for _, f := range []struct {
		flag      string
		given     bool
		want, has int
	}{
		{"nodes", o.Nodes != 0, o.Nodes, s.Spec.Nodes},
		{"shards", o.Shards != 0, o.Shards, s.Spec.Shards},
		{"followers", o.Followers != 0, o.followers(), s.Spec.Followers},
		{"regions", o.Regions != 0, o.Regions, s.Regions},
		{"zones", o.Zones != 0, o.Zones, s.Zones},
		{"fanout", o.Fanout != 0, o.Fanout, s.Spec.Fanout},
		{"sync-sets", o.SyncSets != 0, o.SyncSets, s.Spec.SyncSets},
		{"controls", o.Controls != 0, o.Controls, s.Controls},
		// Nodes may move, but etcd's members know each other by address.
		{"base-port", o.BasePort != 0 && s.Controls > 1, o.BasePort, s.BasePort},
	} {
		if f.given && f.want != f.has {
			return contradiction("with --%s %d, not %d", f.flag, f.has, f.want)
		}
	}
	if o.LocalSync && !s.Spec.LocalSync {
		return contradiction("without --local-sync")
	}
	if o.WAN != "" && !reflect.DeepEqual(distances, s.Spec.Distances) {
		return contradiction("without the regions and round trips of --wan %s", o.WAN)
	}
	if o.Homes != nil {
		s.Spec.Homes = o.Homes
	}
	s.BasePort, s.Memory = cmp.Or(o.BasePort, s.BasePort), cmp.Or(o.Memory, s.Memory)
	return s, nil
}

func (s settings) check() error {
	if s.Regions < 1 {
		return fmt.Errorf("a cluster needs at least 1 region, not %d", s.Regions)
	}
	if err := s.Spec.Check(); err != nil {
		return err
	}
	switch named := len(s.Spec.Distances.Regions); {
	case named > 0 && s.Regions > named:
		return fmt.Errorf("%d regions were asked for, but the WAN profile names only %d", s.Regions, named)
	case s.Regions > s.Spec.Nodes:
		return fmt.Errorf("%d nodes cannot fill %d regions; give more --nodes or fewer --regions", s.Spec.Nodes, s.Regions)
	case s.Controls < 1 || s.Controls > MaxControls:
		return fmt.Errorf("the control store can have 1 to %d members, not %d", MaxControls, s.Controls)
	case s.Memory < 0:
		return fmt.Errorf("a node's memory cannot be %d bytes", s.Memory)
	}
	regions := make([]shard.Region, s.Regions)
	for i := range regions {
		regions[i] = s.region(i)
	}
	return cmp.Or(placement.CheckHomes(s.Spec.Homes, regions, s.Spec.Shards), portRange{s.BasePort, s.Spec.Nodes}.check())
}

// writeFile replaces a file atomically and durably.
func writeFile(path string, data []byte) error {
	f, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

func writeJSON[T settings | Manifest](path string, v T) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'))
}
