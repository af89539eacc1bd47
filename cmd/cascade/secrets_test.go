package main

import (
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestErrorsShowNoSecret(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	source, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	go func() { // It answers as a Valkey whose AUTH has been renamed.
		for conn, err := source.Accept(); err == nil; conn, err = source.Accept() {
			_, _ = io.WriteString(conn, "-ERR unknown command 'AUTH', with args beginning with: 'SECRET' \r\n")
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	login := "user:SECRET@" + source.Addr().String()
	for want, args := range map[string][]string{
		"unknown command 'AUTH'":   {"import", "--from", "redis://" + login},
		"the path in --from":       {"import", "--from", login},
		"the path in the argument": {"import", "redis://" + login},
		"unexpected argument":      {"import", "file", `redis://"` + login},
		"AWS_ENDPOINT_URL":         {"backup", "s3://bucket"},
		"--key-file":               {"backup", t.TempDir(), "--key-file", "SECRET"},
	} {
		cmd := exec.CommandContext(t.Context(), devclustertest.Binary(t), append(args, "--addr", cluster.Addr())...)
		cmd.Env = append(cmd.Environ(), "AWS_ENDPOINT_URL_S3=http://"+login+"/bucket")
		if out, _ := cmd.CombinedOutput(); strings.Contains(string(out), "SECRET") || !strings.Contains(string(out), want) {
			t.Errorf("%v printed %s", args, out)
		}
	}
}

func TestNoMisplacedPasswordShowsInAnImportsError(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	const host = "127.0.0.1:0" // Nothing can listen there.
	places := []string{"", "-", "-a", "-h", "--", "---", "--password="}
	newImportCommand().Flags().VisitAll(func(flag *pflag.Flag) { places = append(places, "--"+flag.Name, "--"+flag.Name+"=") })
	for _, place := range places {
		for _, word := range []string{
			"SECRET", "SECRET@" + host, ":SECRET@" + host, "user:SECRET", "user:SECRET,SECRET@" + host, "user:SECRET\nSECRET@" + host, host + ",password=SECRET",
			"redis:/user:SECRET/../SECRET@" + host, "redis://user:SECRET", "redis://" + host + "?password=SECRET", "redis://" + host + "/SECRET", "redis://:SECRET@" + host,
		} {
			for _, others := range [][]string{nil, {"-"}, {"--from=rediss://" + host, "--from-cert=/dev/null", "--from-key=/dev/null"}} {
				var out strings.Builder
				args, root := slices.Concat([]string{"import", "--addr", cluster.Addr()}, others, []string{place + word}), newRootCommand()
				root.SetArgs(args)
				root.SetOut(&out)
				root.SetErr(&out)
				if err := root.ExecuteContext(t.Context()); err == nil || strings.Contains(out.String()+err.Error(), "ECRET") {
					t.Errorf("%q printed %q, and ended with %v", args, out.String(), err)
				}
			}
		}
	}
}
