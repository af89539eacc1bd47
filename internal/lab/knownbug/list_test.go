package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryOpenBugHasItsTestAndItsKnownIssue(t *testing.T) {
	marks := regexp.MustCompile(`(?:knownbug\.(?:Always|Sometimes)|tellOfBug)\(\w+, "([^"]+)"`)
	links := regexp.MustCompile(`journal/bugs/([^)]+)\.md`)
	var open, tested, listed []string
	names := func(pattern *regexp.Regexp, text []byte) (found []string) {
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
		return found
	}
	root := os.DirFS("../../..")
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		isBug, isTest := path.Dir(name) == "journal/bugs", strings.HasSuffix(name, "_test.go")
		if err != nil || !isBug && !isTest && name != "README.md" {
			return nil // Other tests and tools may be changing their own folders.
		}
		text, err := fs.ReadFile(root, name)
		switch {
		case isTest:
			tested = append(tested, names(marks, text)...)
		case !isBug:
			listed = names(links, text)
		case strings.Contains(string(text), "Status: open"):
			open = append(open, strings.TrimSuffix(path.Base(name), ".md"))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Concat(open, tested, listed) {
		if o, e, l := slices.Contains(open, name), slices.Contains(tested, name), slices.Contains(listed, name); !o || !e || !l {
			t.Errorf("%s: open in the journal: %v; expected to fail in a test: %v; among the known issues: %v", name, o, e, l)
		}
	}
}
