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
	open := withStatus(t, "Status: open")
	tested := namedIn(t, "*_test.go", `(?:knownbug\.(?:Always|Sometimes)|tellOfBug)\(\w+, "([^"]+)"`)
	listed := namedIn(t, "known-issues.md", bugLink)
	for _, name := range slices.Concat(open, tested, listed) {
		o, e, l := slices.Contains(open, name), slices.Contains(tested, name), slices.Contains(listed, name)
		if !o || !e || !l {
			t.Errorf("%s: open in the journal: %v; expected to fail in a test: %v; among the known issues: %v", name, o, e, l)
		}
	}
}

func TestEveryLimitHasItsTestAndItsPlaceInTheManual(t *testing.T) {
	limits := withStatus(t, "Status: a limit")
	tested := namedIn(t, "*_test.go", `knownbug\.Limit\w*\(\w+, "([^"]+)"`)
	stated := namedIn(t, "*.md", `\(\.\./`+bugLink)
	for _, name := range slices.Concat(limits, tested) {
		l, e, s := slices.Contains(limits, name), slices.Contains(tested, name), slices.Contains(stated, name)
		if !l || !e || !s {
			t.Errorf("%s: a limit in the journal: %v; shown by a test: %v; linked from the manual: %v", name, l, e, s)
		}
	}
}

const bugLink = `journal/bugs/([^)]+)\.md`

var repository = os.DirFS("../../..")

// withStatus returns the names of the pages in journal/bugs that have this status.
func withStatus(t *testing.T, status string) (names []string) {
	pages, err := fs.Glob(repository, "journal/bugs/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, page := range pages {
		if strings.Contains(read(t, page), status) {
			names = append(names, strings.TrimSuffix(path.Base(page), ".md"))
		}
	}
	return names
}

// namedIn returns what the pattern's group matches in the files whose names fit the glob.
func namedIn(t *testing.T, glob, pattern string) (names []string) {
	group := regexp.MustCompile(pattern)
	// Errors of the walk are left out, since other tests and tools may be changing their own folders.
	_ = fs.WalkDir(repository, ".", func(file string, _ fs.DirEntry, _ error) error {
		if path.Base(file) == "node_modules" {
			return fs.SkipDir
		}
		if fits, _ := path.Match(glob, path.Base(file)); fits {
			for _, match := range group.FindAllStringSubmatch(read(t, file), -1) {
				names = append(names, match[1])
			}
		}
		return nil
	})
	return names
}

func read(t *testing.T, file string) string {
	text, err := fs.ReadFile(repository, file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
