package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// newGroupCommand returns a command that only holds others, and refuses an unknown one.
func newGroupCommand(use, short, long string) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Long: long, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}

func newTokenCommand() *cobra.Command {
	cmd := newGroupCommand("token", "Add, list and revoke access tokens",
		`Change the tokens in the folder that "cascade init" made. A change takes effect
within two seconds of the file node/tokens reaching a node, with no restart.`)
	master := masterFlag(cmd)
	remind := func(cmd *cobra.Command, news string, err error) error {
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s Copy %s to every node and gateway.\n", news, filepath.Join(master.Server(auth.Node), auth.HashesFile))
		}
		return err
	}
	var level string
	var given termsFlags
	add := &cobra.Command{
		Use: "add NAME", Short: "Make a token, in a new folder for its client", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			access, err := auth.ParseAccess(level)
			if err != nil {
				return err
			}
			terms, err := given.terms(cmd, access)
			if err != nil {
				return err
			}
			news := fmt.Sprintf("Made a %s token in %s.", access, master.Client(args[0]))
			if text := terms.String(); text != "" {
				news += " It has " + text + "."
			}
			return remind(cmd, news, master.AddToken(args[0], access, terms))
		},
	}
	add.Flags().StringVar(&level, "access", auth.ReadOnly.String(), "read-only, read-write or admin")
	given.add(add)
	cmd.AddCommand(add, &cobra.Command{
		Use: "revoke NAME", Short: "Withdraw a token, from open connections too", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return remind(cmd, "Revoked "+args[0]+".", master.RevokeToken(args[0]))
		},
	}, &cobra.Command{
		Use: "list", Short: "List each token's name, access and terms", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			grants, err := master.Tokens()
			if err != nil {
				return err
			}
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, g := range grants {
				fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("%s\t%s\t%s", g.Name, g.Access, g.Terms)))
			}
			return w.Flush()
		},
	})
	return cmd
}

func newCertCommand() *cobra.Command {
	cmd := newGroupCommand("cert", "Replace certificates and their authority",
		`Change the certificates in the folder that "cascade init" made. Servers and Go
clients use the new files once you copy them, with no restart.

To shut out a leaked key, run renew and then withdraw.
To replace the authority, run new-authority, renew and retire in that order.
Finish copying each step's files before the next.`)
	master := masterFlag(cmd)
	var reach auth.Reach
	for _, step := range []struct {
		use, short, then string
		run              func(auth.Master) error
	}{
		{"new-authority", "Make a new authority, trusted beside the old one",
			`Copy ca.crt to every server and client. Then run "cascade cert renew".`, auth.Master.AddAuthority},
		{"renew", "Give nodes, control members and gateways new keys and certificates",
			"Copy node/identity.pem to every node, control/identity.pem to every control member, and the folder gateway to every gateway.\nIf gateway/token is new, first copy node/tokens to every node.",
			func(m auth.Master) error { return m.RenewFor(reach) }},
		{"withdraw", "Stop trusting the servers' keys from before the last renewal",
			"Copy ca.crt to every server, one control member at a time, and to the Go clients.\nRedis clients, browsers and an etcd of your own trust the old keys until you replace the authority.", auth.Master.Withdraw},
		{"retire", "Stop trusting the old authority",
			"Copy ca.crt to every server and client.", auth.Master.RetireAuthority},
	} {
		sub := &cobra.Command{
			Use: step.use, Short: step.short, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				if err := step.run(*master); err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout(), step.then)
				return nil
			},
		}
		if step.use == "renew" {
			reachFlags(sub, &reach)
		}
		cmd.AddCommand(sub)
	}
	return cmd
}
