package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// termsFlags are those of `token add` that say more than the access.
type termsFlags struct {
	database         databaseFlag
	prefix, channels string
	feeds            bool
	writes           int
}

func (f *termsFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(&f.database, "database", "confine it to the database with this `number`, in which its connections start")
	flags.StringVar(&f.prefix, "prefix", "", "confine it to the keys and channels that start with this `text`")
	flags.StringVar(&f.channels, "channels", "", "give a confined token the channels that start with this `text` instead")
	// With --feeds a token can follow changes. It is off because a feed shows values that have since been deleted.
	// Turn it on for a service that watches keys or copies a cluster. See journal/services-apart.md.
	flags.BoolVar(&f.feeds, "feeds", false, "let it read feeds, which show deleted values; unless it is confined, also all changes and rows")
	flags.IntVar(&f.writes, "writes-per-second", 0, "let it write this `many` keys a second at each server (default: no limit)")
}

func (f *termsFlags) terms(cmd *cobra.Command, access auth.Access) (t auth.Terms, _ error) {
	given := cmd.Flags().Changed
	confined := given("database") || given("prefix")
	switch {
	case given("prefix") && f.prefix == "": // It may be a variable that is not set.
		return t, errors.New("--prefix is empty, and so would confine nothing")
	case given("channels") && !confined:
		return t, errors.New("--channels needs --database or --prefix")
	case given("writes-per-second") && f.writes < 1:
		return t, errors.New("--writes-per-second must be 1 or more")
	}
	if confined {
		t.Within = &shard.Confinement{Database: shard.Database(f.database), Prefix: f.prefix}
	}
	if given("channels") {
		t.Within.Channels = &f.channels
	} else if given("prefix") {
		t.Within.Channels = &f.prefix
	}
	switch {
	case access == auth.Admin:
	case f.feeds:
		t.Feeds = auth.AllFeeds
	default:
		t.Feeds = auth.NoFeeds
	}
	t.WritesPerSecond = f.writes
	return t, nil
}
