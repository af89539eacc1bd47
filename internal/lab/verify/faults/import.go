package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	client "github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

const (
	// An input takes several rounds of writes, and has each key on a few lines.
	importLines = 80_000
	importTags  = 16
	importKeys  = 16_000
	// importTime is about how long an import of it takes.
	importTime = 400 * time.Millisecond
	// startTime is about how long a run waits before it writes.
	startTime = 3 * time.Second
	// maxStops is how many runs of one import may be interrupted or killed.
	maxStops = 2
)

// lineNumber counts an input's lines from 1.
type lineNumber int

// importRow is what a line stores. The zero value is an absent key.
type importRow struct {
	value     string
	expiresAt int64 // In Unix milliseconds.
}

type importLine struct {
	key  string
	row  importRow
	text []byte
}

// importer runs `cascade import` as an operator would, and knows what each key may hold.
type importer struct {
	*nemesis
	random *rand.Rand // The nemesis's own is busy with the fault.
	path   string
	before map[string]importRow // What the last input left.
	lines  []importLine
}

// importRows keeps importing during one of the single faults.
func (n *nemesis) importRows() {
	im := &importer{nemesis: n, random: rand.New(rand.NewPCG(n.Uint64(), 0)), path: filepath.Join(n.cluster.Dir, "import.jsonl")}
	var err error
	if im.before, err = im.read(); !n.expect("a healthy cluster answers a scan", err) {
		return
	}
	running, stop := context.WithCancel(n.ctx)
	done := make(chan error, 1)
	im.draw()
	go func() { done <- im.keepImporting(running) }()
	n.hold(startTime, startTime+importTime/2)
	single[n.IntN(len(single))].play(n)
	stop()
	n.expect("an import stores what it says, stops at a bad line, and goes on with --from-line", <-done)
}

func (im *importer) keepImporting(running context.Context) error {
	for more := true; more; more = workload.Sleep(running, pollPause) {
		bad := lineNumber(1 + im.random.IntN(importLines))
		if err := im.importBetween(1, bad); err != nil {
			return err
		}
		if err := im.importBetween(bad, importLines+1); err != nil {
			return err
		}
		im.before = im.stateAt(importLines)
		im.draw()
	}
	return nil
}

// draw makes a new input, in which no value is like any earlier one.
func (im *importer) draw() {
	input, later := im.random.Uint64(), time.Now().Add(24*time.Hour).UnixMilli()
	im.lines = make([]importLine, importLines)
	for i := range im.lines {
		k := im.random.IntN(importKeys)
		l := importLine{key: fmt.Sprint(importTag(k%importTags), k), row: importRow{value: fmt.Sprintf("line %d of %x", i+1, input)}}
		record := dumpLine{Key: l.key, Value: l.row.value}
		switch im.random.IntN(8) {
		case 0:
			l.row.value += "\x00\xff\n"
			record.Value, record.Bytes = "", []byte(l.row.value)
		case 1:
			l.row.expiresAt = later + int64(i)
			record.ExpiresAt = l.row.expiresAt
		case 2:
			l.row, record.ExpiresAt = importRow{}, 1 // A time that has passed deletes the key.
		}
		l.text, _ = json.Marshal(record) // It holds only strings and a number.
		im.lines[i] = l
	}
}

func importTag(i int) string { return fmt.Sprintf("{import-%d}", i) }

var storedThrough = regexp.MustCompile(`through (?:line )?(\d+)`)

// importBetween stores the lines from first on, in an input that has a bad line at end
// if it is that long. Some runs are stopped, and the next goes on where the output says.
func (im *importer) importBetween(first, end lineNumber) error {
	if err := im.writeInput(end); err != nil {
		return err
	}
	stops, giveUp := im.random.IntN(maxStops+1), time.Now().Add(2*healLimit)
	for resume := first > 1; ; resume, stops = true, stops-1 {
		out, stopped, err := im.run(first, resume, stops > 0)
		finished := err == nil
		if end <= importLines {
			if finished {
				return fmt.Errorf("it went past the bad line %d: %s", end, out)
			}
			finished = strings.Contains(out, fmt.Sprintf("cascade: line %d: ", end))
		}
		if finished {
			return im.check(end-1, end-1)
		}
		said := storedThrough.FindAllStringSubmatch(out, -1)
		// Only a run that reached no node may fail by itself, and that one says nothing.
		if !stopped && len(said) > 0 || time.Now().After(giveUp) || im.ctx.Err() != nil {
			return fmt.Errorf("it did not wait the fault out: %w: %s", err, out)
		}
		if len(said) > 0 {
			through, _ := strconv.Atoi(said[len(said)-1][1])
			first = lineNumber(through + 1)
			if err := im.check(first-1, end-1); err != nil {
				return err
			}
		}
		im.log.Info("an import must go on", "line", first, "error", err)
		if !stopped {
			im.sleep(dumpPause)
		}
	}
}

func (im *importer) writeInput(bad lineNumber) error {
	var input bytes.Buffer
	for i, l := range im.lines {
		if lineNumber(i+1) == bad {
			l.text = l.text[:len(l.text)/2]
		}
		input.Write(l.text)
		input.WriteByte('\n')
	}
	return os.WriteFile(im.path, input.Bytes(), 0o600)
}

// run imports from a line on. With stop, it is interrupted or killed at a random time.
func (im *importer) run(first lineNumber, resume, stop bool) (out string, stopped bool, err error) {
	args := []string{"import", im.path, addrFlag(im.cluster)}
	limit, signal := 2*healLimit, syscall.SIGKILL
	if stop {
		limit = time.Duration(1 + im.random.Int64N(int64(importTime)))
		signal = [...]syscall.Signal{syscall.SIGINT, syscall.SIGKILL}[im.random.IntN(2)]
	}
	if resume {
		args = append(args, "--from-line", fmt.Sprint(first))
	}
	ctx, cancel := context.WithTimeout(im.ctx, startTime+limit)
	defer cancel()
	cmd := command(ctx, im.cluster, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(signal) }
	text, err := cmd.CombinedOutput()
	if cmd.ProcessState != nil && cmd.ProcessState.Success() {
		err = nil // It ended before it heard the signal.
	}
	return string(text), stop && ctx.Err() != nil, err
}

// stateAt returns the rows after so many lines.
func (im *importer) stateAt(last lineNumber) map[string]importRow {
	rows := maps.Clone(im.before)
	for _, l := range im.lines[:last] {
		rows[l.key] = l.row
	}
	return rows
}

// check requires every line through least to be stored, and none after most.
func (im *importer) check(least, most lineNumber) error {
	got, err := im.read()
	if err != nil {
		return err
	}
	want := im.stateAt(least)
	for _, l := range im.lines[least:most] {
		if got[l.key] == l.row {
			want[l.key] = l.row
		}
	}
	for _, rows := range [...]map[string]importRow{got, want} {
		for key := range rows {
			if got[key] != want[key] {
				return fmt.Errorf("with the lines through %d stored, and none after %d, %s holds %#v; want %#v", least, most, key, got[key], want[key])
			}
		}
	}
	return nil
}

// read returns the imported rows, read at age zero.
func (im *importer) read() (map[string]importRow, error) {
	var rows map[string]importRow
	err := im.within(healLimit, func() error {
		rows = map[string]importRow{}
		for i := range importTags {
			for item, err := range im.recorder.Client().ScanAll(im.ctx, client.Range{Prefix: importTag(i)}, client.MaxAge(0), client.NoSession()) {
				if err != nil {
					return err
				}
				row := importRow{value: string(item.Value)}
				if !item.ExpiresAt.IsZero() {
					row.expiresAt = item.ExpiresAt.UnixMilli()
				}
				rows[item.Key] = row
			}
		}
		return nil
	})
	return rows, errors.Join(err, im.ctx.Err())
}
