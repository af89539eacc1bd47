package main

import (
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// serverCredentialsHelp is the same for every server, but for its role.
func serverCredentialsHelp(role auth.Role) string {
	return fmt.Sprintf("this machine's copy of the `folder` %q from \"cascade init\"; required beyond loopback", role)
}

// masterFlag is the --dir of a command that makes or changes credentials.
func masterFlag(cmd *cobra.Command) *auth.Master {
	master := new(auth.Master)
	cmd.PersistentFlags().StringVar((*string)(master), "dir", auth.DefaultDir, "`folder` of all the cluster's credentials")
	return master
}

// reachFlags are the hosts of a command that makes servers' keys.
func reachFlags(cmd *cobra.Command, reach *auth.Reach) {
	cmd.Flags().StringSliceVar((*[]string)(&reach.Nodes), "node-hosts", nil,
		"`list` of the domains, IP addresses and networks by which clients reach nodes; the nodes' key signs for no others")
	cmd.Flags().StringSliceVar((*[]string)(&reach.Gateways), "gateway-hosts", nil,
		"the same `list` for gateways and archivers, or localhost if there are none")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if !reach.Limited() && (cmd.Flags().Changed("node-hosts") || cmd.Flags().Changed("gateway-hosts")) {
			return errors.New("--node-hosts and --gateway-hosts must not be empty")
		}
		return nil
	}
}

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a cluster's credentials",
		Long: `Make everything that a cluster needs beyond loopback: a certificate authority,
credentials for any number of nodes, control members and gateways, and three clients' tokens.
It prints no secret and never overwrites. It needs --node-hosts and --gateway-hosts,
which limit what a stolen key can pose as, or else --any-host.`,
		Example: "  cascade init --node-hosts 10.0.0.0/16 --gateway-hosts redis.example.com",
		Args:    cobra.NoArgs,
	}
	master := masterFlag(cmd)
	var reach auth.Reach
	reachFlags(cmd, &reach)
	// With --any-host a cluster needs no lists of hosts, and gains no speed. It is off because a stolen key can then pose
	// as any host. Turn it on for a trial. See journal/bugs/keys-without-hosts.md.
	anyHost := cmd.Flags().Bool("any-host", false, "let the keys of nodes and gateways sign for any host, as for a trial")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *anyHost == reach.Limited() {
			return errors.New("give either --node-hosts and --gateway-hosts, which list how clients reach each role, " +
				"or --any-host, with which a stolen key of a node or a gateway can pose as any host")
		}
		if err := master.InitFor(reach); err != nil {
			return err
		}
		w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, "Copy each folder to whoever needs it, and name it there with --credentials:")
		fmt.Fprintf(w, "  %s\tcascade control\n", master.Server(auth.Control))
		fmt.Fprintf(w, "  %s\tcascade node, up and recover\n", master.Server(auth.Node))
		fmt.Fprintf(w, "  %s\tcascade gateway, beyond loopback\n", master.Server(auth.Gateway))
		for access := auth.ReadOnly; access <= auth.Admin; access++ {
			fmt.Fprintf(w, "  %s\t%s clients\n", master.Client(access.String()), access)
		}
		fmt.Fprintf(w, "Keep %s itself off the servers. \"cascade token\" and \"cascade cert\" need it.\n", *master)
		if !reach.Limited() {
			fmt.Fprintln(w, `The keys of nodes and gateways can sign for any host. To limit them, give "cascade cert renew" --node-hosts and --gateway-hosts.`)
		}
		return w.Flush()
	}
	return cmd
}
