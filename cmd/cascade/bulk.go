package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/admin/backup"
)

const linesHelp = `

Each line is one row, such as {"key":"{u42}:profile","value":"ada"}. Bytes that are
not UTF-8 go in "key_base64" or "value_base64". A row that expires has
"expires_at_ms", in milliseconds since 1970.`

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write every row as JSON Lines",
		Long: `Write every row to a new file, or to standard output. Each shard is taken at one
position. A secure cluster needs the admin token.` + linesHelp,
		Args: cobra.MaximumNArgs(1),
	}
	resume := cmd.Flags().Bool("resume", false, "keep the shards that an earlier run wrote for FILE")
	cmd.RunE = newClusterFlag(cmd).withBulk(func(cmd *cobra.Command, cluster *backup.Cluster, args []string) (_ string, err error) {
		var m *backup.Manifest
		switch {
		case namesFile(args):
			m, err = cluster.ExportFile(cmd.Context(), args[0], *resume)
		case *resume:
			err = errors.New("only an export to a FILE can resume")
		default:
			m, err = cluster.Export(cmd.Context(), cmd.OutOrStdout())
		}
		if err != nil {
			return "", err
		}
		return "exported " + m.String() + describeStart(m, *resume), nil
	})
	return cmd
}

func namesFile(args []string) bool { return len(args) > 0 && args[0] != "-" }

// describeStart says how old the shards may be that a resumed run kept.
func describeStart(m *backup.Manifest, resumed bool) string {
	if !resumed {
		return ""
	}
	return ", with every write from before " + m.Started.Format(time.RFC3339) + ","
}

func describeLoaded(done backup.Loaded) string {
	text := fmt.Sprintf("%d rows", done.Rows)
	if done.Expired > 0 {
		text += fmt.Sprintf(" (%d had expired already, and left no key)", done.Expired)
	}
	if done.Kept > 0 {
		text += fmt.Sprintf(" (%d keys existed by then, and were left as they were)", done.Kept)
	}
	return text
}

// withBulk makes a command's RunE out of a job that moves many rows and says what it
// did. That and its progress go to standard error, since rows may be on the output.
func (f *clusterFlag) withBulk(job func(*cobra.Command, *backup.Cluster, []string) (string, error)) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		router, err := f.router(cmd.Context())
		if err != nil {
			return err
		}
		defer router.Close()
		began := time.Now()
		did, err := job(cmd, backup.New(router, cmd.ErrOrStderr()), args)
		if errors.Is(err, context.Canceled) && cmd.Context().Err() != nil {
			return errors.New(strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted"))
		}
		if err == nil && did != "" { // The archiver's time would read as that of its stop.
			fmt.Fprintf(cmd.ErrOrStderr(), "%s in %.1f s\n", did, time.Since(began).Seconds())
		}
		return err
	}
}
