package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func (n *nemesis) empty(processes ...*devcluster.Process) {
	for _, p := range processes {
		entries, err := os.ReadDir(p.Dir)
		n.must(err)
		for _, entry := range entries {
			n.must(os.RemoveAll(filepath.Join(p.Dir, entry.Name())))
		}
	}
}

func (n *nemesis) wipe() {
	node := n.victim()
	defer n.begin("wipe %s", n.name(node))()
	node.Kill()
	n.empty(node.Process)
	n.restart(node.Process)
}

func (n *nemesis) oldFolder() {
	node, inPlace := n.victim(), n.IntN(2) == 0
	defer n.begin("roll back the folder of %s (in place: %t)", n.name(node), inPlace)()
	rollBack := n.saveFolders(node.Process)
	n.hold(time.Second, 3*time.Second)
	if n.awaitHealth() {
		rollBack(inPlace)
		n.restart(node.Process)
	}
}

// saveFolders copies the processes' folders as of one moment. The result cuts their power, and
// either swaps each folder for its copy, or writes the copy over the same files, as a
// disk's snapshot would. The second keeps file identity, so only others can tell.
func (n *nemesis) saveFolders(processes ...*devcluster.Process) (rollBack func(inPlace bool)) {
	const old = ".old"
	devcluster.PauseTogether(processes...)
	for _, p := range processes {
		defer p.Resume()
	}
	n.sleep(ruleDelay) // For writes that have begun.
	for _, p := range processes {
		n.must(os.CopyFS(p.Dir+old, os.DirFS(p.Dir)))
	}
	return func(inPlace bool) {
		killTogether(processes...)
		for _, p := range processes {
			if n.must(p.CutPower()); inPlace {
				n.must(errors.Join(overwrite(p.Dir, p.Dir+old), os.RemoveAll(p.Dir+old)))
			} else {
				n.must(errors.Join(os.RemoveAll(p.Dir), os.Rename(p.Dir+old, p.Dir)))
			}
		}
	}
}

// overwrite makes dir's files equal to old's, and keeps the inodes of those in both.
func overwrite(dir, old string) error {
	now, err := files(dir)
	if err != nil {
		return err
	}
	for _, name := range now {
		if _, err := os.Stat(filepath.Join(old, name)); err == nil {
			continue
		}
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	before, err := files(old)
	for _, name := range before {
		data, readErr := os.ReadFile(filepath.Join(old, name))
		path := filepath.Join(dir, name)
		if now, _ := os.Stat(path); now != nil && now.IsDir() {
			continue // The feature level has turned this file into a link to a folder.
		}
		err = errors.Join(err, readErr, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
	}
	return err
}

// files lists the regular files under dir, relative to it.
func files(dir string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return err
	})
	return names, err
}

func (n *nemesis) bitFlip() {
	n.damage("flip a bit at", func(data []byte, at int) []byte {
		data[at] ^= 1 << n.IntN(8)
		return data
	})
}

func (n *nemesis) truncate() {
	n.damage("truncate at", func(data []byte, at int) []byte { return data[:at] })
}

// damage changes one file of a killed node, at a place before any zeros that pad
// its end. Half the time it is the file with the most data.
func (n *nemesis) damage(verb string, change func(data []byte, at int) []byte) {
	node := n.victim()
	node.Kill()
	defer n.restart(node.Process)
	names, err := files(node.Dir)
	n.must(err)
	n.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	var (
		name    string
		content []byte
		used    int
		largest = n.IntN(2) == 0
	)
	for _, candidate := range names {
		data, err := os.ReadFile(filepath.Join(node.Dir, candidate))
		n.must(err)
		if size := len(bytes.TrimRight(data, "\x00")); size > used && (largest || used == 0) {
			name, content, used = candidate, data, size
		}
	}
	if used == 0 {
		n.must(fmt.Errorf("%s holds no file to damage", node.Dir))
		return
	}
	at := n.IntN(used)
	defer n.begin("kill %s, and %s byte %d of %s", n.name(node), verb, at, name)()
	n.must(os.WriteFile(filepath.Join(node.Dir, name), change(content, at), 0o600))
}

func (n *nemesis) failedSync() {
	node := n.victim()
	defer n.begin("fail the fsyncs of %s", n.name(node))()
	lift := n.impose(node, fault.Rules{FailSync: true})
	n.expect("a node with a broken disk exits with an error", n.within(failoverLimit, func() error {
		if outcome := node.Outcome(); node.Alive() || outcome == "exit status 0" {
			return fmt.Errorf("%s: %s", node.ID, outcome)
		}
		return nil
	}))
	lift()
	n.hold(0, time.Second)
	n.restart(node.Process)
}

func (n *nemesis) slowDisk() {
	node, delay := n.victim(), time.Duration(20+n.IntN(800))*time.Millisecond
	defer n.begin("delay each fsync of %s by %v", n.name(node), delay)()
	defer n.inflict(harm.SlowDisk(delay), node)()
	n.hold(time.Second, 4*time.Second)
}
