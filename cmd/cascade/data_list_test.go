package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade"
)

func TestAScanKeepsItsOrderAndFailsIfACollectionCannotBeRead(t *testing.T) {
	const readable = 3 * keysAhead
	items := func(yield func(cascade.Item, error) bool) {
		for i, more := 0, true; more; i++ {
			more = yield(cascade.Item{Row: cascade.Row{Key: strconv.Itoa(i), Type: cascade.TypeSet}}, nil)
		}
	}
	members := func(_ context.Context, key string) memberSeq {
		return func(yield func(cascade.Member, error) bool) {
			if key == strconv.Itoa(readable) {
				yield(cascade.Member{}, cascade.ErrUnavailable)
			} else {
				yield(cascade.Member{Name: "of " + key}, nil)
			}
		}
	}
	var want strings.Builder
	for i := range readable {
		fmt.Fprintf(&want, "%d\tset\tof %[1]d\n", i)
	}
	for limit, wantErr := range map[uint]error{0: cascade.ErrUnavailable, readable: nil} {
		var out strings.Builder
		if err := listKeys(t.Context(), &out, items, limit, members); !errors.Is(err, wantErr) || out.String() != want.String() {
			t.Errorf("with the limit %d, got %v after:\n%s", limit, err, &out)
		}
	}
}
