package main

import (
	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/sys/machine"
)

func newUpCommand() *cobra.Command {
	var m devcluster.Machine
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run several nodes on this machine, and restart any that dies",
		Long: `Run several nodes of a cluster on this machine, and restart any that dies.

Node i is named NAME-i, keeps its data in DIR/nodes and logs to DIR/logs. It listens
on base-port + 16 + 4i, and on the next two ports for RESP and HTTP.`,
		Example: `  cascade up --nodes 4 --region eu-west --bind 10.0.0.7 --credentials /etc/cascade/node \
      --control 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			m.DefaultHost = !cmd.Flags().Changed("host")
			log := newLogger(cmd)
			m.Memory = fitMemory(m.Memory, max(m.Nodes, 1), machine.Memory(), log)
			return devcluster.Supervise(cmd.Context(), m, log)
		},
	}
	f := cmd.Flags()
	f.StringVar(&m.Dir, "dir", defaultDataDir, "`folder` for all data and logs")
	f.IntVar(&m.Nodes, "nodes", 1, "nodes to run")
	f.StringVar(&m.Host, "host", hostName(), "the physical machine; virtual machines that share one must give the same")
	f.StringVar(&m.Name, "name", "", "what the nodes are named after; it must be unique in the cluster, and stay the same (default --host)")
	f.BoolVar(&m.SeparateHosts, "separate-hosts", false, "count each node as a host, so that a sync set may lie on one machine")
	f.StringVar((*string)(&m.Region), "region", defaultRegion, "this machine's region")
	f.StringVar((*string)(&m.Zone), "zone", "", "this machine's zone within its region")
	f.StringVar(&m.Bind, "bind", "127.0.0.1", "`IP` address to listen on")
	f.StringVar(&m.Advertise, "advertise", "", advertiseHelp)
	f.IntVar(&m.BasePort, "base-port", defaultBasePort, "first of 4*nodes+16 ports; the first 16 are left for a control member")
	f.StringVar(&m.Credentials, "credentials", "", serverCredentialsHelp(auth.Node))
	f.StringSliceVar(&m.Control, "control", []string{control.DefaultListen}, controlHelp)
	f.Var((*byteSize)(&m.Memory), "memory", memoryHelp)
	f.BoolVar(&m.RESPReadOnly, "resp-readonly", false, respReadOnlyHelp)
	f.Var((*eraseTime)(&m.EraseWithin), "erase-within", eraseHelp)
	f.Var((*logTime)(&m.KeepLog), "keep-log", keepLogHelp)
	f.StringVar(&m.WAN, "wan", "", wanHelp)
	return cmd
}
