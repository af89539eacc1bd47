// Testlog turns the events of `go test -json` into the output of a plain `go test`, with a line for each test that was skipped.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
)

type event struct{ Action, Package, Test, Output string }

// held has the output of one package's unfinished tests.
type held map[string][]string

func main() { condense(os.Stdin, os.Stdout) }

func condense(events io.Reader, out io.Writer) {
	packages := map[string]held{}
	for in := bufio.NewReader(events); ; {
		line, err := in.ReadBytes('\n')
		var e event
		if json.Unmarshal(line, &e) != nil {
			e.Output = string(line)
		}
		if packages[e.Package] == nil {
			packages[e.Package] = held{}
		}
		if packages[e.Package].take(e, out); err != nil {
			return
		}
	}
}

func (h held) take(e event, out io.Writer) {
	switch lines := h[e.Test]; {
	case e.Test == "" && e.Action == "fail": // A panic or the time limit has ended these.
		for _, test := range slices.Sorted(maps.Keys(h)) {
			fmt.Fprint(out, strings.Join(h[test], ""))
		}
	case strings.HasPrefix(e.Output, "=== "), strings.Contains(e.Output, "--- SKIP: "), e.Output == "PASS\n":
	case e.Test == "":
		fmt.Fprint(out, e.Output)
	case strings.Contains(e.Output, "--- FAIL: "):
		h[e.Test] = slices.Insert(lines, 0, e.Output)
	case e.Output != "":
		h[e.Test] = append(lines, e.Output)
	case e.Action == "fail":
		fmt.Fprint(out, strings.Join(lines, ""))
		delete(h, e.Test)
	case e.Action == "skip":
		reason := strings.TrimSpace(strings.Join(lines[max(0, len(lines)-1):], ""))
		fmt.Fprintf(out, "SKIPPED %s: %.200s\n", e.Test, reason)
		delete(h, e.Test)
	case e.Action == "pass":
		delete(h, e.Test)
	}
}
