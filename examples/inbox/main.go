// Command inbox is an example: an HTTP service that keeps users' messages in Cascade.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/cascade-kv/cascade"
)

const (
	sessionHeader = "Session-Token"
	maxTextBytes  = 16 << 10
	pageSize      = 20
)

var (
	errBadRequest = errors.New("bad request")
	// A name has no braces, so it cannot reach another user's keys.
	validName = regexp.MustCompile(`^[\w.@-]{1,64}$`)
)

func main() {
	addr := flag.String("addr", cascade.DefaultAddr, "Cascade nodes, with commas between")
	listen := flag.String("listen", "127.0.0.1:8080", "address to serve HTTP on")
	flag.Parse()
	client, err := cascade.Dial(context.Background(), *addr, cascade.Options{})
	if err != nil {
		log.Fatal(err)
	}
	server := http.Server{Addr: *listen, Handler: newService(client), ReadTimeout: 30 * time.Second}
	log.Fatal(server.ListenAndServe())
}

func newService(client *cascade.Client) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /users/{user}/messages", handle(client, postMessage))
	mux.Handle("GET /users/{user}/messages", handle(client, getMessages))
	mux.Handle("POST /users/{user}/messages/{id}/read", handle(client, postRead))
	mux.Handle("GET /users/{user}/unread", handle(client, func(in inbox, r *http.Request) (int, error) {
		return in.unread(r.Context())
	}))
	return mux
}

func postMessage(in inbox, r *http.Request) (message, error) {
	key := r.Header.Get("Idempotency-Key")
	if !validName.MatchString(key) {
		return message{}, fmt.Errorf("%w: Idempotency-Key must match %s", errBadRequest, validName)
	}
	text, err := io.ReadAll(io.LimitReader(r.Body, maxTextBytes+1))
	if err != nil || len(text) == 0 || len(text) > maxTextBytes || !utf8.Valid(text) {
		return message{}, fmt.Errorf("%w: the body must be 1 to %d bytes of UTF-8", errBadRequest, maxTextBytes)
	}
	return in.send(r.Context(), key, string(text))
}

func getMessages(in inbox, r *http.Request) ([]message, error) {
	before, err := parseID(cmp.Or(r.FormValue("before"), "0"))
	if err != nil {
		return nil, err
	}
	return in.list(r.Context(), before, pageSize)
}

func postRead(in inbox, r *http.Request) (message, error) {
	id, err := parseID(r.PathValue("id"))
	if err != nil {
		return message{}, err
	}
	return in.markRead(r.Context(), id)
}

func parseID(text string) (messageID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: %q is not a message id", errBadRequest, text)
	}
	return messageID(id), nil
}

// handle runs an action in the caller's session, and answers with JSON and the
// session's new token.
func handle[T any](client *cascade.Client, action func(inbox, *http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Each request has its own session, so a false token hurts only its sender.
		in := inbox{db: client.NewSession(), user: r.PathValue("user")}
		if !validName.MatchString(in.user) {
			fail(w, fmt.Errorf("%w: the user must match %s", errBadRequest, validName))
			return
		}
		if token := r.Header.Get(sessionHeader); token != "" {
			if err := in.db.Resume(token); err != nil {
				fail(w, fmt.Errorf("%w: %w", errBadRequest, err))
				return
			}
		}
		result, err := action(in, r)
		if w.Header().Set(sessionHeader, in.db.Token()); err != nil {
			fail(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		_ = json.NewEncoder(w).Encode(result) // It fails only if the caller has left.
	}
}

func fail(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, errBadRequest):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errNoMessage):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, errKeyReused):
		http.Error(w, err.Error(), http.StatusConflict)
	default: // Even after cascade.ErrUnknown, every request is safe to repeat.
		log.Print(err)
		http.Error(w, "the store did not answer; repeat the request", http.StatusServiceUnavailable)
	}
}
