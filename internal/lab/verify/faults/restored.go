package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"time"

	client "github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/report"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

// restoredLoad is how long a restored cluster is kept under load and faults.
const restoredLoad = 4 * time.Second

// useRestored restores a backup, and then holds the new cluster to every promise.
func (n *nemesis) useRestored() {
	n.ballast.Do(n.addBallast)
	defer n.begin("back up, restore, and put the new cluster under load and faults")()
	n.inScratch(func(dir string) bool {
		folder := filepath.Join(dir, "backup")
		return n.expect("a healthy cluster is backed up", cascade(n.ctx, n.cluster, "backup", folder, addrFlag(n.cluster))) &&
			n.expect("a restored cluster keeps the promises, and the backup's rows", n.restore(folder, filepath.Join(dir, "cluster"), n.loadRestored))
	})
}

// loadRestored records load and crashes on the new cluster, and checks that record too.
func (n *nemesis) loadRestored(ctx context.Context, target *devcluster.Cluster, folder string, rows dump) error {
	for _, node := range target.Nodes {
		if !node.Alive() {
			n.restart(node.Process)
		}
	}
	options := workload.Options{
		Addr: strings.Join(target.Addrs(), ","), Path: filepath.Join(target.Dir, "history"), Seed: n.Uint64(), Clients: 8,
	}
	err := workload.Record(ctx, options, healLimit, func(r *workload.Recorder) error {
		crashes := Scenario{play: func(n *nemesis) { [...]func(){n.bounce, n.wipe, n.oldFolder, n.killAll}[n.IntN(4)]() }}
		if err := Run(ctx, target, r, crashes, restoredLoad, n.log.With("cluster", "restored")); err != nil {
			return err
		}
		return changeRestored(ctx, r.Client(), rows)
	})
	if err != nil {
		return err
	}
	h, err := judge(options.Path)
	if err != nil {
		return err
	}
	if cascade(ctx, target, "restore", folder, addrFlag(target)) == nil {
		return errors.New("a restore into a cluster that is in use succeeded")
	}
	got, err := export(ctx, target, "after")
	if err != nil {
		return err
	}
	maps.DeleteFunc(got.rows, func(key string, _ []byte) bool { return strings.HasPrefix(key, "{verify-"+h.Recorder) })
	return got.equals(rows)
}

// judge reads a history, and fails with the report unless every check held.
func judge(path string) (*history.History, error) {
	h, err := history.Read(path)
	if err != nil {
		return nil, err
	}
	checker := check.New(check.DefaultLimits())
	if err := checker.Add(h); err != nil {
		return nil, err
	}
	if verdict := checker.Verdict(); !verdict.Held() {
		return nil, verdictError{verdict}
	}
	return h, nil
}

// verdictError is a verdict in which some rule did not hold.
type verdictError struct{ check.Verdict }

func (e verdictError) Error() string { return report.Text(e.Verdict) }

// changeRestored requires a restored row's version to serve one conditional write, and no second.
func changeRestored(ctx context.Context, c *client.Client, rows dump) error {
	key, value := ballastKey(0), []byte("changed")
	item, err := c.Get(ctx, key)
	if err != nil || !bytes.Equal(item.Value, rows.rows[key]) {
		return errors.Join(fmt.Errorf("%s does not read as it was restored", key), err)
	}
	if _, err := c.Put(ctx, key, value, client.IfVersion(item.Version), client.KeepTTL()); err != nil {
		return err
	}
	rows.rows[key] = value
	if _, err := c.Put(ctx, key, nil, client.IfVersion(item.Version)); !errors.Is(err, client.ErrConflict) {
		return errors.Join(fmt.Errorf("a second write to version %d of %s did not conflict", item.Version, key), err)
	}
	return nil
}
