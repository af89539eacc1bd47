package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// A file is the magic line and then records: a type byte, a varint length and a
// body. The header comes first. Headers, events and queues are JSON; an operation is
// varints, in the order of appendOp. A write has two records, which start with its
// writeNumber. The first comes before any read that shows it, so a file can be judged wherever it ends.
const magic = "cascade history 1\n"

const (
	headerRecord byte = iota + 1
	eventRecord
	opRecord
	sentRecord
	endedRecord
	queueRecord
)

// writeNumber pairs the two records of a write.
type writeNumber uint64

const (
	bufferBytes    = 32 << 10 // A killed recorder loses up to this much.
	maxErrorBytes  = 200
	maxRecordBytes = 16 << 20
)

// Writer records to a file. It is safe for concurrent use. Close reports the
// first error.
type Writer struct {
	Header

	mu      sync.Mutex
	file    *os.File
	out     *bufio.Writer
	scratch []byte
	err     error
	open    map[*Op]writeNumber
	writes  writeNumber
}

// Create starts a recording, and its clock.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	header.Began = time.Now()
	w := &Writer{Header: header, file: file, out: bufio.NewWriterSize(file, bufferBytes), open: map[*Op]writeNumber{}}
	_, w.err = w.out.WriteString(magic)
	w.writeJSON(headerRecord, header)
	return w, nil
}

// Now reads the recorder's clock.
func (w *Writer) Now() Time { return time.Since(w.Began) }

// Begin sets an operation's Start, and adds it if it is a write. It comes before the operation is sent.
func (w *Writer) Begin(op *Op) {
	op.Start = w.Now()
	if op.End = op.Start; !op.Kind.Writes() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writes++
	w.open[op] = w.writes
	w.scratch = appendOp(appendNumbers(w.scratch[:0], uint64(w.writes)), op)
	w.write(sentRecord, w.scratch)
}

// Record adds a finished operation.
func (w *Writer) Record(op *Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	kind, start := opRecord, w.scratch[:0]
	if number, begun := w.open[op]; begun {
		kind, start = endedRecord, appendNumbers(start, uint64(number))
		delete(w.open, op)
	}
	w.scratch = appendOp(start, op)
	w.write(kind, w.scratch)
}

// Mark adds an event that began at start and ends now.
func (w *Writer) Mark(kind EventKind, start Time, text string) {
	w.Note(Event{Kind: kind, Start: start, End: w.Now(), Text: text})
}

// Note adds an event.
func (w *Writer) Note(e Event) { w.writeJSON(eventRecord, e) }

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := errors.Join(w.err, w.out.Flush(), w.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

func (w *Writer) writeJSON(kind byte, v any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	body, err := json.Marshal(v)
	if err != nil {
		w.err = err
	}
	w.write(kind, body)
}

func (w *Writer) write(kind byte, body []byte) {
	if w.err != nil {
		return
	}
	// A bufio.Writer keeps its first error, so the second write reports both.
	_, _ = w.out.Write(binary.AppendUvarint(append(w.out.AvailableBuffer(), kind), uint64(len(body))))
	_, w.err = w.out.Write(body)
}

func appendOp(dst []byte, op *Op) []byte {
	dst = appendNumbers(dst, uint64(op.Start), uint64(op.End-op.Start), uint64(op.MaxAge.Milliseconds()),
		uint64(op.Position), uint64(op.After), uint64(op.Tag), uint64(op.Session), uint64(op.Node),
		uint64(op.Kind), uint64(op.Via), uint64(op.Result), uint64(op.Flags), uint64(len(op.Items)))
	for _, i := range op.Items {
		dst = appendNumbers(dst, uint64(i.Slot), uint64(i.Action), uint64(i.Value), uint64(i.Version))
	}
	return append(dst, op.Error[:min(len(op.Error), maxErrorBytes)]...)
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}
