package main

import (
	"io"
	"os"
	"strings"
	"testing"
)

func TestInitNeedsItsHostsOrLeaveToDoWithout(t *testing.T) {
	const lists = "--node-hosts 10.0.0.0/16 --gateway-hosts localhost"
	for flags, accepted := range map[string]bool{
		lists: true, "--any-host": true,
		"": false, "--any-host=false": false, "--node-hosts 10.0.0.0/16": false, lists + " --any-host": false,
	} {
		cmd, dir := newInitCommand(), t.TempDir()
		cmd.SetArgs(append(strings.Fields(flags), "--dir", dir))
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		err := cmd.Execute()
		if made, _ := os.ReadDir(dir); (err == nil) != accepted || (len(made) > 0) != accepted {
			t.Errorf("with %q it made %d folders: %v", flags, len(made), err)
		}
	}
}
