package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/checkpoint"
	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/feed"
)

type changesFlags struct {
	destinationFlags
	checkpoint, archive string
	fromStart           bool
}

func newChangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes",
		Short: "Print every change of the cluster as JSON Lines",
		Long: `Print every committed change, of all shards and databases, until interrupted. Each
shard's changes come in order, and none is missed. A line looks like

  {"shard":7,"position":812,"time_ms":1799580000000,"op":"set","database":0,"key":"a","value":"1"}

With --checkpoint, the same command goes on where the last run ended. After a crash,
the last changes may come again. A line that starts with "ready" on standard error says
that the stream has its place, and has given the present data if that was asked for.`,
		Args: cobra.NoArgs,
	}
	var f changesFlags
	flags := cmd.Flags()
	flags.StringVar(&f.checkpoint, "checkpoint", "", "`file` that keeps the place in every shard")
	flags.BoolVar(&f.fromStart, "from-start", false, "first give the present data, unless the checkpoint exists")
	flags.StringVar(&f.archive, "archive", "", "the `DEST` of \"backup --follow\", for changes that the nodes no longer have")
	flags.StringVar(&f.keyFile, "key-file", "", "`file` with the secret of that archive")
	cmd.RunE = newClusterFlag(cmd).withBulk(f.run)
	return cmd
}

func (f *changesFlags) run(cmd *cobra.Command, cluster *backup.Cluster, _ []string) (_ string, err error) {
	o := backup.StreamOptions{
		FromStart: f.fromStart, Out: cmd.OutOrStdout(),
		Save:  func(*feed.Cursor) error { return nil },
		Ready: func() { fmt.Fprintf(cmd.ErrOrStderr(), "ready: following %d shards\n", cluster.Shards()) },
	}
	switch flags := cmd.Flags(); {
	case flags.Changed("archive"):
		if o.Archive, err = f.open(cmd, f.archive, depot.ToRead); err != nil {
			return "", err
		}
	case flags.Changed("key-file"):
		return "", errors.New("--key-file needs --archive")
	}
	if cmd.Flags().Changed("checkpoint") {
		out, _ := o.Out.(*os.File)
		file, err := checkpoint.Open(f.checkpoint, out)
		if err != nil {
			return "", fmt.Errorf("--checkpoint: %w", err)
		}
		defer file.Close()
		o.From, o.Save = file.Cursor, file.Save
	}
	err = cluster.Stream(cmd.Context(), o)
	if gap, isGap := errors.AsType[*feed.GapError](err); isGap {
		advice := "Start again"
		if gap.Trimmed && o.Archive == nil {
			advice = "Name an archive with --archive, or start again"
		}
		err = fmt.Errorf("%w\n%s with an empty copy, a new checkpoint and --from-start", err, advice)
	}
	return "streamed changes, and stopped", err
}
