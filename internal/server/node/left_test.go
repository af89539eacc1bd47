package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/storage/folder"
)

func TestAFolderRemembersThatItMayHaveLostIntents(t *testing.T) {
	for damaged, forgot := range map[string]bool{"intents": true, "standing": true, "seats": false} {
		t.Run(damaged, func(t *testing.T) {
			dir := t.TempDir()
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			run := func(act func(*node)) {
				own, err := folder.Open(dir, vfs.Default, "n0")
				check(err)
				defer own.Close()
				n := new(node)
				n.folder = own
				check(n.loadStanding(placement.Node{}))
				act(n)
				check(own.IntentFile(n.standing.intents).Save(folder.Intents{0: {Epoch: 2}}))
			}
			run(func(n *node) {
				check(n.folder.Bind("cluster"))
				for _, part := range []string{n.folder.LogDir(), n.folder.StateDir()} {
					check(os.WriteFile(filepath.Join(part, "data"), nil, 0o600))
				}
				boot, err := n.folder.NewBoot()
				check(err)
				check(n.changeStanding(func(s *folder.Standing) { s.CaughtUp = boot }))
			})
			check(os.WriteFile(filepath.Join(dir, damaged), []byte("damaged"), 0o600))
			for start := range 2 {
				run(func(n *node) {
					if w := (witness{node: n}); w.Forgot() != forgot || w.Intact() == forgot {
						t.Errorf("start %d: forgot is %v, and intact is %v", start, w.Forgot(), w.Intact())
					}
				})
			}
		})
	}
}
