package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/migrate"
	"github.com/cascade-kv/cascade/internal/net/route"
)

const cascadeScheme = "cascade://"

// cascadeSeeds returns the addresses of a source that is another Cascade.
func (s *redisSource) cascadeSeeds() (_ string, isCascade bool) {
	seeds, isCascade := strings.CutPrefix(s.from, cascadeScheme)
	return strings.TrimSuffix(seeds, "/"), isCascade
}

func (s *redisSource) checkCascade(cmd *cobra.Command) error {
	seeds, isCascade := s.cascadeSeeds()
	if !isCascade {
		if cmd.Flags().Changed("from-credentials") {
			return errors.New("--from-credentials needs a URL that starts with " + cascadeScheme)
		}
		return nil
	}
	for _, flag := range []string{"database", "into", "from-sentinel", "from-is-primary"} {
		if cmd.Flags().Changed(flag) {
			return fmt.Errorf("--%s is only for a Redis; all of a Cascade is copied, with its databases", flag)
		}
	}
	for seed := range strings.SplitSeq(seeds, ",") {
		if !addressPattern.MatchString(seed) {
			return errors.New("the URL of a Cascade is " + cascadeScheme + "HOST:PORT, or has several of those with commas; its token goes in --from-credentials")
		}
	}
	return exists("--from-credentials", s.credentials)
}

func (s *redisSource) copyCascade(cmd *cobra.Command, seeds string, target *backup.Cluster, o migrate.Options) (string, error) {
	from := clusterFlag{addr: seeds, credentials: s.credentials}
	router, err := from.router(cmd.Context())
	if err != nil {
		return "", fmt.Errorf("the source: %w", err)
	}
	defer router.Close()
	source := migrate.Cascade{
		Cluster: backup.New(router, cmd.ErrOrStderr()),
		Dial:    func(ctx context.Context) (*cascade.Client, error) { return from.dialAgain(ctx, router, 0) },
	}
	return describeMigration(migrate.FromCascade(cmd.Context(), source, target, s.follow, o))
}

// dialAgain returns a new client of a router's cluster, for a long job.
func (f *clusterFlag) dialAgain(ctx context.Context, router *route.Router, database cascade.Database) (*cascade.Client, error) {
	seeds := f.seeds()
	for _, node := range router.Layout().Nodes { // Those of the command line may have gone by now.
		if !router.UsesGateways() {
			seeds += "," + node.Addr
		}
	}
	return cascade.Dial(ctx, seeds, cascade.Options{Credentials: f.credentials, Timeout: route.MaxWriteTimeout, Database: database})
}
