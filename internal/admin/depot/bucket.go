package depot

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// bucket is a Store under a prefix in S3-compatible storage.
type bucket struct {
	client       *minio.Core
	accessKey    accessKey
	name, prefix string
	patience     time.Duration // With failures that may pass.
	transport    *watchedTransport

	refusesConditions atomic.Bool
	fences            atomic.Pointer[bool] // Nil until it has been tried.
}

// BucketOptions say how to reach a bucket.
type BucketOptions struct {
	Getenv   func(name string) string // Gives the variables that Amazon's tools read.
	MaxStall time.Duration            // Ends a request that moves no byte.
	Patience time.Duration            // How long a call is repeated after its first failure.
}

// NewBucket takes BUCKET/PREFIX. It asks no metadata service for credentials.
func NewBucket(place string, o BucketOptions) (Store, error) {
	name, prefix, _ := strings.Cut(place, "/")
	if name == "" || strings.ContainsAny(name, ":@") || strings.Contains(place, "?") {
		return nil, errors.New("an s3:// URL is s3://BUCKET/PREFIX; a server other than Amazon's goes in AWS_ENDPOINT_URL")
	}
	prefix = strings.Trim(path.Clean("/"+prefix), "/") // As in the names of its files, or a listing would miss them.
	address := cmp.Or(o.Getenv("AWS_ENDPOINT_URL_S3"), o.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://HOST:PORT, with no path") // Its value may hold a password.
	}
	key, err := findAccessKey(o.Getenv)
	if err != nil {
		return nil, err
	}
	plain, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport := &watchedTransport{RoundTripper: plain, limit: o.MaxStall}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Transport: transport, MaxRetries: quickTries,
		Creds:  key.Credentials,
		Secure: endpoint.Scheme == "https", Region: cmp.Or(o.Getenv("AWS_REGION"), o.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, err
	}
	return &bucket{client: client, accessKey: key, name: name, prefix: prefix, patience: o.Patience, transport: transport}, nil
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// keysIn returns what the keys of a folder's files start with.
func (b *bucket) keysIn(dir string) string { return strings.TrimPrefix(b.key(dir)+"/", "/") }

func (b *bucket) List(ctx context.Context, dir string) ([]string, error) {
	return b.ListAfter(ctx, dir, "")
}

func (b *bucket) ListAfter(ctx context.Context, dir, after string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.keysIn(dir)}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	err = b.persist(ctx, "list", dir, func() error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				return object.Err
			}
			if object.Key != options.Prefix { // A console makes a folder that way.
				names = append(names, path.Base(object.Key))
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return unlessAbsent(b.persist(ctx, "remove", name, func() error {
		return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	}))
}

func (*bucket) Lock(Sharing) (func(), error) { return func() {}, nil }
