//go:build compat

package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// startS3 runs SeaweedFS on loopback with one bucket, and points the environment at it.
func startS3(t *testing.T) *minio.Client {
	const id, secret = "tester", "the tester's secret"
	dir, addr := t.TempDir(), devclustertest.FreeAddr(t)
	config := filepath.Join(dir, "s3.json")
	must(t, os.WriteFile(config, fmt.Appendf(nil,
		`{"identities":[{"name":"tester","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","List","Write"]}]}`, id, secret), 0o600))
	port := func(addr string) string { return addr[strings.LastIndex(addr, ":")+1:] }
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
		"-s3", "-s3.config=" + config, "-s3.port=" + port(addr), "-s3.port.iceberg=0",
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		args = append(args, "-"+flag+"="+port(devclustertest.FreeAddr(t)))
	}
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), "weed", append([]string{"-logtostderr"}, args...)...)
	server.Dir, server.Stderr = dir, &log
	must(t, server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() {
			t.Logf("the end of the server's log:\n%s", log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	client, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(id, secret, ""), Region: "us-east-1", MaxRetries: 1})
	must(t, err)
	await(t, func() error {
		_ = client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		_, err := client.PutObject(t.Context(), "backups", "up", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err
	})
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "", "AWS_ENDPOINT_URL": "http://" + addr, "AWS_REGION": "", "AWS_DEFAULT_REGION": "",
		"AWS_ACCESS_KEY_ID": id, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	return client
}

func TestS3(t *testing.T) {
	client := startS3(t)
	t.Run("versioning", func(t *testing.T) {
		ctx := t.Context()
		store, err := depot.At("s3://versioned")
		must(t, errors.Join(err, client.MakeBucket(ctx, "versioned", minio.MakeBucketOptions{}), client.EnableVersioning(ctx, "versioned")))
		versions := func() (keys []string) {
			for v := range client.ListObjectsIter(ctx, "versioned", minio.ListObjectsOptions{Prefix: "d/", WithVersions: true}) {
				must(t, v.Err)
				keys = append(keys, v.Key)
			}
			return keys
		}
		must(t, errors.Join(store.Create(ctx, "d/1", []byte("x")), store.Create(ctx, "d/2", []byte("x")), store.Remove(ctx, "d/1")))
		before := versions()
		if must(t, store.DropRemoved(ctx, "d", "3")); fmt.Sprint(before, versions()) != "[d/1 d/1 d/2] [d/2]" {
			t.Errorf("the versions were %v, and are %v", before, versions())
		}
	})
	t.Run("undoing mistakes", func(t *testing.T) { testUndoingMistakes(operator{t: t, dest: "s3://backups/a/b/", flags: keyFlags(t)}) })
	t.Run("groups side by side", func(t *testing.T) { testGroupsSideBySide(operator{t: t, dest: "s3://backups/groups"}) })
	t.Run("a second archiver fences the first", func(t *testing.T) {
		o, cluster := operator{t: t, dest: "s3://backups/twice"}, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2})
		first, second := o.follow(cluster), o.follow(cluster)
		wantError(t, first.Wait(), "exit status 1")
		interrupt(t, second)
		o.says("is whole", "restore", nil, "--check")
	})
	t.Run("one of many creates a file", func(t *testing.T) {
		store, err := depot.At("s3://backups")
		must(t, err)
		var racers sync.WaitGroup
		var won atomic.Int32
		for range 3 {
			racers.Go(func() {
				if err := store.Create(t.Context(), "raced", []byte("x")); err == nil {
					won.Add(1)
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
			})
		}
		if racers.Wait(); won.Load() != 1 {
			t.Errorf("%d have created it", won.Load())
		}
	})
	t.Run("mistakes are named", func(t *testing.T) {
		operator{t: t, dest: "s3://absent/a"}.refuses("bucket does not exist", "restore", nil, "--check")
		operator{t: t, dest: "s3://backups/absent"}.refuses("holds no backup", "restore", nil, "--check")
		operator{t: t, dest: "s3://backups/a", env: []string{"AWS_SECRET_ACCESS_KEY=wrong"}}.refuses("signature", "restore", nil, "--check")
	})
}
