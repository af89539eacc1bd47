package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
)

var errTakenOver = errors.New("another run has taken over, so this one writes no more")

var errNoClaims = errors.New("the storage is detached or has been emptied")

// share is the shards that a run writes.
type share string

const everyGroup share = "all"

func shareOf(group placement.GroupID) share { return share(fmt.Sprintf("group-%03d", group)) }

// claim is a run's right to write. It is a file, NUMBER-RANDOM.SHARE, and ends when one that sorts later is made for any of its shards.
// No two runs write one name, so it needs neither locks nor conditional writes.
type claim struct {
	store        depot.Store
	folder, name string
	earlier      []string // The claims before it, oldest first.
}

func listClaims(ctx context.Context, store depot.Store, folder string) ([]string, error) {
	names, err := store.List(ctx, folder)
	return slices.DeleteFunc(names, func(name string) bool { return depot.IsDraft(name) || numberOf(name) == 0 }), err
}

// takeClaim makes one that holds some data.
func takeClaim(ctx context.Context, store depot.Store, folder string, s share, data []byte) (*claim, error) {
	names, err := listClaims(ctx, store, folder)
	if err != nil {
		return nil, err
	}
	last := slices.Max(append(names, ""))
	c := &claim{store: store, folder: folder, name: fmt.Sprintf("%0*d-%.12s.%s", numberDigits, numberOf(last)+1, rand.Text(), s)}
	err = depot.Write(ctx, store, c.path(), data, func(d depot.Draft) error { return d.Commit(depot.Absent) })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if names, err = listClaims(ctx, store, folder); err != nil {
		return nil, err
	}
	c.earlier = names[:max(0, slices.Index(names, c.name))]
	return c, c.holdsAmong(names)
}

func (c *claim) path() string { return c.folder + "/" + c.name }

// check fails if a later run has taken over, or if the store no longer shows what the run has written.
func (c *claim) check(ctx context.Context) error {
	names, err := listClaims(ctx, c.store, c.folder)
	if err != nil {
		return err
	}
	return c.holdsAmong(names)
}

func (c *claim) holdsAmong(names []string) error {
	switch own := slices.Index(names, c.name); {
	case len(names) == 0:
		return fmt.Errorf("%s is gone, so %w", depot.Path(c.store, c.path()), errNoClaims)
	case own < 0 || slices.ContainsFunc(names[own+1:], c.overlaps):
		return errTakenOver
	}
	return nil
}

func (c *claim) overlaps(other string) bool {
	_, own, _ := strings.Cut(c.name, ".")
	_, theirs, _ := strings.Cut(other, ".")
	return own == theirs || share(own) == everyGroup || share(theirs) == everyGroup
}
