package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/spf13/pflag"

	"github.com/cascade-kv/cascade/internal/net/route"
)

// A slip can put the source's password into any word of an import's command line, and in any shape.
// So no error quotes a word before it has proved to be what its place calls for.

var (
	flagNamePattern = regexp.MustCompile(`^[a-z-]+$`)
	addressPattern  = regexp.MustCompile(`^([\w.-]*|\[[\w.:%-]+\]):\d+$`)
)

// withoutValue rewords an error of the flags' parser.
func withoutValue(err error) error {
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok {
		return fmt.Errorf("the value of --%s is not a valid %s", invalid.GetFlag().Name, invalid.GetFlag().Value.Type())
	}
	if lacking, ok := errors.AsType[*pflag.ValueRequiredError](err); ok {
		return fmt.Errorf("--%s needs a value", lacking.GetFlag().Name)
	}
	if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedShortnames() == "" && flagNamePattern.MatchString(unknown.GetSpecifiedName()) {
		return err
	}
	return errors.New("unknown flag")
}

// recognizeImport checks each word that a later error may quote. The parser of URLs quotes none.
func recognizeImport(target *clusterFlag, s *redisSource, args []string) error {
	if len(args) > 1 {
		return errors.New("unexpected argument; import takes one file at most, and --help says more")
	}
	for _, seed := range route.Seeds(target.addr) {
		if !addressPattern.MatchString(seed) {
			return errors.New("an address in --addr is not HOST:PORT; the URL of a Redis goes in --from")
		}
	}
	err := errors.Join(exists("--credentials", target.credentials), exists("--from-ca", s.ca), exists("--from-cert", s.certificate), exists("--from-key", s.key))
	if !s.live() {
		err = errors.Join(err, exists("--from, which is no redis:// URL", s.from))
	}
	if namesFile(args) {
		err = errors.Join(err, exists("the argument", args[0]))
	}
	return err
}

func exists(place, path string) error {
	if _, err := os.Stat(path); path != "" && err != nil {
		return fmt.Errorf("the path in %s: %w", place, errors.Unwrap(err))
	}
	return nil
}
