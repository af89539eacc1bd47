package main

import (
	"io"
	"strings"
	"testing"
)

func TestBenchRefusesBadFlagsBeforeItStartsAnything(t *testing.T) {
	for args, want := range map[string]string{
		"--workload other":                        "plain or murmur",
		"--keys 0":                                "number of keys",
		"--value-bytes 3":                         "a checked value",
		"--reads NaN":                             "a rate",
		"--scale 0":                               "--scale",
		"--duration 0s":                           "duration",
		"--nodes 0":                               "--nodes",
		"--faults 2":                              "need --fault",
		"--stages 1,2":                            "need --part",
		"--gateways 1":                            "needs --clients",
		"--clients 2 --pooled 0.9":                "needs --gateways or --via",
		"--clients 2 --gateways 1 --pooled 1":     "from 0 to below 1",
		"--clients 1 --via 127.0.0.1:1":           "needs --addr",
		"--clients -1":                            "number of clients",
		"--reconnect-at 1s":                       "only a crowd",
		"--burst-resp":                            "needs a rate",
		"--burst-at 30s --burst-reads 1":          "within the run's 30s",
		"--interval 1s --burst-reads 1":           "needs the time",
		"--interval 1s --fault kill-primary":      "cannot go with --fault",
		"--part 1":                                "like 2/8",
		"--part 1/2 --region a --start 5 --out x": "--addr",
		"--addr a:1 --part 3/2 --region a --start 5 --out x":            "3/2 is not one",
		"--addr a:1 --part 1/2 --region a --start soon --out x":         "Unix seconds",
		"--addr a:1 --part 1/2 --region a --start 5 --out x --stages 0": "each stage",
		"merge no-such-file":                  "no-such-file",
		"--fault other":                       "kill-primary",
		"--fault lose-zone":                   "several zones",
		"--fault lose-region":                 "several regions",
		"--fault kill-follower --followers 0": "with followers",

		"--away-share 0.5":                   "needs --from-home",
		"--from-home --away-share 2":         "from 0 to 1",
		"--homes all --addr a:1":             "cannot go with --addr",
		"--homes mars":                       "no home in",
		"--homes all --regions 3 --shards 2": "a shard each",
	} {
		cmd := newBenchCommand()
		cmd.SetArgs(strings.Fields(args))
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", args, err, want)
		}
	}
}
