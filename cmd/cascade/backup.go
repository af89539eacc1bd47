package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/web"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

const destinationHelp = `

DEST is a folder, or s3://BUCKET/PREFIX. That takes AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL from the environment.
A secure cluster needs the admin token.`

// destinationFlags are those that backup and restore share.
type destinationFlags struct {
	keyFile       string
	begin, resume bool
	group         int
}

func (f *destinationFlags) add(cmd *cobra.Command, resumeHelp string) {
	flags := cmd.Flags()
	flags.BoolVar(&f.resume, "resume", false, resumeHelp)
	flags.StringVar(&f.keyFile, "key-file", "", "`file` with the secret that encrypts the backup")
	flags.BoolVar(&f.begin, "begin", false, "only prepare for runs with --group, after which --resume finishes")
	flags.IntVar(&f.group, "group", 0, "do only the share of the group with this `number`, beside runs for the others")
	cmd.MarkFlagsMutuallyExclusive("begin", "group")
}

func (f *destinationFlags) open(cmd *cobra.Command, place string, intent depot.Intent) (depot.Store, error) {
	store, err := depot.At(place)
	if err != nil {
		return nil, err
	}
	var secret string
	if cmd.Flags().Changed("key-file") {
		text, err := textfile.Read(f.keyFile)
		if failure, named := errors.AsType[*fs.PathError](err); named {
			err = failure.Err // The key itself may have been given in place of its file.
		}
		if secret = strings.TrimSpace(string(text)); err != nil || secret == "" {
			return nil, fmt.Errorf("--key-file: %w", cmp.Or(err, errors.New("the file is empty")))
		}
	}
	return depot.Unlock(cmd.Context(), store, secret, intent)
}

func printGroups(cmd *cobra.Command, cluster *backup.Cluster) {
	fmt.Fprintf(cmd.OutOrStdout(), "%s\n", strings.Join(cluster.DescribeGroups(), "\n"))
	fmt.Fprintln(cmd.ErrOrStderr(), "Now run it with --group for each of these, and then once with --resume.")
}

type backupFlags struct {
	destinationFlags
	follow                bool
	retain                time.Duration
	http, httpCredentials string
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DEST",
		Short: "Copy every shard to a folder or a bucket, once or continuously",
		Long: `Copy every shard to a new place, from followers where there are any. Each shard is
taken at one position, which DEST/manifest.json states, and has every write that was
acknowledged before the backup began.

With --follow, stay in the foreground and keep adding the logs, so that any moment
can be restored. It prints a line that starts with "ready" once it has caught up.
Run it again to go on with the same archive. If the nodes have trimmed their logs
meanwhile, the archive has a gap, whose moments a restore refuses.` + destinationHelp,
		Args: cobra.ExactArgs(1),
	}
	var f backupFlags
	f.add(cmd, "keep the shards that unfinished runs left in DEST")
	cmd.Flags().BoolVar(&f.follow, "follow", false, "keep an archive of every write, at most 10 s behind")
	cmd.Flags().DurationVar(&f.retain, "retain", 0, "with --follow, how far back the archive reaches (default: as it was last set, or 168h)")
	cmd.Flags().StringVar(&f.http, "http", "", "with --follow, serve /metrics, /healthz and /readyz on this `HOST:PORT`")
	cmd.Flags().StringVar(&f.httpCredentials, "http-credentials", "", "the gateways' `folder` of credentials, with which --http takes TLS and tokens; needed beyond loopback")
	cmd.MarkFlagsMutuallyExclusive("begin", "follow")
	cmd.RunE = newClusterFlag(cmd).withBulk(f.run)
	return cmd
}

func (f *backupFlags) run(cmd *cobra.Command, cluster *backup.Cluster, args []string) (string, error) {
	if !f.follow && (cmd.Flags().Changed("retain") || f.http != "") {
		return "", errors.New("--retain and --http need --follow")
	}
	guard, err := f.httpGuard()
	if err != nil {
		return "", err
	}
	store, err := f.open(cmd, args[0], depot.ToWrite)
	var m *backup.Manifest
	switch {
	case err != nil:
	case f.follow:
		return f.keepArchive(cmd, cluster, store, guard)
	case f.begin:
		if _, err = cluster.BeginBackup(cmd.Context(), store, f.resume); err == nil {
			printGroups(cmd, cluster)
		}
		return "began the backup", err
	case cmd.Flags().Changed("group"):
		m, err = cluster.BackupGroup(cmd.Context(), store, placement.GroupID(f.group))
	default:
		m, err = cluster.Backup(cmd.Context(), store, f.resume)
	}
	if err != nil {
		return "", err
	}
	return "backed up " + m.String() + describeStart(m, f.resume), nil
}

// httpGuard returns the credentials of the HTTP port, which only one on loopback may lack.
func (f *backupFlags) httpGuard() (*auth.Credentials, error) {
	if f.http == "" && f.httpCredentials != "" {
		return nil, errors.New("--http-credentials needs --http")
	} else if f.http == "" {
		return nil, nil
	}
	guard, err := auth.LoadServer(f.httpCredentials, auth.Gateway, "", f.http)
	if exposed, ok := errors.AsType[*auth.ExposedError](err); ok {
		exposed.Flag = "--http-credentials"
	}
	return guard, err
}

func (f *backupFlags) keepArchive(cmd *cobra.Command, cluster *backup.Cluster, store depot.Store, guard *auth.Credentials) (_ string, err error) {
	const maxScrapers = 16
	options := backup.FollowOptions{Retention: f.retain, Ready: func() { fmt.Fprintf(cmd.OutOrStdout(), "ready: %s follows the cluster\n", store) }}
	if cmd.Flags().Changed("retain") && f.retain < backup.MinRetention {
		return "", fmt.Errorf("--retain must be at least %v", backup.MinRetention)
	}
	if cmd.Flags().Changed("group") {
		options.Groups = []placement.GroupID{placement.GroupID(f.group)}
	}
	var listener net.Listener
	if f.http != "" {
		if listener, err = net.Listen("tcp", f.http); err != nil {
			return "", fmt.Errorf("cannot listen for HTTP: %w", err)
		}
		defer listener.Close()
	}
	archiver, err := cluster.Follow(cmd.Context(), store, options)
	if err != nil {
		return "", err
	}
	if listener != nil {
		go guard.Watch(cmd.Context(), slog.Default())
		defer web.Serve(listener, web.NewMux(archiver.Unready, archiver.Metrics()...), guard, maxScrapers)()
	}
	if err = archiver.Run(cmd.Context()); err == nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "stopped, and archived every write until the interrupt")
	}
	return "", err
}
