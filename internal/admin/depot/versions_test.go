package depot_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot/depottest"
)

func TestOnlyTheVersionsOfEarlierRemovedFilesAreDropped(t *testing.T) {
	for _, forbidden := range []bool{false, true} {
		server := depottest.Start(t, depottest.Obeys)
		server.KeepVersions()
		server.Handle(func(r depottest.Request) depottest.Answer {
			if forbidden && r.URL.Query().Get("versionId") == "data" { // A lock on objects does not cover markers.
				return depottest.Refusal(http.StatusForbidden, "AccessDenied")
			}
			return server.Do(r)
		})
		ctx, store := t.Context(), server.Bucket(t, "p")
		must(t, errors.Join(store.Create(ctx, "d/1", nil), store.Create(ctx, "d/2", nil), store.Create(ctx, "d/3", nil), store.Remove(ctx, "d/1"), store.Remove(ctx, "d/3")))
		must(t, store.Create(ctx, "d/4", nil))
		err := store.DropRemoved(ctx, "d", "3")
		if left := server.Versions("p/d/1"); (err != nil) != forbidden || forbidden && left != 2 || !forbidden && left != 0 {
			t.Errorf("forbidden: %t; %d versions are left, and the error is %v", forbidden, left, err)
		}
		if names, _ := store.List(ctx, "d"); !slices.Equal(names, []string{"2", "4"}) || server.Versions("p/d/3") != 2 {
			t.Errorf("the files are %v, and a later one has %d versions", names, server.Versions("p/d/3"))
		}
	}
}
