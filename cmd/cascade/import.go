package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/admin/backup"
)

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Store rows from JSON Lines, or copy a Redis, a Valkey or another Cascade",
		Long: `Store the rows in a file, or from standard input. The last line for a key wins. A
bad line stops the import, with every line before it stored and none after it.
With --from-line and a pipe, one that continues a key of another type fails it only at the end.` + linesHelp + fromHelp,
		Args: cobra.ArbitraryArgs, // recognizeImport counts them.
	}
	first := cmd.Flags().Int64("from-line", 1, "the `line` to start at, to go on with an earlier run")
	target, source := newClusterFlag(cmd), newRedisSource(cmd)
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return cmd.Parent().FlagErrorFunc()(cmd, withoutValue(err))
	})
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		return cmp.Or(source.check(cmd, args), recognizeImport(target, source, args))
	}
	cmd.RunE = target.withBulk(func(cmd *cobra.Command, cluster *backup.Cluster, args []string) (string, error) {
		if err := cluster.Router().CheckLevel(); err != nil {
			return "", err
		}
		if source.from != "" {
			return source.copy(cmd, target, cluster)
		}
		if *first < 1 {
			return "", errors.New("--from-line must be 1 or more")
		}
		input := io.NopCloser(cmd.InOrStdin())
		if namesFile(args) {
			var err error
			if input, err = os.Open(args[0]); err != nil {
				return "", err
			}
		}
		defer input.Close()
		if err := cluster.AwaitStrays(cmd.Context()); err != nil {
			return "", err
		}
		run := cluster.Import
		if cmd.Flags().Changed("from-line") {
			run = cluster.ImportAgain
		}
		done, err := run(cmd.Context(), input, backup.Line(*first))
		if err != nil && done.Rows > 0 {
			err = fmt.Errorf("%w\nEvery line through %d is stored. To go on, run it again with --from-line %d", err, done.Through, done.Through+1)
		}
		return "imported " + describeLoaded(done), err
	})
	return cmd
}
