package main

import (
	"strings"
	"testing"
)

func TestOnlyFailuresAndSkipsAreShown(t *testing.T) {
	const events = `no event
{"Action":"output","Test":"Good","Output":"chatter\n"}
{"Action":"pass","Test":"Good"}
{"Action":"output","Test":"Idle","Output":"    no such device\n"}
{"Action":"output","Test":"Idle","Output":"--- SKIP: Idle\n"}
{"Action":"skip","Test":"Idle"}
{"Action":"output","Test":"Bad","Output":"=== RUN Bad\n"}
{"Action":"output","Test":"Bad","Output":"wrong\n"}
{"Action":"output","Test":"Bad","Output":"--- FAIL: Bad\n"}
{"Action":"fail","Test":"Bad"}
{"Action":"output","Test":"Hung","Output":"panic: test timed out\n"}
{"Action":"fail"}
`
	var out strings.Builder
	if condense(strings.NewReader(events), &out); out.String() != "no event\nSKIPPED Idle: no such device\n--- FAIL: Bad\nwrong\npanic: test timed out\n" {
		t.Errorf("got %q", &out)
	}
}
