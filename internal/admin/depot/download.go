package depot

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/minio/minio-go/v7"
)

var errReplaced = errors.New("it was replaced while it was being read")

// untagged is the version of a file that a server gives no ETag.
const untagged Version = "untagged"

// download reads one version of a file in a bucket, and goes on where a connection breaks.
type download struct {
	bucket  *bucket
	ctx     context.Context
	name    string
	version Version
	offset  int64
	body    io.ReadCloser // Nil after a break.
	failure error
}

func (b *bucket) download(ctx context.Context, name string) (*download, error) {
	d := &download{bucket: b, ctx: ctx, name: name}
	return d, b.persist(ctx, "open", name, d.connect)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return b.download(ctx, name)
}

// Version begins a download, since the refusal of a HEAD does not say why.
func (b *bucket) Version(ctx context.Context, name string) (Version, error) {
	d, err := b.download(ctx, name)
	d.Close()
	return d.version, unlessAbsent(err)
}

func (d *download) connect() error {
	var options minio.GetObjectOptions
	if d.offset > 1 {
		_ = options.SetRange(d.offset-1, 0) // A range that starts at the file's end would be refused.
	}
	body, info, header, err := d.bucket.client.GetObject(d.ctx, d.bucket.name, d.bucket.key(d.name), options)
	if err != nil {
		return err
	}
	version, repeated := cmp.Or(Version(info.ETag), untagged), d.offset
	if header.Get("Content-Range") != "" {
		repeated = min(d.offset, 1)
	}
	if d.offset > 0 && version != d.version {
		err = errReplaced
	} else {
		_, err = io.CopyN(io.Discard, body, repeated)
	}
	if err != nil {
		body.Close()
		return err
	}
	d.body, d.version = body, version
	return nil
}

func (d *download) Read(b []byte) (n int, end error) {
	if d.failure != nil {
		return 0, d.failure
	}
	d.failure = d.bucket.persist(d.ctx, "read", d.name, func() (err error) {
		if d.body == nil {
			if err := d.connect(); err != nil {
				return err
			}
		}
		n, err = d.body.Read(b)
		if d.offset += int64(n); err == nil || err == io.EOF {
			end = err
			return nil
		}
		if d.Close(); n > 0 {
			return nil
		}
		return err
	})
	return n, cmp.Or(d.failure, end)
}

func (d *download) Close() error {
	if d.body != nil {
		d.body.Close()
		d.body = nil
	}
	return nil
}
