package depot

import (
	"context"
	"io/fs"
	"slices"

	"github.com/minio/minio-go/v7"
)

// DropRemoved does not persist, since nothing waits for it, and the next call finds what is left.
func (b *bucket) DropRemoved(ctx context.Context, dir, before string) error {
	versions, err := b.removedVersions(ctx, dir, before)
	for _, v := range versions {
		if err == nil {
			err = b.client.RemoveObject(ctx, b.name, v.Key, minio.RemoveObjectOptions{VersionID: v.VersionID})
		}
	}
	if err == nil || isUnsupported(err) {
		return nil
	}
	return &fs.PathError{Op: "delete the old versions in", Path: Path(b, dir), Err: err}
}

// removedVersions lists all versions of the files that a marker hides. The markers come last, or deleting one would bring its file back.
func (b *bucket) removedVersions(ctx context.Context, dir, before string) ([]minio.ObjectInfo, error) {
	var data, markers []minio.ObjectInfo
	hidden := map[string]bool{}
	for v := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.keysIn(dir), WithVersions: true}) {
		if v.Err != nil {
			return nil, v.Err
		}
		if v.Key >= b.keysIn(dir)+before {
			continue // The markers may be listed after all the data.
		}
		if v.IsDeleteMarker {
			markers, hidden[v.Key] = append(markers, v), hidden[v.Key] || v.IsLatest
		} else {
			data = append(data, v)
		}
	}
	return slices.DeleteFunc(append(data, markers...), func(v minio.ObjectInfo) bool { return !hidden[v.Key] }), ctx.Err()
}
