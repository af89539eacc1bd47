package resp

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

var updateManual = flag.Bool("update-manual", false, "rewrite the lists in docs/commands.md")

const (
	commandsPage = "../../../docs/commands.md"
	// generatedMark ends the part of that page which is written by hand.
	generatedMark = "<!-- The rest is generated: go test ./internal/server/resp -run TestTheManualListsEveryCommand -update-manual -->\n"
)

func TestTheManualListsEveryCommand(t *testing.T) {
	page, err := os.ReadFile(commandsPage)
	if err != nil {
		t.Fatal(err)
	}
	introduction, got, _ := strings.Cut(string(page), generatedMark)
	want := listCommands(t)
	if *updateManual {
		if err := os.WriteFile(commandsPage, []byte(introduction+generatedMark+want), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if got != want {
		t.Errorf("docs/commands.md is out of date; run this test with -update-manual to get:\n%s", want)
	}
}

// commandGroup is one item of the manual's list.
type commandGroup struct {
	title    string
	handlers []handler
}

// groupsOfKeyCommands divides the engine's table, which keeps each type's commands together.
func groupsOfKeyCommands() (groups []commandGroup) {
	titleByFirstCommand := map[string]string{
		"get": "Strings", "exists": "Keys and expiry", "hset": "Hashes", "sadd": "Sets",
		"lpush": "Lists", "xadd": "Streams", "zadd": "Sorted sets",
	}
	for _, cmd := range keyCommands() {
		if title, starts := titleByFirstCommand[cmd.name]; starts {
			groups = append(groups, commandGroup{title: title})
		}
		last := &groups[len(groups)-1]
		last.handlers = append(last.handlers, cmd)
	}
	return groups
}

func listCommands(t *testing.T) string {
	groups := append(groupsOfKeyCommands(),
		commandGroup{"Databases", slices.Concat(keyspaceCommands(), databaseCommands())},
		commandGroup{"Scripts and time", scriptCommands()},
		commandGroup{"Publish and subscribe", channelCommands()},
		commandGroup{"Connections and transactions", connectionCommands()},
		commandGroup{"Cascade's own", positionCommands()},
	)
	var page strings.Builder
	page.WriteString("\n## What Cascade has\n\n| Group | Reads and others | Writes |\n|---|---|---|\n")
	unlisted := maps.Clone(commands)
	var outsideMulti []string
	for _, group := range groups {
		var reads, writes []string
		for _, cmd := range group.handlers {
			delete(unlisted, cmd.name)
			if cmd.needs == auth.ReadWrite {
				writes = append(writes, cmd.name)
			} else {
				reads = append(reads, cmd.name)
			}
			if cmd.inMulti == forbidden && !cmd.isOwn() {
				outsideMulti = append(outsideMulti, cmd.name)
			}
		}
		fmt.Fprintf(&page, "| %s | %s | %s |\n", group.title, quoteCommands(reads), quoteCommands(writes))
	}
	for name := range unlisted {
		t.Errorf("%s is in no group of the manual", name)
	}
	fmt.Fprintf(&page, "\n`MULTI` cannot hold the `CS.` commands, or %s.\n", quoteCommands(outsideMulti))

	absent := strings.Fields(strings.Join(slices.Collect(maps.Values(missing)), " "))
	fmt.Fprintf(&page, "\n## What it lacks\n\nModules are absent, and so are these commands, among others: %s.\n", quoteCommands(absent))
	fmt.Fprintf(&page, "\nSo are these subcommands: %s.\n", quoteCommands(missingSubcommands))
	return page.String()
}

// quoteCommands sorts names, and spells them as Redis's manual does.
func quoteCommands(names []string) string {
	var quoted []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		quoted = append(quoted, "`"+strings.ToUpper(strings.ReplaceAll(name, "|", " "))+"`")
	}
	return strings.Join(quoted, ", ")
}
