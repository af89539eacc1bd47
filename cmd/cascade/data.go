package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
)

func newDataCommands() []*cobra.Command {
	commands := []*cobra.Command{newGetCommand(), newPutCommand(), newDelCommand(), newScanCommand(), newWatchCommand()}
	for _, cmd := range commands {
		addDatabaseFlag(cmd, "the `number` of the database")
		for _, name := range []string{"if-version", "id", "ttl", "after", "max-age", "local", "from", "limit", "shard"} {
			if flag := cmd.Flags().Lookup(name); flag != nil {
				flag.Value, flag.DefValue = &soleValue{Value: flag.Value}, "" // Each default is zero, which the help leaves out.
			}
		}
	}
	return commands
}

// soleValue is a flag that a second value would otherwise cancel without a word.
type soleValue struct {
	pflag.Value
	given bool
}

func (v *soleValue) Set(text string) error {
	before := v.String()
	err := v.Value.Set(text)
	if err == nil && v.given && v.String() != before {
		return errors.New("it was already given another value")
	}
	v.given = true
	return err
}

// readFlags are the flags of the read rule.
type readFlags struct {
	after  uint64
	maxAge time.Duration
	local  string
}

func newReadFlags(cmd *cobra.Command) *readFlags {
	f := new(readFlags)
	cmd.Flags().Uint64Var(&f.after, "after", 0, "the least position that the read may reflect")
	cmd.Flags().DurationVar(&f.maxAge, "max-age", 0, "how stale the answer may be, up to 5s (default 0, which is linearizable)")
	cmd.Flags().StringVar(&f.local, "local", "", "read only this `node`'s own copy, with no retry")
	return f
}

// options leaves the session out, because it would cap the age at that of the process.
func (f *readFlags) options() []cascade.ReadOption {
	return []cascade.ReadOption{
		cascade.NoSession(), cascade.After(cascade.Position(f.after)), cascade.MaxAge(f.maxAge), cascade.Local(cascade.NodeID(f.local)),
	}
}

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value",
		Long: `Print a key's value. A pipe or file gets exactly its bytes. A terminal gets a
line, in quotes and with escapes if the value is not plain text.

A hash, a set or a sorted set gets a line for each member, in no order. Its value
or score follows a tab. Over 1,000 members are read in pages, at several positions.

Exits with 2 if the key is absent.`,
		Example: "  cascade get '{u42}:profile'\n  cascade get -v --max-age 5s --local n4 greeting",
		Args:    cobra.ExactArgs(1),
	}
	read := newReadFlags(cmd)
	verbose := cmd.Flags().BoolP("verbose", "v", false, "also print the shard, position and version, to stderr")
	cmd.RunE = newClusterFlag(cmd).withClient(func(cmd *cobra.Command, client *cascade.Client, args []string) error {
		item, err := client.Type(cmd.Context(), args[0], read.options()...)
		if err != nil {
			return err
		}
		if *verbose {
			fmt.Fprintf(cmd.ErrOrStderr(), "shard %d position %d version %d from %s%s\n",
				item.Shard, item.Position, item.Version, item.Node, expiryNote(item.ExpiresAt))
		}
		if !item.Exists() {
			return fmt.Errorf("%w: %q", errAbsent, args[0])
		}
		if item.Type != cascade.TypeString {
			return listMembers(cmd.OutOrStdout(), "", item.Type, client.Members(cmd.Context(), item.Key, read.options()...))
		}
		return printValue(cmd.OutOrStdout(), item.Value)
	})
	return cmd
}

const writeExitCodes = `

Exits with 3 if the condition failed, and with 4 if the write may or may not
have happened: repeat it with the same --id to find out.`

// newWriteFlags returns a function that gives the options, once the flags are parsed.
func newWriteFlags(cmd *cobra.Command) func() []cascade.WriteOption {
	version := cmd.Flags().Uint64("if-version", 0, "write only if the key has this version; 0 means that it must be absent")
	id := cmd.Flags().String("id", "", "a name for this write, which makes it safe to repeat for two minutes")
	return func() (opts []cascade.WriteOption) {
		if cmd.Flags().Changed("if-version") {
			opts = append(opts, cascade.IfVersion(cascade.Position(*version)))
		}
		if cmd.Flags().Changed("id") {
			opts = append(opts, cascade.RequestID(*id))
		}
		return opts
	}
}

func newPutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Store a value",
		Long:    `Store a value, and print the write's shard and position. If VALUE is "-", it is` + "\nread from standard input." + writeExitCodes,
		Example: "  cascade put greeting hello\n  cascade put --ttl 1h '{u42}:avatar' - < avatar.png",
		Args:    cobra.ExactArgs(2),
	}
	options := newWriteFlags(cmd)
	ttl := cmd.Flags().Duration("ttl", 0, "delete the key after this long")
	cmd.RunE = newClusterFlag(cmd).withClient(func(cmd *cobra.Command, client *cascade.Client, args []string) error {
		opts := options()
		if cmd.Flags().Changed("ttl") {
			if *ttl <= 0 {
				return errors.New("--ttl must be above zero")
			}
			opts = append(opts, cascade.TTL(*ttl))
		}
		value, err := valueOf(cmd.Context(), args[1], cmd.InOrStdin())
		if err != nil {
			return err
		}
		written, err := client.Put(cmd.Context(), args[0], value, opts...)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "OK shard %d position %d\n", written.Shard, written.Position)
		return err
	})
	return cmd
}

func valueOf(ctx context.Context, arg string, stdin io.Reader) ([]byte, error) {
	if arg != "-" {
		return []byte(arg), nil
	}
	var value []byte
	read := make(chan error, 1)
	go func() { // Nothing can interrupt the read, so after a signal it ends with the process.
		var err error
		value, err = readValue(stdin)
		read <- err
	}()
	select {
	case err := <-read:
		return value, err
	case <-ctx.Done():
		return nil, errors.New("stopped while reading standard input, and nothing was written")
	}
}

func readValue(stdin io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(stdin, shard.MaxValueBytes+1))
	if len(value) > shard.MaxValueBytes {
		return nil, fmt.Errorf("%w standard input has more than the %d bytes that a value may have", cascade.ErrTooLarge, shard.MaxValueBytes)
	}
	return value, err
}

func newDelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "del KEY",
		Short:   "Delete a key, or every key with a tag",
		Long:    "Delete a key, and print the write's shard and position. An absent key is no error." + writeExitCodes,
		Example: "  cascade del greeting\n  cascade del --tag u42",
		Args:    cobra.ExactArgs(1),
	}
	options := newWriteFlags(cmd)
	tag := cmd.Flags().Bool("tag", false, "take KEY as a tag, without braces, and delete every key that has it")
	cmd.RunE = newClusterFlag(cmd).withClient(func(cmd *cobra.Command, client *cascade.Client, args []string) error {
		op := cascade.DeleteOp
		if *tag {
			op = cascade.DeleteTagOp
		}
		written, err := client.Batch(cmd.Context(), op(args[0], options()...))
		if err != nil {
			return err
		}
		note := ""
		if len(written.Results) == 1 && written.Results[0] == 0 {
			note = " (the key was absent)"
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "OK shard %d position %d%s\n", written.Shard, written.Position, note)
		return err
	})
	return cmd
}
