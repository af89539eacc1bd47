package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/server/node"
	"github.com/cascade-kv/cascade/internal/sys/machine"
	"github.com/cascade-kv/cascade/internal/sys/threads"
)

const respReadOnlyHelp = "start Redis connections as if they had sent READONLY: quicker reads, safe for a pool aimed at one node; writes still work"

func newNodeCommand() *cobra.Command {
	var o node.Options
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node. It registers with the control store, which tells it what to hold.
A node whose folder is empty or old catches up from the others.

SIGINT or SIGTERM makes it hand over its roles and stop, within about two seconds.
It first answers the Redis commands that it has taken, so a stop can take up to eight.`,
		Example: `  cascade node --id a1 --region eu-west --dir /var/lib/cascade --control 10.0.0.1:7000 \
      --listen 10.0.0.7:7016 --resp 10.0.0.7:7017 --http 10.0.0.7:7018 --credentials /etc/cascade/node`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.MaxClients < 0 {
				return fmt.Errorf("--max-clients must be at least 1, not %d", o.MaxClients)
			}
			if !cmd.Flags().Changed("host") {
				o.Machine = machine.ID()
			}
			o.Logger, o.Threads = newLogger(cmd), threads.Govern(cmd.Context())
			o.Memory = fitMemory(o.Memory, 1, machine.Memory(), o.Logger)
			node.LimitMemory(o)
			return node.Run(cmd.Context(), o)
		},
	}
	f := cmd.Flags()
	f.StringVar((*string)(&o.ID), "id", hostName(), "this node's name; it must be unique, and stay the same")
	f.StringVar((*string)(&o.Region), "region", defaultRegion, "this node's region")
	f.StringVar((*string)(&o.Zone), "zone", "", "this node's zone within its region; roles spread over zones, and reads and trees prefer their own")
	f.StringVar(&o.Host, "host", hostName(), "the machine's name; members of a sync set never share one. Without it, containers on one machine are one host")
	f.StringVar(&o.Dir, "dir", "cascade-node", "`folder` for this node's data")
	f.StringVar(&o.Listen, "listen", "127.0.0.1:7016", "`address` for other nodes and Go clients")
	f.StringVar(&o.RESPListen, "resp", "127.0.0.1:7017", "`address` for Redis clients")
	f.BoolVar(&o.RESPReadOnly, "resp-readonly", false, respReadOnlyHelp)
	f.StringVar(&o.HTTPListen, "http", "127.0.0.1:7018", "`address` for the dashboard, health checks and metrics")
	f.StringVar(&o.Advertise, "advertise", "", advertiseHelp)
	f.StringVar(&o.Credentials, "credentials", "", serverCredentialsHelp(auth.Node))
	f.IntVar(&o.MaxClients, "max-clients", 0, "connections on each client port (default: 10000, or fewer with a small --memory or limit on open files)")
	f.StringSliceVar(&o.Control, "control", []string{control.DefaultListen}, controlHelp)
	f.Var((*byteSize)(&o.Memory), "memory", memoryHelp)
	f.Var((*eraseTime)(&o.EraseWithin), "erase-within", eraseHelp)
	f.Var((*logTime)(&o.KeepLog), "keep-log", keepLogHelp)
	f.StringVar(&o.WAN, "wan", "", wanHelp)
	f.StringVar(&o.Faults, "faults", "", "for tests: inject the faults that this `file` lists")
	return cmd
}
