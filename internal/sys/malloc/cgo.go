//go:build cgo

package malloc

/*
#include <stdlib.h>

#ifdef __GLIBC__
#include <malloc.h>

// glibc gives each thread an arena, and reuses a freed block only within it. Goroutines
// wander between threads, so every arena would grow to the size of the whole block cache.
// The limit must be set before the runtime starts its threads.
__attribute__((constructor)) static void useOneArena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"

// Used reports that the program has a C heap.
const Used = true
