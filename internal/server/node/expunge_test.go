package node_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func filesHolding(dir, text string) (found []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // Files come and go.
			found = append(found, path)
		}
		return nil
	})
	return found
}

func TestDeletedDataLeavesEveryFolderOfAQuietCluster(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 2})
	restart := func(flags ...string) {
		for _, n := range cluster.Nodes {
			n.Terminate()
			n.Argv = append(n.Argv, flags...)
			noError(t, n.Restart())
		}
		devclustertest.WaitReady(t, cluster)
	}
	restart("--erase-within", "10s")
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()

	// None repeats anything, so compression leaves them as they are.
	const kept, brief = "Ab1Cd2Ef3Gh4Ij5Kl6Mn7", "Op8Qr9St0Uv1Wx2Yz3Ba4"
	doomed := map[string]string{"deleted": "Zq8Xw3Lk0Vb7Hn5Jd2Rf9", "{user}:inbox": "Py6Om4Iu1Ks8Ge3Dc7Na0", "overwritten": "Wt5Ez9Bx2Mh6Fj0Ul4Cv8"}
	stored := map[string]string{"kept": kept}
	for _, values := range []map[string]string{stored, doomed} {
		for key, value := range values {
			_, err := client.Put(t.Context(), key, []byte(value))
			noError(t, err)
		}
	}
	for _, n := range cluster.Nodes {
		for key, value := range doomed {
			awaitDisk(t, n.Name+" has "+key+" in its state", func() bool { return len(filesHolding(filepath.Join(n.Dir, "state"), value)) > 0 })
		}
	}
	_, err = client.Put(t.Context(), "expired", []byte(brief), cascade.ExpiresAt(time.Now().Add(time.Second)))
	noError(t, err)
	doomed["expired"] = brief
	_, err = client.Delete(t.Context(), "deleted")
	noError(t, err)
	_, err = client.DeleteTag(t.Context(), "user")
	noError(t, err)
	_, err = client.Put(t.Context(), "overwritten", nil)
	noError(t, err)

	left := func() (found []string) {
		for _, value := range doomed {
			found = slices.Concat(found, filesHolding(filepath.Join(cluster.Dir, "nodes"), value))
		}
		return found
	}
	for deadline := time.Now().Add(2 * time.Minute); len(left()) > 0; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("%v still hold deleted values", left())
		}
	}
	restart()
	if found := left(); len(found) > 0 {
		t.Errorf("%v hold deleted values again", found)
	}
	for _, n := range cluster.Nodes {
		awaitDisk(t, n.Name+" serves the key that was kept", func() bool {
			item, err := client.Get(t.Context(), "kept", cascade.Local(n.ID))
			return err == nil && string(item.Value) == kept
		})
	}
}

// The log keeps the entry for another third of the setting after the nodes are back.
func TestAFeedGivesNothingOutdatedAfterAStop(t *testing.T) {
	t.Parallel()
	const eraseWithin = 20 * time.Second
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	put, err := client.Put(t.Context(), "{user}:address", []byte("Elm Street"))
	noError(t, err)
	_, err = client.Delete(t.Context(), "{user}:address")
	noError(t, err)
	for _, n := range cluster.Nodes {
		n.Kill()
		n.Argv = append(n.Argv, "--erase-within", eraseWithin.String())
	}
	time.Sleep(eraseWithin + 2*time.Second)
	for _, n := range cluster.Nodes {
		noError(t, n.Restart())
	}
	devclustertest.WaitReady(t, cluster)
	for _, tag := range []string{"user", ""} {
		for event, err := range client.Watch(t.Context(), cascade.Feed{Tag: tag, After: put.Position - 1}) {
			if !errors.Is(err, cascade.ErrTrimmed) {
				t.Errorf("the feed %q gave %+v and %v", tag, event, err)
			}
			break
		}
	}
}
