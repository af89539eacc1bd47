package resp

import (
	"bytes"
	"errors"
	"os"
	"slices"
)

// receive waits for more input, in memory that the connection may keep meanwhile.
func (c *conn) receive() error {
	c.presence.countInput()
	s, limit := &c.stream, c.server.readLimit()
	size, unread := cap(s.buf), len(s.unread())
	switch {
	case unread == size && size >= crowdedReadBytes && !c.held.input.raiseTo(2*size):
		return c.receiveAside()
	case unread == 0 && c.held.input.bytes > 0:
		c.held.input.release()
		c.forgetCommand()
	}
	return s.fill(limit)
}

// receiveAside spools the command in hand until all of it has come, and then takes a loan
// for it. One that passes the size limit is cut short, for the parser to refuse.
func (c *conn) receiveAside() error {
	s, command := &c.stream, spool{folder: &c.server.spools}
	defer command.discard()
	end := newCommandEnd(&c.parser, s.unread())
	err := command.add(s.unread())
	s.buf, s.start = nil, 0
	c.forgetCommand()
	c.held.input.release()
	chunk := make([]byte, spoolChunkBytes)
	for found := false; err == nil && !found && command.size() <= maxCommandBytes+maxHeaderBytes; {
		var n, own int
		if n, err = s.read(chunk); n > 0 {
			own, found = end.find(chunk[:n])
			err, s.next = command.add(chunk[:own]), slices.Concat(chunk[own:n], s.next)
		} else if errors.Is(err, os.ErrDeadlineExceeded) && c.closing() && c.awaitRest() {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	c.borrow(command.size())
	s.buf, s.loaded = make([]byte, command.size()), true
	_, err = command.take(s.buf)
	return err
}

// commandEnd finds where a command ends, without keeping its bytes.
type commandEnd struct {
	inline  bool
	skipper parser
	header  []byte // The start of one that the last bytes cut in two.
}

// newCommandEnd goes on from a parser that has been given the command's first bytes.
func newCommandEnd(p *parser, start []byte) *commandEnd {
	e := &commandEnd{inline: start[0] != '*', skipper: parser{skipping: true, argsLeft: p.argsLeft}}
	if !e.inline {
		e.find(start[p.scanned:])
	}
	return e
}

// find returns how many of the next bytes belong to the command, and whether it ends or
// breaks with them.
func (e *commandEnd) find(next []byte) (own int, found bool) {
	if e.inline {
		line, _, found := bytes.Cut(next, []byte{'\n'})
		return min(len(line)+1, len(next)), found
	}
	earlier := len(e.header)
	all := next
	if earlier > 0 {
		all = slices.Concat(e.header, next)
	}
	used, status := e.skipper.skip(all)
	if status == parsed {
		return used - earlier, true
	}
	if status == needMore {
		e.header = bytes.Clone(all[used:])
	}
	return len(next), status != needMore
}
