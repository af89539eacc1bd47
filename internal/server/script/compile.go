package script

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/script/lua"
	"github.com/cascade-kv/cascade/internal/shard"
)

// chunkName is what errors call a script.
const chunkName = "user_script"

// program is a compiled script. It never changes, so runs share it.
type program struct {
	main     *lua.Program
	readOnly bool
	problem  string // If set, the error that the script has in place of a run.
}

func (p *program) bytes() int {
	if p.main == nil {
		return len(p.problem)
	}
	return p.main.Bytes
}

// checks has a place for each call of Check that is at work. The others wait with nothing but their sources.
var checks = make(chan struct{}, 2)

// Check returns the error that every run of a script would have, or "".
func Check(source []byte) string {
	checks <- struct{}{}
	defer func() { <-checks }()
	p := compile(source, &wholeBudget{shard.MaxWriteVisits})
	if p == nil {
		return "TOOLARGE the script would take too long to compile"
	}
	return p.problem
}

// payer is the request that a compilation is for.
type payer interface {
	// Spend reports whether the request may go on.
	Spend(visits int) bool
	// InsistOnWaiting reports whether the request may wait for others. If not, it is stopped, and will come again.
	InsistOnWaiting() bool
}

// wholeBudget is a payer with a write's visits.
type wholeBudget struct{ visits int }

func (b *wholeBudget) Spend(visits int) bool {
	b.visits -= visits
	return b.visits >= 0
}

func (*wholeBudget) InsistOnWaiting() bool { return true }

// longSourceBytes may make a tree of about a megabyte.
const longSourceBytes = 16 << 10

// longCompiles lets a process parse one longer source at a time.
var longCompiles sync.Mutex

// OnlyReads reports that a script's first line has the flag no-writes.
func OnlyReads(source []byte) bool {
	_, readOnly, _ := cutShebang(source)
	return readOnly
}

// compile returns nil if the request has stopped.
func compile(source []byte, request payer) *program {
	if len(source) > longSourceBytes {
		if !request.InsistOnWaiting() {
			return nil
		}
		longCompiles.Lock()
		defer longCompiles.Unlock()
	}
	p := new(program)
	source, p.readOnly, p.problem = cutShebang(source)
	if p.problem != "" {
		return p
	}
	var err error
	owed := 0
	p.main, err = lua.Compile(string(source), chunkName, environment, func(bytes int) bool {
		owed += bytes
		visits := owed / command.BytesPerVisit
		owed %= command.BytesPerVisit
		return visits == 0 || request.Spend(visits)
	})
	switch {
	case errors.Is(err, lua.ErrGivenUp):
		return nil
	case err != nil:
		p.problem = fmt.Sprintf("ERR Error compiling script (new function): %.*s", 4*command.MaxQuotedBytes, err)
	}
	return p
}

// cutShebang takes a first line such as "#!lua flags=no-writes". It leaves that line's end, so that the others keep their numbers.
func cutShebang(source []byte) (body []byte, readOnly bool, problem string) {
	if !bytes.HasPrefix(source, []byte("#!")) {
		return source, false, ""
	}
	end := bytes.IndexByte(source, '\n')
	if end < 0 {
		return nil, false, "ERR Invalid script shebang"
	}
	engine, options, _ := strings.Cut(strings.TrimSpace(string(source[len("#!"):end])), " ")
	if !strings.EqualFold(engine, "lua") {
		return nil, false, fmt.Sprintf("ERR Could not find scripting engine '%.*s'", command.MaxQuotedBytes, engine)
	}
	for option := range strings.FieldsSeq(options) {
		flags, isFlags := strings.CutPrefix(option, "flags=")
		if !isFlags {
			return nil, false, fmt.Sprintf("ERR Unknown lua shebang option: %.*s", command.MaxQuotedBytes, option)
		}
		for flag := range strings.FieldsFuncSeq(flags, func(r rune) bool { return r == ',' }) {
			switch flag {
			case "no-writes":
				readOnly = true
			case "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			default:
				return nil, false, fmt.Sprintf("ERR Unexpected flag in script shebang: %.*s", command.MaxQuotedBytes, flag)
			}
		}
	}
	return source[end:], readOnly, ""
}
