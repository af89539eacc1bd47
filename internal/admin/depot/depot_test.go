package depot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const secret = "a secret of over twenty characters"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want an error with %q", err, words)
	}
}

func readFile(ctx context.Context, s Store, name string) (data []byte, err error) {
	err = Read(ctx, s, name, func(file io.Reader) (err error) {
		data, err = io.ReadAll(file)
		return err
	})
	return data, err
}

func TestAFileAppearsWholeAndIsCreatedOnce(t *testing.T) {
	for _, secret := range []string{"", secret} {
		ctx := t.Context()
		s, err := Unlock(ctx, Folder(filepath.Join(t.TempDir(), "new")), secret, ToWrite)
		must(t, err)
		draft, err := s.Begin(ctx, "a/given up")
		must(t, err)
		_, err = draft.Write([]byte("half"))
		must(t, err)
		if _, err := s.Open(ctx, "a/given up"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a draft opens with %v", err)
		}
		draft.Discard()
		must(t, s.Create(ctx, "a/b", []byte("first")))
		if err := s.Create(ctx, "a/b", []byte("second")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a second creation gave %v", err)
		}
		data, err := readFile(ctx, s, "a/b")
		names, listErr := s.List(ctx, "a")
		if must(t, errors.Join(err, listErr)); string(data) != "first" || !slices.Equal(names, []string{"b"}) {
			t.Errorf("the file holds %q, and its folder %q", data, names)
		}
	}
}

func TestAnEncryptedStoreNeedsItsKey(t *testing.T) {
	ctx, folder, plain := t.Context(), Folder(t.TempDir()), Folder(t.TempDir())
	s, err := Unlock(ctx, folder, secret, ToWrite)
	must(t, err)
	must(t, errors.Join(WriteFile(ctx, s, "a", []byte("private")), s.Create(ctx, "b", []byte("private")), plain.Create(ctx, "a", nil)))
	for _, name := range []string{"a", "b"} {
		raw, err := readFile(ctx, folder, name)
		if must(t, err); bytes.Contains(raw, []byte("private")) {
			t.Errorf("%s is in the clear", name)
		}
		raw[len(raw)-1] ^= 1
		must(t, WriteFile(ctx, folder, name, raw))
		_, err = readFile(ctx, s, name)
		wantError(t, err, "authenticate")
	}
	for other, words := range map[string]string{"": "--key-file", "short": "at least 20", secret + "!": "another key"} {
		_, err = Unlock(ctx, folder, other, ToWrite)
		wantError(t, err, words)
	}
	_, err = Unlock(ctx, plain, secret, ToWrite)
	wantError(t, err, "not encrypted")
}

func TestAPlaceThatCannotWorkIsRefused(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for place, words := range map[string]string{"": "name a folder", "gs://b": "neither", "s3://": "BUCKET", "s3://host:9000/b": "AWS_ENDPOINT_URL", "s3://b/p": "AWS_ACCESS_KEY_ID"} {
		_, err := At(place)
		wantError(t, err, words)
	}
}
