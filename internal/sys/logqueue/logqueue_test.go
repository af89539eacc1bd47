package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestEveryLineIsWrittenInOrderOrCounted(t *testing.T) {
	const lines, filler = 5000, 1000
	r, w := io.Pipe()
	q := New(w)
	for i := range lines { // Nobody reads yet.
		fmt.Fprintf(q, "%d %s\n", i, strings.Repeat("x", filler))
	}
	next, dropped := 0, 0
	for in := bufio.NewScanner(r); next < lines && in.Scan(); {
		count := 1
		if _, after, found := strings.Cut(in.Text(), "dropped_lines="); found {
			_, _ = fmt.Sscan(after, &count)
			dropped += count
		} else if !strings.HasPrefix(in.Text(), fmt.Sprint(next, " ")) {
			t.Fatalf("got %.20q in place of line %d", in.Text(), next)
		}
		next += count
	}
	if next != lines || (lines-dropped)*filler > 2*maxQueuedBytes {
		t.Errorf("%d of %d lines are accounted for, and %d were dropped", next, lines, dropped)
	}
}
