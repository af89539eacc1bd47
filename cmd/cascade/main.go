// Command cascade runs a Cascade cluster, and talks to one.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/sys/logqueue"
)

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for a clean stop. A second one ends the process.
	context.AfterFunc(ctx, stop)
	ctx, release := signal.NotifyContext(ctx, devcluster.Dismissal)
	defer release()

	root := newRootCommand()
	cmd, _, _ := root.Find(os.Args[1:])
	if slices.Contains(servers, cmd.CommandPath()) {
		queue := queueLog(root)
		defer func() { _ = queue.Sync() }()
	}
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "cascade:", err)
		return exitCode(err)
	}
	return 0
}

// servers are the commands that must outlive the reader of their log.
var servers = []string{"cascade node", "cascade control", "cascade up", "cascade gateway"}

// queueLog sees to it that logging neither holds up nor ends the process.
func queueLog(root *cobra.Command) *logqueue.Queue {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Ignoring it would pass on to children.
	queue := logqueue.New(os.Stderr)
	root.SetErr(queue)
	slog.SetDefault(newLogger(root))
	return queue
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "cascade",
		Short: "A sharded key-value store with durable writes and fresh reads from many followers",
		Long: `Cascade is a sharded key-value store. Three nodes fsync each write, and a tree
of followers serves the reads.

Run "cascade dev" to start a cluster on this machine.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, cmd.CommandPath())
	})
	root.AddCommand(newDataCommands()...)
	root.AddCommand(newDrainCommands()...)
	root.AddCommand(
		newStatusCommand(), newLocateCommand(), newTagCommand(), newTopCommand(), newVersionCommand(),
		newDevCommand(), newControlCommand(), newNodeCommand(), newUpCommand(), newGatewayCommand(),
		newInitCommand(), newTokenCommand(), newCertCommand(), newRecoverCommand(), newRebalanceCommand(), newOneRegionCommand(), newRegionsCommand(),
		newHomesCommand(), newLevelCommand(), newWavesCommand(), newBackupCommand(), newRestoreCommand(), newExportCommand(), newImportCommand(), newChangesCommand(),
		newBenchCommand(), newVerifyCommand(),
	)
	explainArguments(root)
	return root
}

// explainArguments adds a command's usage to complaints about its arguments.
func explainArguments(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		explainArguments(sub)
	}
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if check(cmd, args) == nil {
				return nil
			}
			problem := "an argument is missing"
			for n := range args {
				if check(cmd, args[:n]) == nil {
					problem = fmt.Sprintf("unexpected argument %q", args[n])
				}
			}
			return fmt.Errorf("%s; the usage is \"%s\", and --help says more", problem, cmd.UseLine())
		}
	}
}

func newLogger(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}
