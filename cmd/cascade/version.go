package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/sys/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this binary's version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "cascade %s %s %s/%s\n", version.Number(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
