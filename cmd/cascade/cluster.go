package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

// defaultSeeds are the first three nodes of a default dev cluster, so that commands
// still reach it while some are down.
const defaultSeeds = cascade.DefaultAddr + ",127.0.0.1:7020,127.0.0.1:7024"

// clusterFlag is the --addr and --credentials of a command that talks to a cluster.
type clusterFlag struct{ addr, credentials string }

func newClusterFlag(cmd *cobra.Command) *clusterFlag {
	f := new(clusterFlag)
	cmd.Flags().StringVar(&f.addr, "addr", "",
		"any node's HOST:PORT, or several with commas (default $CASCADE_ADDR, or a default dev cluster)")
	credentialsFlag(cmd, &f.credentials)
	return f
}

func credentialsFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "credentials", os.Getenv("CASCADE_CREDENTIALS"), "`folder` with this client's credentials, or set $CASCADE_CREDENTIALS")
}

// needsNodesCredentials corrects the help of a command that calls the control store, which takes no token.
func needsNodesCredentials(cmd *cobra.Command) {
	cmd.Flags().Lookup("credentials").Usage = "`folder` with the nodes' credentials, or set $CASCADE_CREDENTIALS"
}

func (f *clusterFlag) seeds() string {
	return cmp.Or(f.addr, os.Getenv("CASCADE_ADDR"), defaultSeeds)
}

func (f *clusterFlag) explain(err error) error {
	switch {
	case !errors.Is(err, cascade.ErrUnavailable):
		return err
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("UNAVAILABLE no node answered. In a new cluster none does until it has been founded and all of its --nodes have started. "+
			"Start the rest, and check the control store.\n%w", err)
	case f.seeds() == defaultSeeds:
		return fmt.Errorf("%w\nStart a cluster with \"cascade dev\", or name a running node with --addr or CASCADE_ADDR", err)
	}
	return fmt.Errorf("%w\nStart that node, or name a running one with --addr or CASCADE_ADDR", err)
}

// withClient makes a command's RunE out of a function that needs a client.
func (f *clusterFlag) withClient(run func(*cobra.Command, *cascade.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		client, err := cascade.Dial(cmd.Context(), f.seeds(), cascade.Options{Credentials: f.credentials, Database: databaseOf(cmd)})
		if err != nil {
			return f.explain(err)
		}
		defer client.Close()
		return run(cmd, client, args)
	}
}

func (f *clusterFlag) router(ctx context.Context) (*route.Router, error) {
	credentials, err := auth.Load(f.credentials)
	if err != nil {
		return nil, err
	}
	router, err := route.Dial(ctx, route.Seeds(f.seeds()), route.Options{Credentials: credentials, Operator: true})
	return router, f.explain(err)
}

// surveyRouter is router for a command that asks the nodes how they are. They refuse a confined token, which would look like an outage.
func (f *clusterFlag) surveyRouter(ctx context.Context) (*route.Router, error) {
	router, err := f.router(ctx)
	if err == nil && router.Within() != nil {
		router.Close()
		return nil, wire.Refuse(wire.NoPerm, "a confined token cannot see the state of the cluster")
	}
	return router, err
}
