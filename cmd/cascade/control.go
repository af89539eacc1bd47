package main

import (
	"cmp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/node"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/machine"
)

func newControlCommand() *cobra.Command {
	var member control.Member
	var spec placement.Spec
	var regions string
	var external []string
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Run one member of the control store",
		Long: `Run one member of the control store: an embedded etcd that holds each shard's
sync set, and the planner that places shards. Reads and writes never pass through it.

The first start needs the cluster's shape. Shards are placed once you have run
"cascade control found" and --nodes nodes have registered. Later nodes become
followers, or form groups of their own. Later starts take
the first start's shape flags, or none of them.`,
		Example: `  cascade control --dir /var/lib/cascade-control --nodes 9 --shards 64
  cascade control --dir /var/lib/cascade-control --nodes 9 --name a --credentials /etc/cascade/control \
      --listen 10.0.0.1:7000 --peer-listen 10.0.0.1:7001 \
      --members a=10.0.0.1:7001,b=10.0.0.2:7001,c=10.0.0.3:7001`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			given := cmd.Flags().Changed
			spec.AnyShards = !given("shards")
			if !given("followers") {
				spec.Followers = min(devcluster.DefaultFollowers, spec.Nodes-shard.FullSet)
			} else {
				spec.Nodes = cmp.Or(spec.Nodes, shard.FullSet+spec.Followers)
			}
			if regions != "" {
				if spec.Distances, err = devcluster.ReadDistances(regions); err != nil {
					return err
				}
			}
			if slices.ContainsFunc([]string{"nodes", "shards", "followers", "fanout", "sync-sets", "local-sync", "regions", "homes"}, given) {
				member.Spec = &spec
			}
			member.Logger, member.EtcdLog = newLogger(cmd), cmd.ErrOrStderr()
			if memory := machine.Memory().Share(1); memory > 0 {
				node.LimitMemoryWithoutState(memory)
			}
			if len(external) > 0 {
				credentials, err := auth.Load(member.Credentials)
				if err != nil {
					return err
				}
				store := control.Options{Endpoints: external, Credentials: credentials, NoSnapshotRestores: member.NoSnapshotRestores}
				return control.RunPlanner(cmd.Context(), store, member.Spec, member.Logger)
			}
			return control.Serve(cmd.Context(), member)
		},
	}
	cmd.AddCommand(newFoundCommand(), newMembersCommand(), newAbandonCommand(), newSetCommand())
	f := cmd.Flags()
	f.StringVar(&member.Dir, "dir", "cascade-control", "`folder` for this member's data")
	f.StringVar(&member.Name, "name", control.DefaultName, "this member's name in --members")
	f.StringVar(&member.Listen, "listen", control.DefaultListen, "`address` for nodes")
	f.StringVar(&member.PeerListen, "peer-listen", control.DefaultPeerListen, "`address` for the other members")
	f.StringVar(&member.Credentials, "credentials", "", serverCredentialsHelp(auth.Control))
	f.StringSliceVar(&member.Members, "members", nil, "every member's peer address, as `NAME=HOST:PORT,...` (default: only this one)")
	f.StringSliceVar(&external, "etcd", nil, "run only the planner, in the etcd at these `addresses`")
	f.IntVar(&spec.Nodes, "nodes", 0, "nodes to wait for before placing shards")
	f.IntVar(&spec.Shards, "shards", placement.DefaultShards, "shards; fixed for the cluster's life")
	f.IntVar(&spec.Followers, "followers", 0, followersHelp)
	f.IntVar(&spec.Fanout, "fanout", placement.DefaultFanout, "children of each node in a tree")
	f.IntVar(&spec.SyncSets, "sync-sets", placement.DefaultSyncSets, "sync sets in each group of nodes")
	f.BoolVar(&spec.LocalSync, "local-sync", false, localSyncHelp)
	f.BoolVar(&member.NoSnapshotRestores, noRestoresFlag, false, noRestoresHelp)
	homesFlag(cmd, &spec.Homes)
	f.StringVar(&regions, "regions", "", "JSON `file` of the round trips between regions")
	return cmd
}
