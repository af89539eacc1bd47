package shard

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The manual's vectors were computed by its own Python, so they tie the two together.
func TestTagsAreThoseOfTheManual(t *testing.T) {
	manual, err := os.ReadFile("../../docs/homes.md")
	vectors := regexp.MustCompile("(?m)^\\| (\\d+ \\| \\d+) \\| `(.+)` \\| `(.+)` \\|").FindAllStringSubmatch(string(manual), -1)
	if err != nil || len(vectors) != 6 {
		t.Fatalf("found %d vectors: %v", len(vectors), err)
	}
	for _, v := range vectors {
		var home Home
		if _, err := fmt.Sscanf(v[1], "%d | %d", &home.First, &home.Last); err != nil || home.Tag(v[2]) != v[3] {
			t.Errorf("%s has the tag %s in %+v, not %s: %v", v[2], home.Tag(v[2]), home, v[3], err)
		}
	}
}

// CRC-16 is linear, so what holds after one id holds after any, and the search for a tag always ends.
func TestSuffixesReachEverySlot(t *testing.T) {
	reached := map[Slot]bool{}
	for n := 0; len(reached) < MaxShards; n += 7 {
		if n >= 1<<(4*TagSuffixBytes) {
			t.Fatalf("only %d slots", len(reached))
		}
		reached[SlotOf(fmt.Appendf(nil, "u.%0*x", TagSuffixBytes, n))] = true
	}
}

func TestTagsFillAHomeEvenly(t *testing.T) {
	for _, slots := range []Slot{2048, 6144} {
		home, counts := Home{First: 1000, Last: 999 + slots}, make([]int, 8)
		for user := range 40000 {
			counts[(SlotOf([]byte(home.Tag(fmt.Sprint("u", user))))-home.First)/(slots/8)]++
		}
		if slices.Min(counts) < 4750 || slices.Max(counts) > 5250 {
			t.Errorf("the eighths of %d slots have %v users", slots, counts)
		}
	}
}

func TestBadIDsAndRegionsGetNoTag(t *testing.T) {
	homes := Homes{{Name: "a", Last: 99, Region: "b"}}
	for _, id := range []string{"", "x}", "{x", strings.Repeat("x", MaxTagIDBytes+1)} {
		if tag, err := homes.Tag("a", id); err == nil {
			t.Errorf("%q got the tag %q", id, tag)
		}
	}
	for _, homes := range []Homes{homes, nil} {
		if _, err := homes.Tag("b", "x"); !errors.Is(err, ErrNoHome) {
			t.Errorf("got %v", err)
		}
	}
}

func TestASharedShardGoesToTheHomeWithMoreOfIt(t *testing.T) {
	a, b := Home{Name: "a", Last: 4999}, Home{Name: "b", First: 5000, Last: 8192}
	if got := (Homes{a, b}).ByShard(4); !slices.Equal(got, []Home{a, b, b, {}}) {
		t.Errorf("got %v", got)
	}
}

func BenchmarkTag(b *testing.B) {
	for i := 0; b.Loop(); i++ {
		Home{Last: 2047}.Tag(fmt.Sprint("u", i))
	}
}
