package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
)

const listingHelp = `

Fields are separated by tabs. One that is not plain text is put in quotes, with
Go's escapes.`

func newScanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scan PREFIX",
		Short: "List keys and values in order",
		Long: "List the keys that start with PREFIX, which must hold a whole {tag}, and their values.\n" +
			"A collection gets a line for each member: the key, the type, the member, and its value or score." + listingHelp,
		Example: "  cascade scan '{u42}'\n  cascade scan --rev --limit 20 '{u42}:inbox:'",
		Args:    cobra.ExactArgs(1),
	}
	read := newReadFlags(cmd)
	var keys cascade.Range
	cmd.Flags().StringVar(&keys.From, "from", "", "start just past this `key`")
	cmd.Flags().BoolVar(&keys.Reverse, "rev", false, "go from the last key to the first")
	limit := cmd.Flags().Uint("limit", 0, "stop after this many keys (default all)")
	cmd.RunE = newClusterFlag(cmd).withClient(func(cmd *cobra.Command, client *cascade.Client, args []string) error {
		keys.Prefix, keys.Limit = args[0], int(min(*limit, shard.MaxPageRows))
		members := func(ctx context.Context, key string) memberSeq { return client.Members(ctx, key, read.options()...) }
		return listKeys(cmd.Context(), cmd.OutOrStdout(), client.ScanAll(cmd.Context(), keys, read.options()...), *limit, members)
	})
	return cmd
}

type memberSeq = iter.Seq2[cascade.Member, error]

// keysAhead are read while one is printed, so that their collections share the round trips.
const keysAhead = 64

// listKeys prints up to limit keys, or all if that is zero. It stops at the first error.
func listKeys(ctx context.Context, w io.Writer, items iter.Seq2[cascade.Item, error], limit uint, members func(context.Context, string) memberSeq) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type listing struct {
		cascade.Item
		members memberSeq
	}
	listings := func(yield func(listing, error) bool) {
		listed := uint(0)
		for item, err := range items {
			l := listing{Item: item}
			if err == nil && item.Type != cascade.TypeString {
				l.members = readAhead(ctx, members(ctx, item.Key), keysAhead)
			}
			if listed++; !yield(l, err) || listed == limit {
				return
			}
		}
	}
	out := bufio.NewWriter(w)
	for l, err := range readAhead(ctx, listings, keysAhead) {
		switch key := printable(l.Key); {
		case err != nil:
		case l.Type == cascade.TypeString:
			_, err = fmt.Fprintf(out, "%s\t%s\n", key, printable(string(l.Value)))
		default:
			err = listMembers(out, key+"\t"+l.Type.String()+"\t", l.Type, l.members)
		}
		if err != nil {
			return cmp.Or(out.Flush(), err)
		}
	}
	return out.Flush()
}

// readAhead starts a sequence at once, and keeps it up to so many values ahead of its reader, until ctx ends.
func readAhead[T any](ctx context.Context, values iter.Seq2[T, error], ahead int) iter.Seq2[T, error] {
	ready := make(chan T, ahead)
	var failure error // Set before ready is closed.
	go func() {
		defer close(ready)
		for value, err := range values {
			if failure = err; err != nil {
				return
			}
			select {
			case ready <- value:
			case <-ctx.Done():
				failure = ctx.Err()
				return
			}
		}
	}()
	return func(yield func(T, error) bool) {
		for value := range ready {
			if !yield(value, nil) {
				return
			}
		}
		if failure != nil {
			var none T
			yield(none, failure)
		}
	}
}

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch {TAG | --shard N | --database N}",
		Short: "Print changes as they commit",
		Long: `Print each change under a tag, or in a whole shard, until interrupted. A line
has the position, then "put", "del" or "del-tag", the key, and a put's value.
If only the lifetime of a value of over 1 KiB changes, it has "expire" and the new end.
The emptying of a database has "flush" and its number.

A change to a collection has lines of "put-member" and "del-member". If they follow
"new-hash", "new-set" or "new-zset", they are all of its members.` + listingHelp,
		Example: "  cascade watch u42\n  cascade watch --shard 7 --after 812",
		Args:    cobra.MaximumNArgs(1),
	}
	id := cmd.Flags().Uint16("shard", 0, "watch this whole shard")
	after := cmd.Flags().Uint64("after", 0, "start just past this position (default: now)")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		chosen := len(args) + min(int(databaseOf(cmd)), 1)
		if cmd.Flags().Changed("shard") {
			chosen++
		}
		if chosen != 1 || len(args) == 1 && args[0] == "" {
			return errors.New("give either a tag or --shard, or --database with a number above 0")
		}
		return nil
	}
	cmd.RunE = newClusterFlag(cmd).withClient(func(cmd *cobra.Command, client *cascade.Client, args []string) (err error) {
		feed := cascade.Feed{Shard: cascade.ShardID(*id), After: cascade.Position(*after)}
		if len(args) == 1 {
			if feed.Tag = string(shard.Tag([]byte(args[0]))); feed.Tag == "" {
				feed.Tag = args[0]
			}
			feed.Shard = client.ShardOf(feed.Tag)
		}
		if databaseOf(cmd) != 0 {
			feed.Shard = client.ShardOf("")
		}
		if !cmd.Flags().Changed("after") {
			if feed.After, err = client.Head(cmd.Context(), feed.Shard); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "watching shard %d after position %d\n", feed.Shard, feed.After)
		for event, err := range client.Watch(cmd.Context(), feed) {
			if err == nil {
				err = printEvent(cmd.OutOrStdout(), event, databaseOf(cmd))
			}
			if err != nil && cmd.Context().Err() == nil {
				return err
			}
		}
		return nil
	})
	return cmd
}
