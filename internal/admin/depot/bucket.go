package depot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucket is a Store under a prefix in S3-compatible storage.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// newBucket takes BUCKET/PREFIX, and the rest from the variables that Amazon's tools read. It
// asks no metadata service for credentials.
func newBucket(place string) (Store, error) {
	name, prefix, _ := strings.Cut(place, "/")
	if name == "" || strings.ContainsAny(name, ":@") || strings.Contains(place, "?") {
		return nil, errors.New("an s3:// URL is s3://BUCKET/PREFIX; a server other than Amazon's goes in AWS_ENDPOINT_URL")
	}
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must be like https://HOST:PORT", address)
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("an s3:// URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, err
	}
	return &bucket{client: client, name: name, prefix: strings.Trim(prefix, "/")}, nil
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// explain gives an error the shape that a folder's has.
func (b *bucket) explain(op, name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return &fs.PathError{Op: op, Path: Path(b, name), Err: err}
}

func (b *bucket) put(ctx context.Context, name string, data io.Reader, size int64, options minio.PutObjectOptions) error {
	options.SendContentMd5 = true
	_, err := b.client.PutObject(ctx, b.name, b.key(name), data, size, options)
	return b.explain("write", name, err)
}

// bucketDraft gathers in a temporary file, so that a slow upload keeps no node waiting, and can be repeated.
type bucketDraft struct {
	*os.File
	upload func(data io.Reader, size int64) error
}

func (b *bucket) Begin(ctx context.Context, name string) (Draft, error) {
	file, err := Spool()
	return bucketDraft{file, func(data io.Reader, size int64) error { return b.put(ctx, name, data, size, minio.PutObjectOptions{}) }}, err
}

func (d bucketDraft) Commit() error {
	size, err := d.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return d.upload(io.NewSectionReader(d.File, 0, size), size)
}

func (d bucketDraft) Discard() { _ = d.Close() }

// Spool returns a file in $TMPDIR that has no name, and so ends with its process.
func Spool() (*os.File, error) {
	file, err := os.CreateTemp("", "cascade-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	return b.put(ctx, name, bytes.NewReader(data), int64(len(data)), ifAbsent)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	return body, b.explain("open", name, err)
}

func (b *bucket) List(ctx context.Context, dir string) (names []string, _ error) {
	prefix := strings.TrimPrefix(b.key(dir)+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, b.explain("list", dir, object.Err)
		}
		if object.Key != prefix { // A console makes a folder that way.
			names = append(names, path.Base(object.Key))
		}
	}
	slices.Sort(names)
	return names, ctx.Err()
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.explain("remove", name, b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{}))
}

func (*bucket) Lock(Sharing) (func(), error) { return func() {}, nil }
