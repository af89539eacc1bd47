package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/migrate"
	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

const fromHelp = `

With --from, copy another Cascade, or a Redis or Valkey: a server, its cluster or an
RDB file. Every key is read back and compared. One that Cascade cannot hold is named
on standard output, and makes the exit code 1.

  cascade import --from dump.rdb
  cascade import --from redis://10.0.0.5:6379 --from-is-primary --follow
  cascade import --from cascade://10.0.0.5:7016 --follow

A Redis server cannot tell that another has taken its place. So unless it is part of a
cluster, name its Sentinels, or vouch for it with --from-is-primary.

To cut over with --follow, stop the source's writers and then interrupt the import.
It takes the last changes, checks them and that the source is still the primary, and exits.`

// redisSource is the flags of an import from Redis.
type redisSource struct {
	from, ca, certificate, key string
	credentials                string
	sentinels                  []string
	follow, isPrimary          bool
	database                   uint32
	into                       databaseFlag
}

func newRedisSource(cmd *cobra.Command) *redisSource {
	s, flags := new(redisSource), cmd.Flags()
	flags.StringVar(&s.from, "from", "", "an RDB file, cascade://HOST:PORT, or the `URL` redis[s]://[USER:PASSWORD@]HOST:PORT; $REDISCLI_AUTH may give the password")
	flags.StringVar(&s.credentials, "from-credentials", "", "`folder` with the credentials for a Cascade that is the source: the admin's, or a token with --feeds")
	flags.BoolVar(&s.follow, "follow", false, "go on with the server's changes until interrupted")
	flags.Uint32Var(&s.database, "database", 0, "the `number` of the source's database (default the URL's, or 0)")
	flags.Var(&s.into, "into", "the `number` of the database of Cascade that gets its keys")
	flags.StringArrayVar(&s.sentinels, "from-sentinel", nil, "the `URL` of a Sentinel that watches the server, once for each, or none; $CASCADE_SENTINEL_AUTH may give the password")
	flags.BoolVar(&s.isPrimary, "from-is-primary", false, "your word that the programs write to this source, and that no other server has taken its place")
	flags.StringVar(&s.ca, "from-ca", "", "`file` with the authority of the server's certificate (default the system's)")
	flags.StringVar(&s.certificate, "from-cert", "", "`file` with a certificate to show the server")
	flags.StringVar(&s.key, "from-key", "", "`file` with that certificate's key")
	cmd.MarkFlagsRequiredTogether("from-cert", "from-key")
	return s
}

func (s *redisSource) live() bool { return strings.Contains(s.from, "://") }

func (s *redisSource) check(cmd *cobra.Command, args []string) error {
	switch flags := cmd.Flags(); {
	case s.from == "" && (flags.Changed("from") || flags.Changed("database") || flags.Changed("into")):
		return errors.New("--from must name an RDB file or a server's URL")
	case s.from != "" && (len(args) > 0 || flags.Changed("from-line")):
		return errors.New("--from takes no file of JSON Lines, and no --from-line")
	case s.follow && !s.live():
		return errors.New("--follow needs --from with a server's URL")
	case (len(s.sentinels) > 0 || s.isPrimary) && !s.live():
		return errors.New("--from-sentinel and --from-is-primary need --from with a server's URL")
	case s.ca+s.certificate != "" && !strings.HasPrefix(s.from, "rediss://"):
		return errors.New("--from-ca and --from-cert need a URL that starts with rediss")
	}
	return s.checkCascade(cmd)
}

// options say how the keys reach the cluster.
func (s *redisSource) options(cmd *cobra.Command, target *clusterFlag, cluster *backup.Cluster) migrate.Options {
	ctx, router := cmd.Context(), cluster.Router()
	awaitStrays := sync.OnceValue(func() error { return cluster.AwaitStrays(context.WithoutCancel(ctx)) })
	go awaitStrays() //nolint:errcheck // The first commit gets the error.
	return migrate.Options{
		Shards: cluster.Shards(), Level: cluster.Router().Layout().Level,
		Database: rdb.Database(s.database), Into: shard.Database(s.into), Progress: cmd.ErrOrStderr(), Keys: cmd.OutOrStdout(),
		Commit: func(ctx context.Context, ops []shard.Op) (shard.Outcome, shard.Position, error) {
			if err := awaitStrays(); err != nil {
				return shard.Outcome{}, 0, err
			}
			return cluster.Commit(ctx, ops)
		},
		Dial: func(ctx context.Context) (*cascade.Client, error) {
			return target.dialAgain(ctx, router, cascade.Database(s.into))
		},
		AskTime: cluster.AskTime,
		Now:     func() shard.WallTime { return cmp.Or(router.TimeOfDay(0), clock.Wall()) },
	}
}

func (s *redisSource) copy(cmd *cobra.Command, target *clusterFlag, cluster *backup.Cluster) (string, error) {
	ctx := cmd.Context()
	o := s.options(cmd, target, cluster)
	if seeds, isCascade := s.cascadeSeeds(); isCascade {
		return s.copyCascade(cmd, seeds, cluster, o)
	}
	if !s.live() {
		return describeMigration(migrate.FromFile(ctx, s.from, o))
	}
	server, database, err := migrate.ParseURL(s.from)
	if err != nil {
		return "", err
	}
	if !cmd.Flags().Changed("database") {
		o.Database = database
	} else if database != 0 && database != o.Database {
		return "", errors.New("the URL and --database name different databases")
	}
	server.Password = cmp.Or(server.Password, os.Getenv("REDISCLI_AUTH"))
	if err := s.loadCertificates(server.TLS); err != nil {
		return "", err
	}
	said, err := s.assurance()
	if err != nil {
		return "", fmt.Errorf("--from-sentinel: %w", err)
	}
	return describeMigration(migrate.FromServer(ctx, server, said, s.follow, o))
}

func (s *redisSource) assurance() (migrate.Assurance, error) {
	said := migrate.Assurance{NoSentinels: slices.Equal(s.sentinels, []string{"none"}), IsPrimary: s.isPrimary}
	if said.NoSentinels {
		return said, nil
	}
	for _, url := range s.sentinels {
		server, _, err := migrate.ParseURL(url)
		if err == nil && server.TLS != nil {
			err = s.loadCertificates(server.TLS)
		}
		if err != nil {
			return said, err
		}
		server.Password = cmp.Or(server.Password, os.Getenv("CASCADE_SENTINEL_AUTH"))
		said.Sentinels = append(said.Sentinels, server)
	}
	return said, nil
}

func (s *redisSource) loadCertificates(config *tls.Config) error {
	if s.ca != "" {
		authority, err := textfile.Read(s.ca)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(authority) {
			return cmp.Or(err, fmt.Errorf("%s holds no certificate in PEM", s.ca))
		}
	}
	if s.certificate == "" {
		return nil
	}
	certificate, certificateErr := textfile.Read(s.certificate)
	key, keyErr := textfile.Read(s.key)
	pair, err := tls.X509KeyPair(certificate, key)
	config.Certificates = []tls.Certificate{pair}
	return cmp.Or(certificateErr, keyErr, err)
}

func describeMigration(r migrate.Result, err error) (string, error) {
	did := fmt.Sprintf("imported and checked %d keys", r.Keys)
	note := func(count int64, format string) {
		if count > 0 {
			did += fmt.Sprintf(format, count)
		}
	}
	note(r.Expired, " (%d have expired)")
	note(r.Changes, ", and took %d later changes")
	note(r.FunctionLibraries, "; the source's %d function libraries cannot run here")
	note(r.ChangedLate, "; THE SOURCE IS STILL BEING WRITTEN (%d keys during the last check), and its later writes are not copied")
	if err == nil && r.LeftOut > 0 {
		err = fmt.Errorf("%d keys were left out, and are named on standard output; %s", r.LeftOut, did)
	} else if r.LeftOut > 0 {
		err = fmt.Errorf("%w; besides, %d keys were left out, and are named on standard output", err, r.LeftOut)
	}
	return did, err
}
