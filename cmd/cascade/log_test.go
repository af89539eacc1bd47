package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestServersOutliveTheReaderOfTheirLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(r, w *os.File) error{
		"closed": func(r, _ *os.File) error { return r.Close() },
		"full": func(_, w *os.File) error {
			if err := w.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)); err != nil {
				return err
			}
			if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
				return errors.Join(err, errors.New("the pipe did not fill"))
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, w, err := os.Pipe()
			if err = errors.Join(err, spoil(r, w)); err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			defer w.Close()
			cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			var servers []*exec.Cmd
			for _, p := range []*devcluster.Process{cluster.Controls[0], cluster.Nodes[2].Process} {
				p.Terminate()
				cmd := exec.CommandContext(ctx, p.Argv[0], p.Argv[1:]...)
				if cmd.Stderr = w; cmd.Start() != nil {
					t.Fatal("cannot start", p.Name)
				}
				servers = append(servers, cmd)
			}
			// Only a process that has begun to serve handles SIGTERM, and status can succeed before that.
			for _, args := range [][]string{
				{"control", "members", "--control", cluster.ControlAddrs[0]},
				{"put", "k", "v", "--addr", cluster.Nodes[2].Addr},
				{"status", "--addr", cluster.Addr()},
			} {
				for exec.CommandContext(ctx, cluster.Nodes[0].Argv[0], args...).Run() != nil && ctx.Err() == nil {
					time.Sleep(100 * time.Millisecond)
				}
			}
			for _, cmd := range servers {
				if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
					t.Errorf("cascade %s: %v", cmd.Args[1], err)
				}
			}
		})
	}
}
