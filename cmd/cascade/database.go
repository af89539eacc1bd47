package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/shard"
)

// databaseFlag is the number of one of Cascade's databases.
type databaseFlag shard.Database

func (d *databaseFlag) String() string { return strconv.Itoa(int(*d)) }
func (*databaseFlag) Type() string     { return "number" }

func (d *databaseFlag) Set(text string) error {
	n, err := strconv.ParseUint(text, 10, 16)
	if err != nil || n >= shard.Databases {
		return fmt.Errorf("the databases are numbered from 0 to %d", shard.Databases-1)
	}
	*d = databaseFlag(n)
	return nil
}

func addDatabaseFlag(cmd *cobra.Command, usage string) {
	cmd.Flags().Var(new(databaseFlag), "database", usage)
}

// databaseOf returns zero for a command without that flag.
func databaseOf(cmd *cobra.Command) shard.Database {
	if flag := cmd.Flags().Lookup("database"); flag != nil {
		if d, is := flag.Value.(*databaseFlag); is {
			return shard.Database(*d)
		}
	}
	return 0
}
