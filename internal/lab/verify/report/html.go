package report

import (
	_ "embed"
	"html/template"
	"io"

	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"summary": summary,
	"detail":  detail,
	"charts":  charts,
	"faults":  func(t check.Timeline) []history.Event { return events(t, history.Fault) },
}).Parse(pageSource))

// HTML writes one page with no script and no outside asset. Keys and error
// messages are escaped, so they stay text.
func HTML(w io.Writer, v check.Verdict) error { return page.Execute(w, v) }
