package main

import (
	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// withStore completes a command that talks to the control store alone.
func withStore(cmd *cobra.Command, run func(cmd *cobra.Command, store *control.Client, o control.Options, args []string) error) *cobra.Command {
	var o control.Options
	var credentials string
	cmd.Flags().StringSliceVar(&o.Endpoints, "control", []string{control.DefaultListen}, controlHelp)
	credentialsFlag(cmd, &credentials)
	needsNodesCredentials(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if o.Credentials, err = auth.Load(credentials); err != nil {
			return err
		}
		store, err := control.Dial(o)
		if err != nil {
			return err
		}
		defer store.Close()
		return run(cmd, store, o, args)
	}
	return cmd
}
