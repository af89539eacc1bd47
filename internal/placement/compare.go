package placement

import (
	"cmp"
	"slices"
)

// First orders true before false.
func First(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// AsListed orders two values as a list has them, and before any that it lacks.
func AsListed[T comparable](list []T, a, b T) int {
	return cmp.Compare(uint(slices.Index(list, a)), uint(slices.Index(list, b)))
}

func byID(a, b Node) int { return cmp.Compare(a.ID, b.ID) }

func byPlace(a, b Node) int {
	return cmp.Or(byNumber(a.Region, b.Region), byNumber(a.Zone, b.Zone), byNumber(a.Host, b.Host), byNumber(a.ID, b.ID))
}

// byNumber orders names so that n2 comes before n10.
func byNumber[S ~string](a, b S) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
