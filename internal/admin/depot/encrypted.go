package depot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"
)

const (
	// KeyName holds the age identity of all the other files, itself encrypted with the user's secret.
	KeyName = "key.age"
	// A run that makes an identity stores it under a name of its own first. That stays where another run could replace KeyName.
	spareKeyPattern = "key-*.age"
	// A secret is a generated one, and no password, so little needs spending on slowing guesses.
	minSecretBytes = 20
	scryptCost     = 15
)

func isKey(name string) bool {
	spare, _ := path.Match(spareKeyPattern, name) // The pattern is valid.
	return spare || name == KeyName
}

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
	hasKey := slices.Contains(names, KeyName)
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
		return nil, fmt.Errorf("%s is not encrypted, or has lost its %s", s, KeyName)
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
	return withKeys(ctx, s, wrapped)
}

// withKeys returns a store that writes with the identity in KeyName, and reads with the spare ones too.
func withKeys(ctx context.Context, s, wrapped Store) (Store, error) {
	identity, err := readKey(ctx, wrapped, KeyName)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, fmt.Errorf("%s was encrypted with another key", s)
	} else if err != nil {
		return nil, err
	}
	e := encrypted{s, []age.Identity{identity}, identity.Recipient()}
	names, err := s.List(ctx, "")
	for _, name := range names {
		if name == KeyName || !isKey(name) {
			continue
		}
		if spare, err := readKey(ctx, wrapped, name); err == nil {
			e.identities = append(e.identities, spare)
		} else if !IsLost(err) {
			return nil, err
		}
	}
	return e, err
}

func readKey(ctx context.Context, wrapped Store, name string) (identity *age.HybridIdentity, err error) {
	err = Read(ctx, wrapped, name, func(file io.Reader) error {
		text, err := io.ReadAll(file)
		if err == nil {
			identity, err = age.ParseHybridIdentity(strings.TrimSpace(string(text)))
		}
		return err
	})
	return identity, err
}

func underSecret(s Store, secret string) (Store, error) {
	recipient, err := age.NewScryptRecipient(secret)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(scryptCost)
	identity, err := age.NewScryptIdentity(secret)
	return encrypted{s, []age.Identity{identity}, recipient}, err
}

// createKey leaves the key of a run that came first.
func createKey(ctx context.Context, wrapped Store) error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	text, spare := []byte(identity.String()+"\n"), strings.Replace(spareKeyPattern, "*", rand.Text(), 1)
	for _, name := range []string{spare, KeyName} {
		if err := wrapped.Create(ctx, name, text); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	fences, err := wrapped.Fences(ctx)
	if fences {
		_ = wrapped.Remove(ctx, spare) // It does no harm, and the storage may allow no deletes.
	}
	return err
}

// encrypted is a Store whose files are in the age format.
type encrypted struct {
	Store
	identities []age.Identity
	recipient  age.Recipient
}

type encryptedDraft struct {
	Draft
	plain io.Writer
	seal  func() error
}

func (e encrypted) Begin(ctx context.Context, name string) (Draft, error) {
	draft, err := e.Store.Begin(ctx, name)
	if err != nil {
		return nil, err
	}
	plain, err := age.Encrypt(draft, e.recipient)
	if err != nil {
		draft.Discard()
		return nil, err
	}
	return encryptedDraft{draft, plain, sync.OnceValue(plain.Close)}, nil
}

func (d encryptedDraft) Write(b []byte) (int, error) { return d.plain.Write(b) }

func (d encryptedDraft) Commit(over Version) error {
	if err := d.seal(); err != nil {
		return err
	}
	return d.Draft.Commit(over)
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
	sealed := &watchedReader{Reader: file}
	return decrypted{file, sealed, sync.OnceValues(func() (io.Reader, error) { return age.Decrypt(sealed, e.identities...) })}, nil
}

// decrypted is an open file. Its header is read with its first bytes, so that damage shows in the same way wherever it is.
type decrypted struct {
	io.Closer
	sealed *watchedReader
	plain  func() (io.Reader, error)
}

// Read puts a failure of the storage first, since age takes that for tampering.
func (d decrypted) Read(b []byte) (n int, err error) {
	plain, err := d.plain()
	if err == nil {
		n, err = plain.Read(b)
	}
	return n, cmp.Or(d.sealed.failure, err)
}
