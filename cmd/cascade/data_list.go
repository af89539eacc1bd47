package main

import (
	"bufio"
	"errors"
	"fmt"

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
		out, listed := bufio.NewWriter(cmd.OutOrStdout()), uint(0)
		for item, err := range client.ScanAll(cmd.Context(), keys, read.options()...) {
			if err != nil {
				return errors.Join(err, out.Flush())
			}
			if key := printable(item.Key); item.Type == cascade.TypeString {
				_, err = fmt.Fprintf(out, "%s\t%s\n", key, printable(string(item.Value)))
			} else {
				err = listMembers(out, key+"\t"+item.Type.String()+"\t", item.Type, client.Members(cmd.Context(), item.Key, read.options()...))
			}
			if listed++; err != nil || listed == *limit {
				break
			}
		}
		return out.Flush()
	})
	return cmd
}

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch {TAG | --shard N}",
		Short: "Print changes as they commit",
		Long: `Print each change under a tag, or in a whole shard, until interrupted. A line
has the position, then "put", "del" or "del-tag", the key, and a put's value.

A change to a collection has lines of "put-member" and "del-member". If they follow
"new-hash", "new-set" or "new-zset", they are all of its members.` + listingHelp,
		Example: "  cascade watch u42\n  cascade watch --shard 7 --after 812",
		Args:    cobra.MaximumNArgs(1),
	}
	id := cmd.Flags().Uint16("shard", 0, "watch this whole shard")
	after := cmd.Flags().Uint64("after", 0, "start just past this position (default: now)")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("shard") == (len(args) == 1) || len(args) == 1 && args[0] == "" {
			return errors.New("give either a tag or --shard")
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
		if !cmd.Flags().Changed("after") {
			if feed.After, err = client.Head(cmd.Context(), feed.Shard); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "watching shard %d after position %d\n", feed.Shard, feed.After)
		for event, err := range client.Watch(cmd.Context(), feed) {
			if err == nil {
				err = printEvent(cmd.OutOrStdout(), event)
			}
			if err != nil && cmd.Context().Err() == nil {
				return err
			}
		}
		return nil
	})
	return cmd
}
