package main

import (
	"fmt"
	"math"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
)

// Defaults and help of the flags that several commands have.
const (
	defaultBasePort = 7000
	defaultDataDir  = "cascade-data"
	defaultRegion   = string(placement.DefaultRegion)

	memoryHelp    = "memory for a node's whole process, such as 2GiB (default: a share of the container's limit, or 768MiB)"
	wanHelp       = "emulate the delay and loss between regions in this JSON `file`"
	controlHelp   = "`addresses` of the control store's members"
	advertiseHelp = "`HOST` by which others reach this machine, or HOST:PORT for a mapped port (default: the address listened on)"
	secureHelp    = "run with TLS and tokens, which are made in the cluster's folder"
	followersHelp = "followers of each shard, beside its 3 members (default: all other nodes, up to 60)"
	localSyncHelp = "keep each sync set in one region: faster writes, but a lost region can lose some"
)

// addShapeFlags adds the flags that describe a local cluster.
func addShapeFlags(cmd *cobra.Command, o *devcluster.Options) {
	f := cmd.Flags()
	f.IntVar(&o.Nodes, "nodes", 0, "nodes (default: 3 more than --followers, else 6, or 3 for each region)")
	f.IntVar(&o.Shards, "shards", 0, "shards (default 16)")
	f.IntVar(&o.Followers, "followers", 0, followersHelp)
	f.IntVar(&o.Regions, "regions", 0, "regions (default: all that --wan names, else 1)")
	f.IntVar(&o.Zones, "zones", 0, "zones in each region, which its nodes take in turn (default: none)")
	f.IntVar(&o.Fanout, "fanout", 0, "children of each node in a tree (default 8)")
	f.IntVar(&o.SyncSets, "sync-sets", 0, "sync sets in each group of nodes (default 1)")
	f.BoolVar(&o.LocalSync, "local-sync", false, localSyncHelp)
	f.BoolVar(&o.NoSnapshotRestores, noRestoresFlag, false, noRestoresHelp)
	homesFlag(cmd, &o.Homes)
	f.StringVar(&o.WAN, "wan", "", wanHelp)
	f.Var((*byteSize)(&o.Memory), "memory", memoryHelp)
	f.BoolVar(&o.Secure, "secure", false, secureHelp)
}

// shapeCounts are the flags of a local cluster for which zero means "default".
var shapeCounts = []string{"nodes", "shards", "regions", "zones", "fanout", "sync-sets", "controls", "base-port"}

// settleShape checks the flags of a local cluster once they are parsed. A zero that was
// given never means the default.
func settleShape(cmd *cobra.Command, o *devcluster.Options) error {
	given := cmd.Flags().Changed
	for _, name := range shapeCounts {
		if n, _ := cmd.Flags().GetInt(name); given(name) && n < 1 {
			return fmt.Errorf("--%s must be at least 1, not %d", name, n)
		}
	}
	if o.Followers < 0 {
		return fmt.Errorf("--followers must be at least 0, not %d", o.Followers)
	}
	if o.Followers == 0 && given("followers") {
		o.Followers = devcluster.NoFollowers
	}
	return nil
}

// hostName is empty if the system has none, which the commands then refuse.
func hostName() string {
	name, _ := os.Hostname()
	return name
}

// byteSize is a flag that takes a number of bytes, with or without a unit.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string {
	if *b == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*b))
}

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB", text)
	}
	if 0 < n && n < 1<<20 {
		return fmt.Errorf("%q is less than 1MiB; give a unit, as in 512MiB", text)
	}
	*b = byteSize(n)
	return nil
}
