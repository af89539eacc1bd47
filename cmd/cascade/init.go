package main

import (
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

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a cluster's credentials",
		Long: `Make everything that a cluster needs beyond loopback: a certificate authority,
credentials for any number of nodes, control members and gateways, and three clients' tokens.
It needs no host names, prints no secret and never overwrites.`,
		Args: cobra.NoArgs,
	}
	master := masterFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := master.Init(); err != nil {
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
		return w.Flush()
	}
	return cmd
}
