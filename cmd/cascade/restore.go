package main

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

type restoreFlags struct {
	destinationFlags
	at, tag            string
	check, dryRun, yes bool
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DEST",
		Short: "Restore a backup into an empty cluster of any size, or one tag into a live one",
		Long: `Check every file of a backup, and then store its rows in an empty cluster, which
may have any number of nodes and shards. Expiry times are kept. Versions are new.
An archive from "backup --follow" is restored to --at, or else to its end.

With --tag, make that tag's keys in a live cluster what they were then. It first
lists what it would change, and at a terminal asks before it does.` + destinationHelp,
		Args: cobra.ExactArgs(1),
	}
	var f restoreFlags
	f.add(cmd, "go on with an unfinished restore of this backup")
	cmd.Flags().BoolVar(&f.check, "check", false, "only check the backup, which needs no cluster")
	cmd.Flags().StringVar(&f.at, "at", "", "the `time` to restore to, in RFC 3339 or Unix seconds")
	cmd.Flags().StringVar(&f.tag, "tag", "", "restore only this `tag`, given without braces")
	addDatabaseFlag(cmd, "restore only the database with this `number`, as --tag does for a tag")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "with --tag or --database, only list what would change")
	cmd.Flags().BoolVar(&f.yes, "yes", false, "with --tag or --database, do not ask at a terminal")
	cmd.MarkFlagsMutuallyExclusive("check", "tag", "database", "begin", "group")
	restore := newClusterFlag(cmd).withBulk(f.run)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if f.dryRun && !restoresPart(cmd) {
			return errors.New("--dry-run needs --tag or --database; --check reads a whole backup and changes nothing")
		}
		if !f.check {
			return restore(cmd, args)
		}
		from, err := f.origin(cmd, args[0])
		if err != nil {
			return err
		}
		verdict, err := backup.Check(cmd.Context(), from, cmd.ErrOrStderr())
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), verdict)
		}
		return err
	}
	return cmd
}

func (f *restoreFlags) origin(cmd *cobra.Command, place string) (from backup.Origin, err error) {
	if cmd.Flags().Changed("at") {
		if from.At, err = parseMoment(f.at); err != nil {
			return from, err
		}
	}
	from.Store, err = f.open(cmd, place, depot.ToRead)
	return from, err
}

func parseMoment(text string) (time.Time, error) {
	const lastSecond = 1e10 // In the year 2286.
	seconds, err := strconv.ParseFloat(text, 64)
	switch {
	case err == nil && seconds > lastSecond:
		return time.Time{}, fmt.Errorf("--at %s is too large for Unix seconds; if it is in milliseconds, divide it by 1000", text)
	case err == nil && seconds >= 0:
		return time.UnixMicro(int64(math.Round(seconds * 1e6))), nil
	}
	at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1)))
	if err != nil || at.Unix() < 0 {
		return at, fmt.Errorf("--at %q is neither Unix seconds nor an RFC 3339 time with its zone, such as 2027-01-08T14:30:00Z", text)
	}
	return at, nil
}

func (f *restoreFlags) run(cmd *cobra.Command, cluster *backup.Cluster, args []string) (string, error) {
	from, err := f.origin(cmd, args[0])
	var done backup.Loaded
	switch {
	case err != nil:
	case restoresPart(cmd):
		return f.restoreTag(cmd, cluster, from)
	case f.begin:
		if err = cluster.BeginRestore(cmd.Context(), from, f.resume); err == nil {
			printGroups(cmd, cluster)
		}
		return "began the restore", err
	case cmd.Flags().Changed("group"):
		done, err = cluster.RestoreGroup(cmd.Context(), from, placement.GroupID(f.group))
	default:
		done, err = cluster.Restore(cmd.Context(), from, f.resume)
	}
	return "restored " + describeLoaded(done), err
}

func restoresPart(cmd *cobra.Command) bool {
	return cmd.Flags().Changed("tag") || cmd.Flags().Changed("database")
}

func (f *restoreFlags) plan(cmd *cobra.Command, cluster *backup.Cluster, from backup.Origin) (_ *backup.TagPlan, part string, _ error) {
	if cmd.Flags().Changed("database") {
		plan, err := cluster.PlanDatabase(cmd.Context(), from, databaseOf(cmd))
		return plan, fmt.Sprint("database ", databaseOf(cmd)), err
	}
	plan, err := cluster.PlanTag(cmd.Context(), from, f.tag)
	return plan, "the tag " + printable(f.tag), err
}

func (f *restoreFlags) restoreTag(cmd *cobra.Command, cluster *backup.Cluster, from backup.Origin) (string, error) {
	plan, part, err := f.plan(cmd, cluster, from)
	if err != nil {
		return "", err
	}
	list := func(verb string, keys []string) int {
		for _, key := range keys {
			fmt.Fprintf(cmd.OutOrStdout(), "%-7s %s\n", verb, printable(string(shard.NameOf([]byte(key)))))
		}
		return len(keys)
	}
	added, replaced, deleted := list("add", plan.Added), list("replace", plan.Replaced), list("delete", plan.Deleted)
	input, isFile := cmd.InOrStdin().(*os.File)
	asks := isFile && !f.yes && term.IsTerminal(int(input.Fd()))
	mood := "will"
	if asks || f.dryRun {
		mood = "would"
	}
	fmt.Fprintf(cmd.OutOrStdout(), "This %s add %d keys, replace %d and delete %d, and leave %d as they are.\n", mood, added, replaced, deleted, plan.Unchanged)
	if f.dryRun || added+replaced+deleted == 0 {
		return "changed nothing", nil
	}
	if asks && !confirm(cmd) {
		return "", errors.New("nothing was changed")
	}
	if err := plan.Apply(cmd.Context()); err != nil {
		return "", err
	}
	return "restored " + part, nil
}

func confirm(cmd *cobra.Command) bool {
	fmt.Fprint(cmd.ErrOrStderr(), "Go ahead? [y/N] ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case said := <-answer:
		return said == "y" || said == "yes"
	case <-cmd.Context().Done():
		return false
	}
}
