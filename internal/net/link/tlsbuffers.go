package link

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"weak"
)

// A tls.Conn never shrinks the two buffers that it reads into. They take 3.5 KiB after a handshake, and over
// 30 KiB after a large request. No method frees them, so this file finds the fields by name. With a Go that
// has others it does nothing, and a test fails. See journal/idle-tls-buffers.md.

// tlsBuffer is the index of a bytes.Buffer in tls.Conn, or nil.
type tlsBuffer []int

var recordBuffer, handshakeBuffer = findTLSBuffer("rawInput"), findTLSBuffer("hand")

func findTLSBuffer(name string) tlsBuffer {
	if field, _ := reflect.TypeFor[tls.Conn]().FieldByName(name); field.Type == reflect.TypeFor[bytes.Buffer]() {
		return field.Index
	}
	return nil
}

// emptyIn returns the buffer if it holds nothing, or else nil. Nobody may be reading from the session.
func (b tlsBuffer) emptyIn(session *tls.Conn) *bytes.Buffer {
	if b == nil || session == nil {
		return nil
	}
	buffer := (*bytes.Buffer)(reflect.ValueOf(session).Elem().FieldByIndex(b).Addr().UnsafePointer())
	if buffer.Len() > 0 {
		return nil
	}
	return buffer
}

// tlsBuffers leaves an idle session's buffers to the collector. A session that reads again before that has run
// gets its own back, so a busy one makes no garbage.
type tlsBuffers struct {
	session *tls.Conn
	aside   weak.Pointer[bytes.Buffer]
	idle    bool
}

func (t *tlsBuffers) setAside() {
	if handshake := handshakeBuffer.emptyIn(t.session); handshake != nil {
		*handshake = bytes.Buffer{}
	}
	records := recordBuffer.emptyIn(t.session)
	if records == nil || records.Cap() == 0 {
		return
	}
	aside := t.aside.Value()
	if aside == nil {
		aside = new(bytes.Buffer)
		t.aside = weak.Make(aside)
	}
	*aside, *records, t.idle = *records, bytes.Buffer{}, true
}

func (t *tlsBuffers) takeBack() {
	if !t.idle {
		return
	}
	t.idle = false
	if records, aside := recordBuffer.emptyIn(t.session), t.aside.Value(); records != nil && aside != nil {
		*records, *aside = *aside, bytes.Buffer{}
	}
}
