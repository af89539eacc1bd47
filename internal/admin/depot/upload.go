package depot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

const (
	// A larger file is sent in parts, of which S3 takes maxParts.
	partBytes = 16 << 20
	maxParts  = 10_000
)

// bucketDraft gathers in a temporary file, so that a slow upload keeps no node waiting, and can be repeated.
type bucketDraft struct {
	*Spool
	upload func(data *io.SectionReader, over Version) error
}

func (b *bucket) Begin(ctx context.Context, name string) (Draft, error) {
	spool, err := NewSpool()
	if err != nil {
		return nil, err
	}
	return bucketDraft{spool, func(data *io.SectionReader, over Version) error { return b.replace(ctx, name, data, over) }}, nil
}

func (d bucketDraft) Commit(over Version) error { return d.upload(d.Contents(), over) }

func (d bucketDraft) Discard() { d.Close() }

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	return b.replace(ctx, name, sectionOf(data), Absent)
}

func sectionOf(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// replace looks at the file first, if the bucket cannot be trusted to.
func (b *bucket) replace(ctx context.Context, name string, data *io.SectionReader, over Version) error {
	fences, err := b.Fences(ctx)
	if err != nil {
		return err
	}
	condition := onlyOver(over)
	if !fences {
		if found, err := b.Version(ctx, name); err != nil || found != over {
			return cmp.Or[error](err, &fs.PathError{Op: "write", Path: Path(b, name), Err: fs.ErrExist})
		}
		if over != Absent || b.refusesConditions.Load() { // Some know only the condition for a new file.
			condition = minio.PutObjectOptions{}
		}
	}
	return b.put(ctx, name, data, condition)
}

func onlyOver(version Version) (condition minio.PutObjectOptions) {
	if version == Absent {
		condition.SetMatchETagExcept("*")
	} else {
		condition.SetMatchETag(string(version))
	}
	return condition
}

// Fences tries the conditions on a file of its own, since some servers ignore them.
func (b *bucket) Fences(ctx context.Context) (bool, error) {
	if known := b.fences.Load(); known != nil {
		return *known, nil
	}
	fences, err := b.probe(ctx)
	if err == nil {
		b.fences.Store(&fences)
	}
	return fences, err
}

// probe needs no more than the right to make a new file, which is all that an archiver must have.
func (b *bucket) probe(ctx context.Context) (fences bool, _ error) {
	name, data := "probe."+rand.Text()+durable.DraftSuffix, sectionOf([]byte("\n"))
	switch err := b.put(ctx, name, data, onlyOver(Absent)); {
	case isUnsupported(err):
		b.refusesConditions.Store(true)
		return false, nil
	case err != nil && !errors.Is(err, fs.ErrExist): // The file exists if an answer was lost.
		return false, err
	}
	defer func() { _ = b.Remove(ctx, name) }() // The storage may allow no deletes.
	present, err := b.Version(ctx, name)
	if err != nil {
		return false, err
	}
	for _, over := range []Version{Absent, Version(strings.Repeat("0", 2*md5.Size)), present} {
		switch err := b.put(ctx, name, data, onlyOver(over)); {
		case err == nil || errors.Is(err, fs.ErrExist):
			if (err == nil) != (over == present) {
				return false, nil
			}
		case isUnsupported(err):
			return false, nil
		case isForbidden(err): // A ban on overwriting stops a late write too.
			return true, nil
		default:
			return false, err
		}
	}
	return true, nil
}

// isForbidden reports a refusal such as that of a retention rule.
func isForbidden(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return (answer.StatusCode == http.StatusForbidden || answer.StatusCode == http.StatusConflict) && !refusesKey(answer.Code)
}

func isUnsupported(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusNotImplemented || answer.Code == minio.NotImplemented || answer.Code == minio.InvalidArgument
}

// put fails with fs.ErrExist if its condition does, also where a ban on overwriting is tested before the condition for a new file.
func (b *bucket) put(ctx context.Context, name string, data *io.SectionReader, condition minio.PutObjectOptions) error {
	err := b.upload(ctx, name, data, condition)
	if !isForbidden(err) || condition.Header().Get("If-None-Match") == "" {
		return err
	}
	if found, unread := b.Version(ctx, name); unread != nil || found == Absent {
		return err
	}
	return &fs.PathError{Op: "write", Path: Path(b, name), Err: fs.ErrExist}
}

func (b *bucket) upload(ctx context.Context, name string, data *io.SectionReader, condition minio.PutObjectOptions) error {
	return b.persist(ctx, "write", name, func() error {
		if data.Size() > partBytes {
			return b.putInParts(ctx, b.key(name), data, condition)
		}
		whole, sum, err := summed(data, 0, data.Size())
		if err == nil {
			_, err = b.client.PutObject(ctx, b.name, b.key(name), whole, whole.Size(), sum, "", condition)
		}
		return err
	})
}

// summed returns some of a file with its MD5, by which the server refuses an upload that was damaged on its way.
func summed(data *io.SectionReader, start, length int64) (_ *io.SectionReader, sum string, _ error) {
	hash := md5.New()
	_, err := io.Copy(hash, io.NewSectionReader(data, start, length))
	return io.NewSectionReader(data, start, length), base64.StdEncoding.EncodeToString(hash.Sum(nil)), err
}

// putInParts sends the condition with the last step, where S3 tests it. The S3 client's own upload leaves it out there.
func (b *bucket) putInParts(ctx context.Context, key string, data *io.SectionReader, condition minio.PutObjectOptions) (err error) {
	id, err := b.client.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLife)
			defer cancel()
			_ = b.client.AbortMultipartUpload(ctx, b.name, key, id) // DropDrafts sees to what is left.
		}
	}()
	var parts []minio.CompletePart
	for start, step := int64(0), max(partBytes, data.Size()/maxParts+1); start < data.Size(); start += step {
		part, sum, err := summed(data, start, min(step, data.Size()-start))
		if err != nil {
			return err
		}
		number := len(parts) + 1
		stored, err := b.client.PutObjectPart(ctx, b.name, key, id, number, part, part.Size(), minio.PutObjectPartOptions{Md5Base64: sum})
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: number, ETag: stored.ETag})
	}
	_, err = b.client.CompleteMultipartUpload(ctx, b.name, key, id, parts, condition)
	return err
}

// DropDrafts aborts uploads in parts, which no listing of files shows.
func (b *bucket) DropDrafts(ctx context.Context, dir string, stale func(name string) bool) error {
	err := b.persist(ctx, "abort the unfinished uploads in", dir, func() (err error) {
		for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
			if page, err = b.client.ListMultipartUploads(ctx, b.name, b.keysIn(dir), page.NextKeyMarker, page.NextUploadIDMarker, "", 0); err != nil {
				return unlessAborted(err)
			}
			for _, upload := range page.Uploads {
				if folder, name := path.Split(upload.Key); folder != b.keysIn(dir) || !stale(name) {
					continue
				}
				if err := unlessAborted(b.client.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if isUnsupported(err) {
		return nil
	}
	return err
}

func unlessAborted(err error) error {
	if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
		return nil
	}
	return err
}
