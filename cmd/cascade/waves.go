package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/waves"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func newWavesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waves",
		Short: "Print the hosts that are safe to restart together",
		Long: `Print waves of hosts for a rolling restart. The command itself restarts nothing.

Roles move as nodes stop, so only the first wave is safe. With --next, the command waits
until the last wave is back, and prints the next one with a host on each line. It prints
nothing once every node has restarted. The file keeps the progress of one rolling restart.`,
		Example: "  cascade waves\n  cascade waves --next upgrade.json",
		Args:    cobra.NoArgs,
	}
	cluster := newClusterFlag(cmd)
	file := cmd.Flags().String("next", "", "print only the next wave, and keep the progress in this `file`")
	patience := cmd.Flags().Duration("wait", 5*time.Minute, "with --next, how long to wait until a wave is safe")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *file == "" && cmd.Flags().Changed("next") {
			return errors.New("--next needs the name of a file")
		}
		deadline := time.Now().Add(*patience)
		router, err := cluster.surveyRouter(cmd.Context())
		for *file != "" && errors.Is(err, cascade.ErrUnavailable) && time.Now().Before(deadline) && clock.Sleep(cmd.Context(), wavePoll) == nil {
			router, err = cluster.surveyRouter(cmd.Context()) // The last wave may have held every node in --addr.
		}
		if err != nil {
			return err
		}
		defer router.Close()
		if *file == "" {
			return printForecast(cmd, router)
		}
		return printNextWave(cmd, router, *file, deadline)
	}
	return cmd
}

// askPulses gathers a few kilobytes from each node, however many shards it holds.
func askPulses(ctx context.Context, router *route.Router) *survey.Survey {
	s, _ := survey.Pulses(ctx, router, nil)
	return s
}

func printForecast(cmd *cobra.Command, router *route.Router) error {
	all, err := new(waves.Rollout).Advance(survey.WithControlStore(cmd.Context(), router, askPulses))
	if err != nil {
		return fmt.Errorf("no host is safe to restart: %w", err)
	}
	for i, wave := range all {
		fmt.Fprintf(cmd.OutOrStdout(), "Wave %d: %s\n", i+1, strings.Join(wave, " "))
	}
	fmt.Fprintln(cmd.OutOrStdout(), "The later waves will change as roles move. Get each in its turn with --next FILE.")
	return nil
}

func printNextWave(cmd *cobra.Command, router *route.Router, file string, deadline time.Time) error {
	rollout, err := waves.Load(file, router.Layout().Cluster)
	if err != nil {
		return err
	}
	for told := time.Now(); ; {
		left, obstacle := rollout.Advance(survey.WithControlStore(cmd.Context(), router, askPulses))
		switch {
		case obstacle == nil:
			if err := rollout.Save(file); err != nil {
				return err
			} else if left == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Every node has restarted since %s was begun.\n", file)
				return nil
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), strings.Join(left[0], "\n"))
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("no host is safe to restart: %w", obstacle)
		case time.Since(told) > waveNotice:
			told = time.Now()
			fmt.Fprintln(cmd.ErrOrStderr(), "Waiting:", obstacle)
		}
		if err := clock.Sleep(cmd.Context(), wavePoll); err != nil {
			return err
		}
	}
}
