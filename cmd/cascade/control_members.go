package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
)

// memberChange changes the members, given a command's arguments.
type memberChange func(cmd *cobra.Command, store *control.Client, args []string) error

func newMembersCommand() *cobra.Command {
	list := membersCommand("members", "List, add, replace or remove members of the control store", 0, nil)
	list.Long = `List the members of the control store, or change them.

A member that lost its disk needs no command: start it as before, and it catches
up before it votes.`
	list.AddCommand(
		membersCommand("list", "List the members", 0, nil),
		membersCommand("add NAME=HOST:PORT", "Let a new member join at this peer address", 1, func(cmd *cobra.Command, store *control.Client, args []string) error {
			name, peer, _ := strings.Cut(args[0], "=")
			return store.Invite(cmd.Context(), name, peer)
		}),
		membersCommand("replace OLD NAME=HOST:PORT", "Remove a member, and let another join", 2, func(cmd *cobra.Command, store *control.Client, args []string) error {
			name, peer, _ := strings.Cut(args[1], "=")
			return store.Replace(cmd.Context(), args[0], name, peer)
		}),
		membersCommand("remove NAME", "Remove a member for good", 1, func(cmd *cobra.Command, store *control.Client, args []string) error {
			return store.Remove(cmd.Context(), args[0])
		}),
	)
	return list
}

// membersCommand makes a change, if there is one, and then lists the members.
func membersCommand(use, short string, args int, change memberChange) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args)}
	return withStore(cmd, func(cmd *cobra.Command, store *control.Client, _ control.Options, args []string) error {
		if change != nil {
			if err := change(cmd, store, args); err != nil {
				return err
			}
		}
		members, err := store.Probe(cmd.Context())
		if err != nil && change != nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Done, but the members cannot be listed just now:", err)
			return nil
		}
		if err != nil {
			return err
		}
		if err := printMembers(cmd, members); err != nil || change != nil {
			return err
		}
		return store.CheckOwnName(cmd.Context(), members)
	})
}

func printMembers(cmd *cobra.Command, members []control.MemberInfo) error {
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "NAME\tPEER\tLISTEN\tSTATE\tRUNNING")
	var all []string
	for _, m := range members {
		running := "no"
		if all = append(all, m.Name+"="+m.Peer); m.Answers {
			running = "yes"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", m.Name, m.Peer, cmp.Or(m.Listen, "-"), m.State, running)
	}
	fmt.Fprintf(w, "\nStart every member with --members %s\n", strings.Join(all, ","))
	return w.Flush()
}
