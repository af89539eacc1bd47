package depot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"filippo.io/age"
)

const (
	// keyName holds the age identity of all the other files, itself encrypted with the user's secret.
	keyName = "key.age"
	// A secret is a generated one, and no password, so little needs spending on slowing guesses.
	minSecretBytes = 20
	scryptCost     = 15
)

// Intent says whether a store may be a new one.
type Intent bool

// The intents.
const (
	ToRead  Intent = false
	ToWrite Intent = true
)

// Unlock returns the store as its secret shows it. The empty secret is for one that is not encrypted.
// An unused store becomes encrypted when it is first unlocked to write.
func Unlock(ctx context.Context, s Store, secret string, intent Intent) (Store, error) {
	contents, err := Contents(ctx, s) // First, since another run's key comes before its files.
	if err != nil {
		return nil, err
	}
	names, err := s.List(ctx, "")
	hasKey := slices.Contains(names, keyName)
	switch {
	case err != nil:
		return nil, err
	case secret == "" && hasKey:
		return nil, fmt.Errorf("%s is encrypted; give its key with --key-file", s)
	case secret == "":
		return s, nil
	case len(secret) < minSecretBytes:
		return nil, fmt.Errorf("a key needs at least %d characters; make one with `openssl rand -base64 32`", minSecretBytes)
	case !hasKey && len(contents) > 0:
		return nil, fmt.Errorf("%s is not encrypted, or has lost its %s", s, keyName)
	case !hasKey && intent == ToRead:
		return s, nil
	}
	wrapped, err := underSecret(s, secret)
	if err == nil && !hasKey {
		err = createKey(ctx, wrapped)
	}
	if err != nil {
		return nil, err
	}
	text, err := ReadFile(ctx, wrapped, keyName)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, fmt.Errorf("%s was encrypted with another key", s)
	} else if err != nil {
		return nil, err
	}
	identity, err := age.ParseHybridIdentity(strings.TrimSpace(string(text)))
	if err != nil {
		return nil, err
	}
	return encrypted{s, identity, identity.Recipient()}, nil
}

func underSecret(s Store, secret string) (Store, error) {
	recipient, err := age.NewScryptRecipient(secret)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(scryptCost)
	identity, err := age.NewScryptIdentity(secret)
	return encrypted{s, identity, recipient}, err
}

// createKey leaves the key of a run that came first.
func createKey(ctx context.Context, wrapped Store) error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	if err := wrapped.Create(ctx, keyName, []byte(identity.String()+"\n")); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// encrypted is a Store whose files are in the age format.
type encrypted struct {
	Store
	identity  age.Identity
	recipient age.Recipient
}

type encryptedDraft struct {
	Draft
	plain io.WriteCloser
}

func (e encrypted) Begin(ctx context.Context, name string) (Draft, error) {
	draft, err := e.Store.Begin(ctx, name)
	if err != nil {
		return nil, err
	}
	plain, err := age.Encrypt(draft, e.recipient)
	if err != nil {
		draft.Discard()
	}
	return encryptedDraft{draft, plain}, err
}

func (d encryptedDraft) Write(b []byte) (int, error) { return d.plain.Write(b) }

func (d encryptedDraft) Commit() error {
	if err := d.plain.Close(); err != nil {
		return err
	}
	return d.Draft.Commit()
}

func (e encrypted) Create(ctx context.Context, name string, data []byte) error {
	sealing, err := age.EncryptReader(bytes.NewReader(data), e.recipient)
	if err != nil {
		return err
	}
	if data, err = io.ReadAll(sealing); err != nil {
		return err
	}
	return e.Store.Create(ctx, name, data)
}

func (e encrypted) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	file, err := e.Store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	plain, err := age.Decrypt(file, e.identity)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("decrypt %s: %w", Path(e, name), err)
	}
	return struct {
		io.Reader
		io.Closer
	}{plain, file}, nil
}
