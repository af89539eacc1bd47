package main

import (
	"net"
	"strings"
	"testing"
)

func TestMistakesAreExplained(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	for line, want := range map[string]string{
		"put key":               `an argument is missing; the usage is "cascade put KEY VALUE`,
		"up --memory 512":       "give a unit",
		"node --max-clients -1": "at least 1",
		"node --region= --listen 127.0.0.1:0 --resp 127.0.0.1:0 --http 127.0.0.1:0 --dir " + t.TempDir(): "needs a region",
		"put key two words":                       `unexpected argument "words"`,
		"control members ad":                      `unexpected argument "ad"`,
		"get k --addr 127.0.0.1":                  `"127.0.0.1" is not HOST:PORT`,
		"status --addr http://[::1]:1":            "is not HOST:PORT",
		"status --addr " + silent.Addr().String(): "--listen port",
		"top --addr " + silent.Addr().String():    "all of its --nodes have started. Start the rest, and check the control store.\nUNAVAILABLE cannot reach",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(line))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}
