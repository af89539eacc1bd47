// Package textfile reads the text files that people edit and copy.
package textfile

import (
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns r's text as UTF-8. It honours and drops a byte order mark,
// which Windows editors and shells add. UTF-16 that is broken gives an error.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(transform.NewReader(r, new(wholeUTF16)), unicode.BOMOverride(transform.Nop))
}

// Read returns a small file's text, as NewReader gives it.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}
